package diskbudget

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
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

// A merge reserves the size of its sources, and an added default makes its result larger.
func TestWriteBeyondReservationLeavesJournalReserve(t *testing.T) {
	const totalBytes, sourceBytes, spareBytes = 100 << 30, 1000, 500
	filesystem := vfs.NewMem()
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: journalReserveBytes + sourceBytes + spareBytes, TotalBytes: totalBytes})
	budget := New(filesystem, "", "node", 0)
	reservation, err := budget.Reserve(sourceBytes, false)
	require.NoError(t, err)
	file, err := filesystem.Create("merged", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = reservation.WrapFile(file).Write(make([]byte, sourceBytes+spareBytes))
	require.NoError(t, err)
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: journalReserveBytes, TotalBytes: totalBytes})
	if writtenBytes, err := reservation.WrapFile(file).Write([]byte{0}); writtenBytes != 0 || !errcode.Is(err, errcode.TooFewLiveReplicas) {
		t.Errorf("%d written bytes and error %v, expected a refusal", writtenBytes, err)
	}
	if reservation.Release(); reservation.GetRefusedBytes() != sourceBytes+spareBytes+1 || budget.reservedBytes != 0 {
		t.Errorf("refusal at %d bytes and %d reserved bytes, expected %d and 0", reservation.GetRefusedBytes(), budget.reservedBytes, sourceBytes+spareBytes+1)
	}
}

func TestInodesAreKeptInTwoTiers(t *testing.T) {
	filesystem := vfs.NewMem()
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
	for _, test := range []struct {
		usage         InodeUsage
		isInsert      bool
		expectedCount int
	}{
		{InodeUsage{610, 3000}, true, 10}, {InodeUsage{610, 3000}, false, 310}, {InodeUsage{16390, 1 << 30}, true, 6}, {InodeUsage{4100, 1 << 30}, false, 4},
	} {
		budget := New(filesystem, "", "node", 0)
		budget.GetInodeUsage = func(string) (InodeUsage, error) { return test.usage, nil }
		for range 2 {
			reservation, err := budget.ReserveFiles(0, test.expectedCount, test.isInsert)
			require.NoError(t, err)
			if _, err := budget.Reserve(0, test.isInsert); !errcode.Is(err, errcode.TooFewLiveReplicas) {
				t.Errorf("%+v: a further file has the error %v, expected a refusal", test, err)
			}
			reservation.Release()
		}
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

func TestJournalOfSmallDiskHasSpaceForFlush(t *testing.T) {
	for totalMiB, expectedMiB := range map[uint64]uint64{60: 20, 100: 32, 1000: 100, 1 << 20: 128} {
		if actualMiB := getJournalReserve(totalMiB<<20) >> 20; actualMiB != expectedMiB {
			t.Errorf("a disk of %d MiB keeps %d MiB, expected %d", totalMiB, actualMiB, expectedMiB)
		}
	}
}

func TestRestoreIgnoresOnlySpaceOfUnfinishedWrites(t *testing.T) {
	const totalBytes, spareBytes, outputBytes = 1 << 40, 1000, 800
	filesystem := vfs.NewMem()
	budget := New(filesystem, "", "node", 0)
	setSpareBytes := func(sizeBytes uint64) {
		filesystem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: GetReservedBytes(totalBytes) + maxInsertHeadroomBytes + sizeBytes, TotalBytes: totalBytes})
	}
	checkLimit := func(description string, limitBytes uint64) {
		t.Helper()
		if err, excessError := budget.CheckSpaceForRestore(limitBytes), budget.CheckSpaceForRestore(limitBytes+1); err != nil || !errcode.Is(excessError, errcode.NotEnoughSpace) {
			t.Errorf("%s: errors %v and %v, expected code 243 only above %d bytes", description, err, excessError, limitBytes)
		}
	}
	setSpareBytes(spareBytes)
	checkLimit("at first", spareBytes)
	merge, err := budget.Reserve(spareBytes, false)
	require.NoError(t, err)
	merge.consumeBytes(outputBytes)
	setSpareBytes(spareBytes - outputBytes)
	checkLimit("during a merge", spareBytes)
	merge.Release()
	merge.Release()
	checkLimit("after a merge that has freed nothing", spareBytes-outputBytes)
	budget.SetSpaceReclaimer(func() { setSpareBytes(spareBytes) })
	checkLimit("beside temporary files", spareBytes)
}
