package backup

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
)

// The source of a view refuses the retry of an insert whose rows only the view still has. No part has the record of such an insert, so a
// backup has those beside the parts.

// countedObjectBytes is the size at which an object ends. A restore logs each as one entry.
const countedObjectBytes = 256 << 10

func (t *transfer) getCountedKey(index int) string {
	return t.backup.getKey(fmt.Sprintf("%s/counted-%d.json", t.Directory, index))
}

// storeCountedInserts returns the number of objects that it has written.
func (t *transfer) storeCountedInserts(ctx context.Context, export *replica.Export) (objectCount int, err error) {
	var pending []manifest.CountedInsert
	sizeBytes := 0
	writePending := func() error {
		content := manifest.EncodeValue(pending)
		pending, sizeBytes, objectCount = nil, 0, objectCount+1
		return writeObject(ctx, t.backup.store, t.getCountedKey(objectCount-1), content)
	}
	err = export.ScanCountedInserts(ctx, func(inserts []manifest.CountedInsert) error {
		t.reportStep()
		for _, insert := range inserts {
			if pending, sizeBytes = append(pending, insert), sizeBytes+len(manifest.EncodeValue(insert)); sizeBytes < countedObjectBytes {
				continue
			}
			if err := writePending(); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && pending != nil {
		err = writePending()
	}
	return objectCount, err
}

// loadCountedInserts logs the objects of storeCountedInserts in group. A repeat only adds equal records.
func (s *Service) loadCountedInserts(ctx context.Context, t *transfer, group manifest.GroupID, objectCount int) error {
	return runForEach(ctx, concurrentFileCount, objectCount, func(ctx context.Context, index int) error {
		content, err := readObject[[]byte](ctx, t.backup.store, t.getCountedKey(index))
		if err != nil {
			return err
		}
		var inserts []manifest.CountedInsert
		if err := manifest.DecodeValue(*content, &inserts); err != nil {
			return errcode.New(errcode.BackupVersionNotSupported, "object %s of backup destination %s is from a later release: %w", t.getCountedKey(index), t.Destination, err)
		}
		t.reportStep()
		return s.Shards.LogCountedInserts(ctx, group, inserts)
	})
}

// combineRecordLosses takes the report of each shard, in order. It returns nil unless one has lost records of counted inserts.
func combineRecordLosses(reports []transferReport) *schema.RecordLoss {
	combined := &schema.RecordLoss{}
	for index, report := range reports {
		if report.RecordLoss != nil {
			combined.Shards = append(combined.Shards, index+1)
			combined.PartitionIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(combined.PartitionIDs, report.RecordLoss.PartitionIDs))))
		}
	}
	if combined.Shards == nil {
		return nil
	}
	return combined
}
