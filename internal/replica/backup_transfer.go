package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/takeover"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/conditionstore"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// This file has a replica's side of BACKUP and RESTORE. Package statements/backup drives them.

// importTimeout lets an insert wait for merges, which one without a deadline does not.
const importTimeout = 24 * time.Hour

// Export is the attached parts and the consumed offsets of a shard at one position.
type Export struct {
	*part.Snapshot
	Offsets []schema.StreamRange
	// MayHaveForgottenRows and ForgottenPartitions are the results of the methods of manifest.Manifest, for an insert with a token.
	MayHaveForgottenRows bool
	ForgottenPartitions  []string
	g                    *group
	// index is that of the last entry, viewStartIndex is manifest.ViewHistory.StartIndex, and detachedThrough is manifest.Manifest.ListDetachedThrough.
	index, viewStartIndex uint64
	detachedThrough       map[string]uint64
}

// OpenExport returns an export that includes every insert acknowledged before the call, at a table version of at least minimumVersion.
// The caller releases it.
func (h *Host) OpenExport(ctx context.Context, tableUUID string, minimumVersion uint64) (export *Export, err error) {
	export = &Export{}
	if export.g, err = h.getGroup(tableUUID); err != nil {
		return nil, err
	}
	machine := export.g.machine
	export.Snapshot, err = h.OpenSnapshot(ctx, tableUUID, part.ReadOptions{WaitForLeader: true, MinimumVersion: minimumVersion, CheckIndex: func(index uint64) (err error) {
		// The offsets are those of the last applied entry, so the parts must be too.
		if index < machine.Manifest().Index() || machine.GetStatus().SalvageCount > 0 || !machine.Manifest().IsAt(machine.GetTable()) {
			return errcode.New(errcode.AllReplicasAreStale, "replica %s lacks parts or DDL, or has salvage pending", h.node.Name)
		}
		state := machine.Manifest()
		export.index, export.viewStartIndex, export.detachedThrough = state.Index(), state.Views.StartIndex, state.ListDetachedThrough()
		if export.MayHaveForgottenRows = state.MayHaveForgottenRows(machine.GetTable(), state.InsertClock, manifest.Window{}); export.MayHaveForgottenRows {
			export.ForgottenPartitions = state.ListForgottenPartitions(machine.GetTable())
		}
		export.Offsets, err = machine.GetStreamShard().ListBackupRanges()
		return err
	}})
	return export, err
}

// HasDeletedRows reports whether file can store rows that a delete hides.
func (e *Export) HasDeletedRows(ctx context.Context, file *part.File) (bool, error) {
	filter, err := e.Deletes.OpenFilter(ctx, file)
	return filter != nil, err
}

// WriteFile writes file to output without its deleted rows, and fails if it is corrupt. reportProgress is called while a rewrite writes nothing.
func (e *Export) WriteFile(ctx context.Context, file *part.File, output io.Writer, reportProgress func()) (summary part.Summary, err error) {
	err = e.g.tasks.run(ctx, func(ctx context.Context) error {
		hasDeletedRows, err := e.HasDeletedRows(ctx, file)
		if err == nil && hasDeletedRows {
			summary, err = e.g.copyRows(ctx, output, file, merge.Options{Table: e.Table, Deletes: e.Deletes}, reportProgress)
		} else if err == nil {
			summary, err = copyVerified(ctx, output, file)
		}
		return err
	})
	if errors.Is(err, part.ErrCorrupt) {
		e.g.reportCorrupt(file, err)
		err = errcode.New(errcode.AllReplicasAreStale, "the replica fetches a part again: %w", err)
	}
	return summary, err
}

