package ingest

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/contentid"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// maxMergeWidth bounds the memory of a merge, which holds a decoded granule of each run.
	maxMergeWidth         = 64
	runMetadataCacheBytes = 16 << 20
	mergeWriteBufferBytes = 256 << 10
)

// spill is the temporary directory of one insert. Nothing in it is synced: after a crash the client retries.
type spill struct {
	directory string
	fileCount int
	buffer    []byte // Reused from run to run.
	// referenceCount counts the insert, and each merged result that a replica is still receiving.
	referenceCount atomic.Int32
	// writeError says that rows were discarded because a run could not be written. The insert can then succeed only as a duplicate.
	writeError    error
	repeatRemoval func(path string, remove func(context.Context) error) // Config.RepeatRemoval.
}

// run is a part file with some of an insert's rows of one partition.
type run struct {
	path     string
	rowCount uint64
}

func (s *spill) makePath() string {
	s.fileCount++
	return filepath.Join(s.directory, strconv.Itoa(s.fileCount))
}

func (s *spill) release() {
	if s.referenceCount.Add(-1) == 0 && os.RemoveAll(s.directory) != nil && s.repeatRemoval != nil {
		s.repeatRemoval(s.directory, func(context.Context) error { return os.RemoveAll(s.directory) })
	}
}

func (i *Insert) createSpillFile(path string) (vfs.File, error) {
	applyReserve := i.service.config.ApplyDiskReserve
	if i.options.UsesMergeReserve {
		applyReserve = i.service.config.ApplyJournalReserve
	}
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil || applyReserve == nil {
		return file, err
	}
	return applyReserve(file), nil
}

// writeRun writes the spill's buffer to path. It holds no CPU slot while it waits for the disk.
func (i *Insert) writeRun(path string) error {
	i.admission.releaseCPU()
	file, err := i.createSpillFile(path)
	if err != nil {
		return err
	}
	_, err = file.Write(i.spill.buffer)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return i.admission.acquireCPU()
}

// wrapSpillError makes a failure of the temporary files retryable, since a full disk can get space again.
func wrapSpillError(err error) error {
	if errcode.Is(err, errcode.StdException) || errors.Is(err, part.ErrCorrupt) {
		return errcode.New(errcode.TooManySimultaneousQueries, "insert refused: temporary file of a large insert: %w", err)
	}
	return err
}

// getSpillBytes returns the size of the buffered rows at which they are spilled.
func (i *Insert) getSpillBytes(isOverCapacity bool) int64 {
	switch {
	case isOverCapacity:
		return i.service.spillBytes / 16
	case i.spill != nil: // The merge is certain now, and smaller runs leave memory to other inserts.
		return i.service.spillBytes / 2
	}
	return i.service.spillBytes
}

// spillRuns frees the buffered rows. The caller holds a CPU slot.
func (i *Insert) spillRuns(shouldFreeMemory bool) error {
	if err := i.hashDerivedRows(); err != nil {
		return err
	}
	if i.spill == nil {
		i.spill = &spill{repeatRemoval: i.service.config.RepeatRemoval}
		i.spill.referenceCount.Store(1)
	}
	if i.spill.writeError == nil {
		i.spill.writeError = i.writeRuns()
	}
	if err := i.spill.writeError; err != nil {
		if i.content == nil || contentid.GetWindow(i.table).Seconds == 0 || !errcode.IsRetryable(err) {
			return err
		}
		// A retry has to be answered within its window, and only the rest of the input identifies it.
		for _, partition := range i.partitions {
			partition.blocks = nil
		}
		if err := i.admission.acquireCPU(); err != nil {
			return err
		}
	}
	if i.admission.bufferedBytes > i.service.spillBytes*3/4 || shouldFreeMemory {
		i.spill.buffer = nil // Later runs are smaller, or the memory is needed.
	}
	i.releaseBatches()
	i.admission.bufferedBytes, i.admission.bufferedRowCount = 0, 0
	return nil
}

// writeRuns writes the buffered rows of each partition as a sorted run.
func (i *Insert) writeRuns() error {
	if i.spill.directory == "" {
		parent := i.service.config.SpillDirectory
		err := os.MkdirAll(parent, 0o750)
		if err == nil {
			i.spill.directory, err = os.MkdirTemp(parent, "insert-")
		}
		if err != nil {
			return wrapSpillError(err)
		}
	}
	for _, partition := range i.partitions {
		if len(partition.blocks) == 0 {
			continue
		}
		// The block ID and the shard are not known yet. The merge sets them.
		identity, rowCount := makeIdentity(i.table, 1, partition), uint64(partition.countRows())
		identity.Inserts = []part.Insert{{RowCount: rowCount, AttemptIDSum: 1}}
		var err error
		if i.spill.buffer, err = part.Build(i.spill.buffer[:0], identity, partition.blocks...); err != nil {
			return err
		}
		path := i.spill.makePath()
		if err := i.writeRun(path); err != nil {
			return wrapSpillError(err)
		}
		spilledBytes.Add(float64(len(i.spill.buffer)))
		partition.hasUnexpiredRun = !partition.isExpired(i.ctx, i.table)
		partition.blocks, partition.runs = nil, append(partition.runs, run{path, rowCount})
	}
	return nil
}

