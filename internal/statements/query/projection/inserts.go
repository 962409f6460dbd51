package projection

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// SelectRange returns snapshot with only the rows of inserts. Release still belongs to snapshot.
func SelectRange(snapshot *part.Snapshot, inserts schema.InsertRange) *part.Snapshot {
	result := *snapshot
	result.ReleasePartition, result.KeyBounds = nil, nil // Both depend on the indexes of the partitions.
	result.Partitions = slices.DeleteFunc(slices.Clone(snapshot.Partitions), func(p *part.Partition) bool { return p.GetLatestVersion() < inserts.Start })
	result.RestrictInserts(func(file *part.File) ([]bool, error) {
		if summary, err := file.Summary(); err != nil || summary.TableVersion < inserts.Start {
			return []bool{}, err
		}
		return file.MapInserts(func(insert part.Insert) bool {
			return (!insert.IsCounted || insert.TableVersion < inserts.Populate) && inserts.Contains(insert.TableVersion, insert.SourceVersion)
		})
	})
	return &result
}