// copyVerified writes the bytes that it verifies, so it reads file once, and later damage to that cannot reach output.
func copyVerified(ctx context.Context, output io.Writer, file *part.File) (part.Summary, error) {
	summary, err := file.Summary()
	if err != nil {
		return summary, err
	}
	reader, sizeBytes := &copyingReader{ctx: ctx, file: file, output: output}, int64(summary.SizeBytes)
	if _, err = part.Verify(reader, sizeBytes); cmp.Or(reader.writeError, err) != nil {
		return summary, cmp.Or(reader.writeError, err)
	}
	_, err = io.Copy(output, io.NewSectionReader(file, reader.writtenBytes, sizeBytes-reader.writtenBytes)) // The footer.
	return summary, err
}

// copyingReader writes each read that continues the previous ones to output.
type copyingReader struct {
	ctx          context.Context
	file         io.ReaderAt
	output       io.Writer
	writtenBytes int64
	writeError   error
}

func (r *copyingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(buffer, offset)
	if end := offset + int64(count); offset <= r.writtenBytes && r.writtenBytes < end && r.writeError == nil {
		_, r.writeError = r.output.Write(buffer[r.writtenBytes-offset : count])
		r.writtenBytes = end
	}
	if r.writeError = cmp.Or(r.writeError, r.ctx.Err()); r.writeError != nil {
		return 0, r.writeError
	}
	return count, err
}

// copyRows merges file by itself. It shares the memory of the rewrites of deletes, and holds no core while output blocks.
func (g *group) copyRows(ctx context.Context, output io.Writer, file *part.File, options merge.Options, reportProgress func()) (part.Summary, error) {
	select {
	case g.host.deleteSlots <- struct{}{}:
		defer func() { <-g.host.deleteSlots }()
	case <-ctx.Done():
		return part.Summary{}, ctx.Err()
	}
	layout, err := g.host.config.CompileTable(options.Table)
	if err != nil {
		return part.Summary{}, err
	}
	worker := scheduler.Default.NewTask(scheduler.Merge, time.Now()).NewWorker()
	defer worker.Release()
	options.ReportFailedDefault = g.reportFailedDefault
	options.Defaults, options.Shard, options.Compression, options.Budget = layout, g.id.Shard, g.host.config.MergeCompression, g.host.merges.memory
	options.Throttle = func(int) error { reportProgress(); return worker.Acquire(ctx) }
	if options.ReadBack == nil {
		output = unscheduledWriter{ctx, output, worker}
	}
	return merge.Run(ctx, output, []*part.File{file}, options)
}

// unscheduledWriter releases worker during each write.
type unscheduledWriter struct {
	ctx    context.Context
	output io.Writer
	worker *scheduler.Worker
}

func (w unscheduledWriter) Write(data []byte) (int, error) {
	w.worker.Release()
	count, err := w.output.Write(data)
	return count, cmp.Or(err, w.worker.Acquire(w.ctx))
}

// ImportRequest adds a part of another table to this node's shard of Table, as one insert with Block.
type ImportRequest struct {
	Table      *schema.Table
	SourceUUID string
	Block      manifest.Block
	// Expected has the PartitionID, RowCount, AttemptIDSum, SizeBytes and Checksum of the file that Download writes.
	Expected       part.Summary
	Download       func(context.Context, io.Writer) error
	Deletes        *part.Deletes
	ReportProgress func()
}

// ImportPart does nothing if the shard has the block. Its error wraps part.ErrCorrupt if the download is not the expected file.
func (h *Host) ImportPart(ctx context.Context, request ImportRequest) error {
	g, err := h.getGroup(request.Table.UUID)
	if err != nil {
		return err
	}
	return g.tasks.run(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, importTimeout)
		defer cancel()
		// A transfer to the third replica can outlast the insert, and later attempts reuse the file.
		var users sync.WaitGroup
		var built *shard.Part
		remove := func() {}
		defer func() { go func() { users.Wait(); remove() }() }()
		return h.config.Shards.Insert(ctx, shard.InsertRequest{
			Table: request.Table, Shard: g.id.Shard, Blocks: []manifest.Block{request.Block},
			PartitionIDs: []string{request.Expected.PartitionID}, IsThrottled: true,
			Build: func(ctx context.Context, _ []shard.Selection) (_ []shard.Part, _ func(), err error) {
				if built == nil {
					if err := h.budget.CheckSpaceForRestore(request.Expected.SizeBytes); err != nil {
						return nil, nil, err
					}
					var output vfs.File
					if output, remove, err = g.createTemporaryFile(request.Expected.SizeBytes); err == nil {
						built, err = g.buildImportedPart(ctx, request, output)
					}
				}
				if err != nil {
					return nil, nil, err
				}
				users.Add(1)
				return []shard.Part{*built}, users.Done, nil
			},
		})[0].Err
	})
}

