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

func TestOnlyInsertReclaimsTemporaryFiles(t *testing.T) {
	const totalBytes, spareBytes = 1 << 40, 1000
	filesystem := vfs.NewMem()
	budget := New(filesystem, "", "node", 0)
	emptyUsage := vfs.DiskUsage{AvailBytes: GetReservedBytes(totalBytes) + maxInsertHeadroomBytes + spareBytes, TotalBytes: totalBytes}
	budget.SetSpaceReclaimer(func() { filesystem.TestingSetDiskUsage(emptyUsage) })
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: totalBytes})
	if _, err := budget.Reserve(1, false); err == nil || budget.GetSpareBytes() != 0 {
		t.Fatalf("a merge on a full disk: error %v and %d spare bytes, expected a refusal and none", err, budget.GetSpareBytes())
	}
	_, err := budget.Reserve(1, true)
	require.NoError(t, err)
	if actual := budget.GetSpareBytes(); actual != spareBytes-1 {
		t.Errorf("%d spare bytes, expected %d", actual, spareBytes-1)
	}
}
