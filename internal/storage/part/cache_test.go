package part_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// countingFS counts the files that are open for reading, and the bytes read.
type countingFS struct {
	vfs.FS
	openCount, readBytes atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	fs.openCount.Add(1)
	return countedFile{file, fs}, nil
}

func (f countedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func newCountingStore(options part.CacheOptions) (*parttest.Store, *countingFS) {
	store := parttest.NewStore(options)
	fs := &countingFS{FS: store.FS}
	store.Cache = part.NewCache(fs, options)
	return store, fs
}

func TestCacheLimitsUnderConcurrentReads(t *testing.T) {
	const fileCount, workerCount, maximumOpenFiles, maximumMemoryBytes = 40, 4, 3, 30_000
	store, fs := newCountingStore(part.CacheOptions{MaximumOpenFiles: maximumOpenFiles, MaximumMemoryBytes: maximumMemoryBytes})
	table, files, expected := parttest.NewEventsTable(), make([]*part.File, fileCount), make([]*column.Block, fileCount)
	for number := range files {
		block := parttest.GenerateEvents(number, 200)
		files[number], expected[number] = store.Build(t, parttest.NewIdentity(table, 1, 200), block), parttest.SortBlock(table, block)
	}
	if fs.openCount.Load() != 0 {
		t.Fatal("NewFile opened a file")
	}
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for step := range 3 * fileCount {
				number := step * (1 + worker/2) % fileCount
				parttest.CheckRows(t, table, files[number], expected[number])
				if step%7 == 0 {
					require.NoError(t, files[(number+1)%fileCount].Close())
				}
				// Each other worker can be reading an evicted file, or opening one and closing another.
				if openCount, memoryBytes := fs.openCount.Load(), store.Cache.GetMemoryBytes(); openCount > maximumOpenFiles+2*workerCount || memoryBytes > maximumMemoryBytes {
					t.Errorf("%d open files and %d bytes exceed the limits", openCount, memoryBytes)
				}
			}
		})
	}
	workers.Wait()
	for _, file := range files {
		require.NoError(t, file.Close())
	}
	if fs.openCount.Load() != 0 || store.Cache.GetMemoryBytes() != 0 {
		t.Errorf("%d open files and %d bytes remain after Close", fs.openCount.Load(), store.Cache.GetMemoryBytes())
	}
}

func TestPruningReadsOnlyTheFooterOnce(t *testing.T) {
	store, fs := newCountingStore(part.CacheOptions{})
	table := parttest.NewEventsTable()
	file := store.Build(t, parttest.NewIdentity(table, 1, 50_000), parttest.GenerateEvents(0, 50_000))
	for _, definition := range table.Columns {
		_, err := file.GetRanges(definition.ID, definition.Type)
		require.NoError(t, err)
	}
	if readBytes, memoryBytes := fs.readBytes.Load(), store.Cache.GetMemoryBytes(); readBytes > 2048 || memoryBytes > 1024 {
		t.Errorf("read %d bytes and cached %d, expected at most 2048 and 1024", readBytes, memoryBytes)
	}
}

func TestTransientErrorIsNeitherCorruptionNorCached(t *testing.T) {
	table, block, data := buildSmallPart(t)
	store := parttest.NewStore(part.CacheOptions{})
	path := store.Write(t, data, 30).Path()
	for failedOperation := range int32(8) {
		fs := errorfs.Wrap(store.FS, errorfs.ErrInjected.If(errorfs.OnIndex(failedOperation)))
		file, reader := part.NewCache(fs, part.CacheOptions{}).NewFile(path, 30), part.NewReader(table, nil)
		var failures error
		for _, definition := range table.Columns {
			_, err := parttest.ReadColumn(reader, file, definition)
			failures = errors.Join(failures, err)
		}
		if _, isInjected := errors.AsType[errorfs.LabelledError](failures); !isInjected || errors.Is(failures, part.ErrCorrupt) {
			t.Errorf("operation %d: error %v, expected only the injected one", failedOperation, failures)
		}
		parttest.CheckRows(t, table, file, block)
	}
}
