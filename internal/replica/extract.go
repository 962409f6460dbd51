package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// blockWritesMethod answers with the records of the receiver's block ID index.
var blockWritesMethod = peer.NewStreamMethod[blockWritesRequest]("replica.blockWrites").WithClass(peer.TransferClass)

type blockWritesRequest struct {
	Table string
	ID    schema.BlockID
}

// extractionPlan is the dry run of the extractions of one replica, which can be behind the history that the restore would adopt.
type extractionPlan struct {
	state     *manifest.Manifest // Of that history.
	indexNode string             // The replica with the newest journal.
	files     []inventory.File
}

func (g *group) handleBlockWrites(_ context.Context, request *blockWritesRequest, stream *peer.Stream) error {
	writes, err := g.journal.FindBlockWrites(request.ID)
	if err != nil {
		return err
	}
	return stream.Send(writes)
}

// findExtractionWrites returns the records of id. For planned, it fetches those that a restore would first send to this replica.
func (g *group) findExtractionWrites(ctx context.Context, id schema.BlockID, planned *extractionPlan) ([]manifest.BlockWrite, error) {
	writes, err := g.journal.FindBlockWrites(id)
	if err != nil || len(writes) > 0 || planned == nil {
		return writes, err
	}
	stream, err := blockWritesMethod.Open(ctx, g.host.config.PeerClient, planned.indexNode, &blockWritesRequest{Table: g.id.Table, ID: id})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	err = stream.Receive(&writes)
	return writes, err
}

// extractMissing takes rows that a peer could not supply from this replica's files that match no expected part.
// If planned is not nil, it changes nothing, and appends the files that it would publish.
func (g *group) extractMissing(ctx context.Context, requestedRanges []inventory.RequestedRange, planned *extractionPlan) (err error) {
	for _, name := range g.files.ListDirectory(partstore.DetachedDirectory) {
		if expandError := g.files.ExpandBrokenPack(name); !part.IsDamagedContent(expandError) {
			err = errors.Join(err, expandError)
		}
	}
	sources := map[string]inventory.File{}
	for _, directory := range []string{partstore.SalvageDirectory, partstore.DetachedDirectory} {
		for _, name := range g.files.ListDirectory(directory) {
			prefix, fileName, _ := strings.Cut(name, "_")
			// A second file of one name has a timestamp.
			switch source, isPart := inventory.ParseFileName(strings.TrimRight(fileName, ".0123456789")); {
			case !isPart || prefix == recovery.FormatReason(replay.Broken):
			case prefix == partstore.ReasonBroken:
				err = errors.Join(err, g.recoverBrokenFile(ctx, g.files.GetPath(directory, name), source, requestedRanges, planned))
			default:
				sources[g.files.GetPath(directory, name)] = source
			}
		}
	}
	g.runLocked(func() {
		for _, requested := range requestedRanges {
			for _, source := range g.machine.Inventory().ListOrphans(requested.Range.Partition) {
				sources[g.files.GetPartPath(source.FileName())] = source
			}
		}
	})
	for _, path := range slices.Sorted(maps.Keys(sources)) {
		for _, requested := range requestedRanges {
			if extraction, isPossible := inventory.NewExtraction(sources[path], requested); isPossible {
				err = errors.Join(err, g.runExtraction(ctx, extraction, path, sources[path], planned))
			}
		}
	}
	return err
}

// recoverBrokenFile moves a missing file back from path if it is intact, as it is after a transient read error.
func (g *group) recoverBrokenFile(ctx context.Context, path string, file inventory.File, requestedRanges []inventory.RequestedRange, planned *extractionPlan) error {
	isRequested := slices.ContainsFunc(requestedRanges, func(requested inventory.RequestedRange) bool {
		return requested.Range.Overlaps(file.Partition, file.Min, file.Max)
	})
	if _, isDamaged := g.damagedPaths.Load(path); isDamaged || !isRequested {
		return nil
	}
	err := g.files.CreateHandle(path, file).Verify(ctx, nil)
	if part.IsDamagedContent(err) {
		g.damagedPaths.Store(path, nil)
	}
	if err != nil {
		return fmt.Errorf("verify %s: %w", path, err)
	}
	if planned != nil {
		planned.files = append(planned.files, file)
		return nil
	}
	g.logger.Warn("a detached part is intact, and is used again", "path", path)
	return g.publishFiles(g.tasks.ctx, []string{path}, []inventory.File{file})
}

// runExtraction publishes, as one file, the inserts that extraction selects from the file at path.
func (g *group) runExtraction(ctx context.Context, extraction *inventory.Extraction, path string, source inventory.File, planned *extractionPlan) error {
	handle := g.files.CreateHandle(path, source)
	defer func() { g.files.LogFailure("close a part", handle.Close()) }()
	kept := map[part.Insert]bool{}
	err := handle.ScanInserts(func(insert part.Insert) error {
		writes, err := g.findExtractionWrites(ctx, insert.BlockID, planned)
		g.runLocked(func() {
			state := g.machine.Manifest()
			if planned != nil {
				state = planned.state
			}
			kept[insert] = extraction.AddInsert(state, writes, recovery.GetBlock(insert).BlockIdentity, insert.RowCount, insert.AttemptIDSum)
		})
		return err
	})
	target, isUseful := extraction.GetTarget()
	var options merge.Options
	g.readState(func() { options = g.createMergeOptions() })
	table := options.Table
	if planned != nil && err == nil {
		table = &schema.Table{}
		err = json.Unmarshal(planned.state.Definition, table)
	}
	if err != nil || !isUseful || table == nil {
		return err
	}
	if err := handle.CheckTable(table); err != nil {
		return err
	}
	if _, err := options.Deletes.OpenFilter(ctx, handle); deletion.IsUnusable(err) {
		return nil // Only an operator can return its rows, by salvage.
	}
	if planned != nil {
		if err = handle.Verify(ctx, func(int) error { return nil }); err == nil {
			planned.files = append(planned.files, target)
		}
		return err
	}
	g.logger.Warn("extracting a missing part from a file of an abandoned branch", "part", target.PartName(), "path", path)
	job := &inventory.Merge{Target: target, SizeBytes: handle.GetSize() / max(source.RowCount/target.RowCount, 1)}
	options.KeepInsert = func(_ int, insert part.Insert) bool { return kept[insert] }
	return g.runMerge(ctx, job, scheduler.Merge, []*part.File{handle}, options)
}
