package diskbudget

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestWrittenBytesAreNotAlsoReserved(t *testing.T) {
	const totalBytes, mergeBytes, spareBytes = 100 << 30, 1000, 10
	filesystem := vfs.NewMem()
	budget := New(filesystem, "", "node", 0)
	freeBytes := GetReservedBytes(totalBytes) + mergeBytes + spareBytes
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: totalBytes})
	reservation, err := budget.Reserve(mergeBytes, false)
	require.NoError(t, err)
	file, err := filesystem.Create("merged", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	file = reservation.WrapFile(file)
	for _, byteCount := range []uint64{0, 400, 600} {
		_, err := file.Write(make([]byte, byteCount))
		require.NoError(t, err)
		freeBytes -= byteCount
		filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: totalBytes})
		if _, err := budget.Reserve(spareBytes+1, true); err == nil {
			t.Fatalf("an insert got space that the merge needs, with %d free bytes", freeBytes)
		}
		insert, err := budget.Reserve(spareBytes, true)
		require.NoError(t, err)
		insert.Release()
	}
	_, err = file.Write([]byte("above the estimate"))
	require.NoError(t, err)
	reservation.Release()
	if budget.reservedBytes != 0 {
		t.Errorf("%d bytes are reserved after the release", budget.reservedBytes)
	}
}
