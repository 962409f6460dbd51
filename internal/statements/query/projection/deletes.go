package projection

import (
	"cmp"
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/storage/part"
)

// RemoveOutdatedStates deletes the spans of a table that do not match its present rows. They can have values of deleted rows,
// so it fails while one of their files cannot be removed.
func (s *Store) RemoveOutdatedStates(ctx context.Context, tableUUID string) error {
	select {
	case s.buildSlot <- struct{}{}:
		defer func() { <-s.buildSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	caches, err := s.updateCaches()
	caches = slices.DeleteFunc(caches, func(c *cache) bool { return c.projection.Source.Table.UUID != tableUUID })
	if err != nil || len(caches) == 0 {
		return err
	}
	snapshot, err := s.config.OpenSnapshot(ctx, tableUUID, part.ReadOptions{WaitForLeader: true})
	if err != nil {
		return err
	}
	defer snapshot.Release()
	partitions := map[string]*part.Partition{}
	for _, partition := range snapshot.Partitions {
		partitions[partition.ID] = partition
	}
	for _, c := range caches {
		for _, id := range s.listPartitions(c) {
			acquired := s.acquireChain(c, id)
			if spanCount := acquired.divide(c.projection.StateTable, snapshot, cmp.Or(partitions[id], &part.Partition{ID: id})).spanCount; spanCount < len(acquired.spans) {
				s.replaceChain(c, id, acquired.spans[:spanCount:spanCount])
			}
			s.releaseSpans(acquired.spans)
		}
	}
	return s.repeatRemovals(tableUUID)
}
