package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// extractMissing takes rows that a peer could not supply from this replica's files that match no expected part.
func (g *group) extractMissing(ctx context.Context, requestedRanges []inventory.RequestedRange) (err error) {
	sources := map[string]inventory.File{}
	for _, directory := range []string{salvageDirectory, detachedDirectory} {
		for _, name := range g.files.listDirectory(directory) {
			prefix, fileName, _ := strings.Cut(name, "_")
			if source, isPart := inventory.ParseFileName(fileName); isPart && prefix != reasonBroken {
				sources[g.files.getPath(directory, name)] = source
			}
		}
	}
	g.runLocked(func() {
		for _, requested := range requestedRanges {
			for _, source := range g.machine.Inventory().ListOrphans(requested.Range.Partition) {
				sources[g.files.getPartPath(source.FileName())] = source
			}
		}
	})
	for _, path := range slices.Sorted(maps.Keys(sources)) {
		for _, requested := range requestedRanges {
			if extraction, isPossible := inventory.NewExtraction(sources[path], requested); isPossible {
				err = errors.Join(err, g.runExtraction(ctx, extraction, path, sources[path].RowCount))
			}
		}
	}
	return err
}

// runExtraction publishes, as one file, the inserts that extraction selects from the file at path.
func (g *group) runExtraction(ctx context.Context, extraction *inventory.Extraction, path string, rowCount uint64) error {
	handle := g.files.cache.NewFile(path, rowCount)
	defer func() { g.files.logFailure("close a part", handle.Close()) }()
	kept := map[part.Insert]bool{}
	err := handle.ScanInserts(func(insert part.Insert) error {
		writes, err := g.journal.FindBlockWrites(insert.BlockID)
		g.runLocked(func() {
			kept[insert] = extraction.AddInsert(g.machine.Manifest(), writes, getBlock(insert).BlockIdentity, insert.RowCount, insert.AttemptIDSum)
		})
		return err
	})
	target, isUseful := extraction.GetTarget()
	table, layout := g.getTable()
	if err != nil || !isUseful || table == nil {
		return err
	}
	if err := handle.CheckTable(table); err != nil {
		return err
	}
	g.logger.Warn("extracting a missing part from a file of an abandoned branch", "part", target.PartName(), "path", path)
	job := &inventory.Merge{Target: target, SizeBytes: g.host.GetFileSize(path) / max(rowCount/target.RowCount, 1)}
	return g.runMerge(ctx, job, urgentMergePriority, []*part.File{handle}, merge.Options{
		Table: table, Defaults: layout, Shard: g.id.Shard, Compression: g.host.config.MergeCompression,
		KeepInsert: func(_ int, insert part.Insert) bool { return kept[insert] },
	})
}
