package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

func TestWrittenBytesAreNotAlsoReserved(t *testing.T) {
	const totalBytes, mergeBytes, spareBytes = 100 << 30, 1000, 10
	filesystem := vfs.NewMem()
	cached, err := writecache.New(filesystem, writecache.Options{})
	require.NoError(t, err)
	budget, files := newDiskBudget(Config{FS: cached}), &fileSet{fs: cached}
	freeBytes := GetReservedBytes(totalBytes) + mergeBytes + spareBytes
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: totalBytes})
	reservation, err := budget.reserve(mergeBytes, false)
	require.NoError(t, err)
	file, err := files.createFile("merged", mergeBytes, writecache.Uncached, reservation)
	require.NoError(t, err)
	for _, byteCount := range []uint64{0, 400, 600} {
		_, err := file.Write(make([]byte, byteCount))
		require.NoError(t, err)
		freeBytes -= byteCount
		filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: totalBytes})
		if _, err := budget.reserve(spareBytes+1, true); err == nil {
			t.Fatalf("an insert got space that the merge needs, with %d free bytes", freeBytes)
		}
		insert, err := budget.reserve(spareBytes, true)
		require.NoError(t, err)
		insert.release()
	}
	_, err = file.Write([]byte("above the estimate"))
	require.NoError(t, err)
	reservation.release()
	if budget.reservedBytes != 0 {
		t.Errorf("%d bytes are reserved after the release", budget.reservedBytes)
	}
}

func TestInsertReclaimsSpaceOfTemporaryFiles(t *testing.T) {
	const totalBytes, temporaryBytes = 1 << 40, 1000
	filesystem := vfs.NewMem()
	setSpareBytes := func(spareBytes uint64) {
		filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: GetReservedBytes(totalBytes) + spareBytes, TotalBytes: totalBytes})
	}
	setSpareBytes(1)
	cached, err := writecache.New(filesystem, writecache.Options{})
	require.NoError(t, err)
	config := Config{FS: cached}
	host, reclaimCount := &Host{config: config, budget: newDiskBudget(config)}, 0
	host.SetSpaceReclaimer(func() {
		reclaimCount++
		setSpareBytes(1 + temporaryBytes)
	})
	for expectedCount, sizeBytes := range []uint64{1, temporaryBytes} {
		if _, err := host.budget.reserve(sizeBytes, true); err != nil || reclaimCount != expectedCount {
			t.Errorf("insert of %d bytes: error %v after %d reclaims, expected %d", sizeBytes, err, reclaimCount, expectedCount)
		}
	}
	if spareBytes := host.GetSpareBytes(); spareBytes != 0 {
		t.Errorf("a nearly full disk has %d spare bytes, expected 0", spareBytes)
	}
}