// commitSpilled merges the runs of each partition into one part, and saves those.
func (i *Insert) commitSpilled(request *commitRequest) outcome {
	i.admission.leaveBackgroundClass()
	if err := i.admission.acquireCPU(); err != nil {
		return outcome{err: err}
	}
	if err := i.spillRuns(true); err != nil {
		return outcome{err: err}
	}
	i.admission.releaseCPU()
	if i.spill.writeError != nil {
		return outcome{err: i.spill.writeError}
	}
	i.admission.reserveForMerge(i.service.spillBytes / 2)
	build := func(ctx context.Context, _ []*commitRequest, selections []shard.Selection) ([]shard.Part, func(), error) {
		if len(selections) == 0 {
			return nil, nil, nil
		}
		parts, release, err := i.mergePartitions(ctx, request, selections[0])
		return parts, release, wrapSpillError(err)
	}
	i.service.saveRequests(request.ctx, []*commitRequest{request}, build)
	return request.outcome
}

// mergePartitions writes the part of each of partitions into one file. It keeps the runs, because a
// failover makes the shard client ask again.
func (i *Insert) mergePartitions(ctx context.Context, request *commitRequest, selection shard.Selection) ([]shard.Part, func(), error) {
	defer i.admission.releaseCPU()
	path := i.spill.makePath()
	file, err := i.createSpillFile(path)
	if err != nil {
		return nil, nil, err
	}
	directory := i.spill
	directory.referenceCount.Add(1)
	release := func() {
		_, _ = file.Close(), os.Remove(path) // The directory is removed in any case.
		directory.release()
	}
	var parts []shard.Part
	var offset int64
	block := request.GetBlock()
	for _, partition := range selectPartitions(i.partitions, selection) {
		var summary part.Summary
		if err = i.reduceRuns(ctx, request, partition); err == nil {
			summary, err = i.mergeRuns(ctx, request, request.makePartInsert(block, selection, 0), partition.runs, file)
		}
		if err != nil {
			release()
			return nil, nil, err
		}
		sizeBytes := int64(summary.SizeBytes)
		parts = append(parts, shard.Part{
			PartitionID: partition.id, RowCount: summary.RowCount, AttemptIDSum: summary.AttemptIDSum, Blocks: []int{0},
			File: io.NewSectionReader(file, offset, sizeBytes), SizeBytes: sizeBytes,
		})
		offset += sizeBytes
	}
	builtParts.Add(float64(len(parts)))
	return parts, release, nil
}

// reduceRuns merges adjacent runs of partition until at most maxMergeWidth remain.
func (i *Insert) reduceRuns(ctx context.Context, request *commitRequest, partition *partitionRows) error {
	for start := 0; len(partition.runs) > maxMergeWidth; start++ {
		if start >= len(partition.runs)-1 {
			start = 0
		}
		width := min(maxMergeWidth, len(partition.runs)-maxMergeWidth+1, len(partition.runs)-start)
		sources := partition.runs[start : start+width]
		path := i.spill.makePath()
		file, err := i.createSpillFile(path)
		if err != nil {
			return err
		}
		summary, err := i.mergeRuns(ctx, request, part.Insert{}, sources, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		for _, source := range sources {
			_ = os.Remove(source.path) // The directory is removed in any case.
		}
		partition.runs = slices.Replace(partition.runs, start, start+width, run{path, summary.RowCount})
	}
	return nil
}

func (i *Insert) mergeRuns(ctx context.Context, request *commitRequest, insert part.Insert, runs []run, w io.Writer) (part.Summary, error) {
	cache := part.NewCache(vfs.Default, part.CacheOptions{MaximumOpenFiles: maxMergeWidth, MaximumMemoryBytes: runMetadataCacheBytes})
	defer cache.Close()
	sources := make([]*part.File, len(runs))
	for index, source := range runs {
		sources[index] = cache.NewFile(source.path, source.rowCount)
	}
	buffered := bufio.NewWriterSize(w, mergeWriteBufferBytes)
	summary, err := merge.Run(ctx, buffered, sources, merge.Options{
		Table: i.table, Defaults: i.layout, Shard: request.Shard, SingleInsert: &insert,
		Throttle: func(int) error { return i.admission.acquireCPU() },
		CreateScratchFile: func(uint64) (merge.ScratchFile, error) {
			path := i.spill.makePath()
			output, err := i.createSpillFile(path)
			handle := cache.NewFile(path, 0)
			remove := func() { _, _ = handle.Close(), os.Remove(path) } // The directory is removed in any case.
			return merge.ScratchFile{Output: output, Part: handle, Remove: remove}, err
		},
	})
	if err != nil {
		return summary, err
	}
	return summary, buffered.Flush()
}