// temporaryFile has a reservation of the disk space of inserts.
type temporaryFile struct {
	vfs.File
	path string
}

func (g *group) createTemporaryFile(sizeBytes uint64) (_ temporaryFile, remove func(), _ error) {
	reservation, err := g.host.budget.Reserve(sizeBytes, true)
	if err != nil {
		return temporaryFile{}, func() {}, err
	}
	path := g.files.CreateTemporaryPath()
	file, err := g.files.CreateFile(path, sizeBytes, writecache.Uncached, reservation)
	if err != nil {
		return temporaryFile{}, reservation.Release, err
	}
	return temporaryFile{file, path}, func() {
		reservation.Release()
		g.files.LogFailure("remove a file of a restore", errors.Join(file.Close(), g.files.FS.Remove(path)))
	}, nil
}

func (g *group) buildImportedPart(ctx context.Context, request ImportRequest, output vfs.File) (*shard.Part, error) {
	download, remove, err := g.createTemporaryFile(request.Expected.SizeBytes)
	defer remove()
	if err == nil {
		err = request.Download(ctx, download)
	}
	if err != nil {
		return nil, err
	}
	source := g.files.CreateHandle(download.path, inventory.File{})
	defer func() { g.files.LogFailure("close a part", source.Close()) }()
	if err := source.Verify(ctx, func(int) error { request.ReportProgress(); return nil }); err != nil {
		return nil, err
	}
	expected := request.Expected
	if summary, err := source.Summary(); err != nil || summary.Checksum != expected.Checksum {
		return nil, cmp.Or(err, part.NewCorruptionError(download.path, "it has checksum %016x, expected %016x", summary.Checksum, expected.Checksum))
	}
	options := merge.Options{Table: request.Table, SourceTableUUID: request.SourceUUID, Deletes: request.Deletes, ReadBack: output}
	summary, err := g.copyRows(ctx, output, source, options, request.ReportProgress)
	if err != nil {
		return nil, err
	}
	return &shard.Part{
		PartitionID: summary.PartitionID, RowCount: summary.RowCount, AttemptIDSum: summary.AttemptIDSum, Blocks: []int{0}, File: output, SizeBytes: int64(summary.SizeBytes),
	}, partstore.CheckSummary(summary, expected.RowCount, expected.AttemptIDSum)
}

// FetchCondition returns the condition of an unfinished delete from a replica of one of the first shards of table.
func (h *Host) FetchCondition(ctx context.Context, table *schema.Table, conditionID string) (_ []byte, lastError error) {
	// This node is asked first, so that no dead node delays it.
	for index, node := range append([]topology.Node{h.node}, takeover.ListCandidates(h.config.Topology)...) {
		if node.Shard > table.ShardCount || index > 0 && node.Name == h.node.Name {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, conditionCallTimeout)
		content, err := conditionMethod.Call(callContext, h.config.PeerClient, node.Name, &conditionRequest{Table: table.UUID, ID: conditionID})
		if cancel(); err == nil && conditionstore.ComputeID(*content) == conditionID {
			return *content, nil
		}
		lastError = cmp.Or(err, lastError)
	}
	return nil, errcode.New(errcode.AllReplicasAreStale, "no replica has supplied the condition: %v", lastError)
}
