package merge_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// cachedSources has copies of parts in a write cache.
type cachedSources struct {
	t     *testing.T
	fs    *writecache.FS
	files []*part.File
}

func newCachedSources(t *testing.T, files []*part.File) *cachedSources {
	fs, err := writecache.New(vfs.NewMem(), writecache.Options{CapacityBytes: 8 << 20})
	require.NoError(t, err)
	sources, cache := &cachedSources{t: t, fs: fs}, part.NewCache(fs, part.CacheOptions{})
	for _, file := range files {
		data := make([]byte, file.GetSize())
		_, err := file.ReadAt(data, 0)
		require.NoError(t, err)
		if !sources.writeFile(file.Path(), data) {
			t.Fatalf("part %s of %d bytes is not cached", file.Path(), len(data))
		}
		sources.files = append(sources.files, cache.NewFile(file.Path(), file.RowCount()))
	}
	return sources
}

func (s *cachedSources) writeFile(path string, data []byte) (isCached bool) {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(s.t, err)
	file, isCached = s.fs.WrapFile(appendOnlyFile{file}, path, uint64(len(data)), writecache.ReadSoon)
	_, err = file.Write(data)
	require.NoError(s.t, errors.Join(err, file.Close()))
	return isCached
}

// appendOnlyFile keeps a file system in memory from modifying the written bytes, as it does under the race detector.
type appendOnlyFile struct{ vfs.File }

func (f appendOnlyFile) Write(data []byte) (int, error) { return f.File.Write(bytes.Clone(data)) }

// overwriteMemory evicts the sources, and writes a file of sizeBytes over the free memory.
func (s *cachedSources) overwriteMemory(sizeBytes int) (isCached bool) {
	for _, file := range s.files {
		s.fs.Evict(file.Path())
	}
	defer s.fs.Evict("other")
	return s.writeFile("other", bytes.Repeat([]byte{0xa5}, sizeBytes))
}

func newPinnedFixture(t *testing.T) (*fixture, *cachedSources) {
	f := newFixture(t, parttest.NewEventsTable())
	for number, rowCount := range []int{30_000, 4000, 21_000} {
		f.addPart(parttest.GenerateEvents(number, rowCount))
	}
	return f, newCachedSources(t, f.files)
}

func TestSourcesSurviveEvictionDuringTheMerge(t *testing.T) {
	f, sources := newPinnedFixture(t)
	merged := f.mergeFiles(sources.files, merge.Options{Throttle: func(int) error {
		if !sources.overwriteMemory(3 << 20) {
			t.Error("a file of 3 MiB is not cached beside the sources")
		}
		return nil
	}})
	f.checkPart(merged, f.rows, f.inserts)
	if !sources.overwriteMemory(7 << 20) {
		t.Error("the sources keep their memory after the merge")
	}
}

func TestFailedMergeUnpinsItsSources(t *testing.T) {
	f, sources := newPinnedFixture(t)
	_, err := merge.Run(t.Context(), io.Discard, sources.files, merge.Options{Table: f.table, Throttle: func(int) error {
		if sources.overwriteMemory(7 << 20) {
			t.Error("the memory of the sources was reused during the merge")
		}
		panic("injected failure")
	}})
	if err == nil {
		t.Fatal("the merge succeeded, expected the injected failure")
	}
	if !sources.overwriteMemory(7 << 20) {
		t.Error("the sources keep their memory after the merge")
	}
}
