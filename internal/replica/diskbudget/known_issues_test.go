package diskbudget

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// HANG-306. A merge reserves the size of its sources, and an added default makes its result larger.
func TestExpectedFailureMergeWritesIntoJournalReserve(t *testing.T) {
	const totalBytes, sourceBytes, resultBytes = 100 << 30, 1000, 1 << 20
	filesystem := vfs.NewMem()
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: journalReserveBytes + sourceBytes, TotalBytes: totalBytes})
	budget := New(filesystem, "", "node", 0)
	if _, err := budget.Reserve(sourceBytes+1, false); err == nil {
		t.Fatalf("a merge has reserved %d bytes, expected at most %d", sourceBytes+1, sourceBytes)
	}
	reservation, err := budget.Reserve(sourceBytes, false)
	require.NoError(t, err)
	defer reservation.Release()
	file, err := filesystem.Create("merged", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	if writtenBytes, err := reservation.WrapFile(file).Write(make([]byte, resultBytes)); writtenBytes != resultBytes || err != nil {
		t.Errorf("%d written bytes and error %v, expected %d", writtenBytes, err, resultBytes)
	}
}
