package catalog

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// measuredFS records the greatest live heap at a read of a file.
type measuredFS struct {
	vfs.FS
	readBytes, peakBytes int64
}

type measuredFile struct {
	vfs.File
	fs *measuredFS
}

func (m *measuredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(name, options...)
	return measuredFile{file, m}, err
}

func (f measuredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.readBytes += int64(len(buffer)); f.fs.readBytes > 4<<20 {
		f.fs.readBytes, f.fs.peakBytes = 0, max(f.fs.peakBytes, measureLiveBytes())
	}
	return f.File.ReadAt(buffer, offset)
}

func TestLongHistoryStaysOnDisk(t *testing.T) {
	const entryCount, commentBytes = 150, 200 << 10
	c := startTestCluster(t, 1)
	c.mustExecute("s1r1", "CREATE TABLE t (a UInt8 COMMENT '"+strings.Repeat("x", commentBytes)+"') ORDER BY a")
	for index := range entryCount {
		c.mustExecute("s1r1", fmt.Sprint("ALTER TABLE t MODIFY SETTING merge_with_ttl_timeout = ", 1000+index))
	}
	source := c.catalogs["s1r1"]
	local := source.current.Load()
	content, err := source.files.readFile(logFile)
	require.NoError(t, err)
	if len(content) < entryCount*commentBytes {
		t.Fatalf("%s has %d bytes, expected at least %d", logFile, len(content), entryCount*commentBytes)
	}

	c.crashNode("s1r3")
	c.disks["s1r3"] = nil
	waitUntil(t, "an empty node has fetched the history", c.startNode("s1r3").IsReady)
	for name, catalog := range c.catalogs {
		catalog.Close()
		if cached := catalog.current.Load(); !cached.history.Contains(local.history.GetHead()) || len(cached.lastEntries)*commentBytes > 2*maximumCachedEntryBytes {
			t.Errorf("%s has %d of its %d entries in memory, expected the last few of %d", name, len(cached.lastEntries), len(cached.history), len(local.history))
		}
	}

	disk, initialBytes := &measuredFS{FS: c.disks["s1r3"]}, measureLiveBytes()
	loaded, err := (&files{fs: disk, directory: "/"}).readLog()
	require.NoError(t, err)
	if addedBytes := max(disk.peakBytes, measureLiveBytes()) - initialBytes; addedBytes > int64(len(content)/3) || !loaded.history.Contains(local.history.GetHead()) {
		t.Errorf("loading %d entries of a log of %d bytes took %d bytes of memory, expected at most a third", len(loaded.history), len(content), addedBytes)
	}

	if summary := source.readSummary(local, local.history[1].Head); !strings.HasPrefix(summary, "CREATE TABLE") {
		t.Errorf("the summary of entry 2 is %q, expected CREATE TABLE", summary)
	}
	content[local.getLogSize(5)-100]++
	require.NoError(t, durable.WriteFile(c.disks["s1r1"], "/"+logFile, content))
	if _, err := source.handleFetch(t.Context(), &fetchRequest{Node: "s1r3"}); !errors.Is(err, manifest.ErrCorrupt) {
		t.Errorf("a fetch of a damaged entry gave error %v, expected %v", err, manifest.ErrCorrupt)
	}
}
