package replay

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// insertKey identifies an insert within one partition.
type insertKey struct {
	id        schema.BlockID
	attemptID uint64
}

// getKey includes the attempt ID of an insert without a token, because a drop frees its generation for a distinct insert.
func (i Insert) getKey(id schema.BlockID) insertKey {
	if i.Block.HasContentID() {
		return insertKey{id, i.AttemptID}
	}
	return insertKey{id: id}
}

// ContainsInserts reports whether files have each insert of required. For one with a token, any attempt counts.
func ContainsInserts(files, required []*File) (bool, error) {
	errAbsent := errors.New("an insert is absent")
	var identities []manifest.BlockIdentity
	indexes := map[insertKey][]int{}
	err := ScanChunks(required, func(_ *File, insert Insert) {
		for _, id := range insert.Block.ListIDs() {
			key := insert.getKey(id)
			indexes[key] = append(indexes[key], len(identities))
		}
		identities = append(identities, insert.Block.BlockIdentity)
	}, func() error {
		isFound := make([]bool, len(identities))
		err := scanRecords(files, func(_ *File, insert Insert) error {
			for _, id := range insert.Block.ListIDs() {
				for _, index := range indexes[insert.getKey(id)] {
					isFound[index] = isFound[index] || insert.Block.HasContentOf(identities[index])
				}
			}
			return nil
		})
		if err == nil && slices.Contains(isFound, false) {
			return errAbsent
		}
		identities = identities[:0]
		clear(indexes)
		return err
	})
	if errors.Is(err, errAbsent) {
		return false, nil
	}
	return err == nil, err
}
