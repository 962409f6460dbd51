package replica_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// limitedSpaceFS reports usableBytes of free space above the disk reserve.
type limitedSpaceFS struct {
	vfs.FS
	usableBytes *atomic.Uint64
}

func (f limitedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 10 << 30
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: diskbudget.GetReservedBytes(totalBytes) + f.usableBytes.Load()}, nil
}

func TestRefusedSpillIsReportedUntilInsertOrProbeSucceeds(t *testing.T) {
	t.Parallel()
	var usableBytes atomic.Uint64
	usableBytes.Store(8 << 20)
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) { config.FS = limitedSpaceFS{config.FS, &usableBytes} }
	s.Create()
	host := s.Replicas[0].Host
	checkStatus := func(expectsFull bool) error {
		statuses := make([]shard.GroupStatus, 1)
		host.CheckStorage(statuses)
		if strings.Contains(statuses[0].StorageError, "is full") != expectsFull {
			return fmt.Errorf("StorageError is %q, expected a full disk: %t", statuses[0].StorageError, expectsFull)
		}
		return nil
	}
	refuseSpill := func() {
		file, err := vfs.NewMem().Create("run", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		if _, err := host.ApplyDiskReserve(file).Write(make([]byte, 9<<20)); !errcode.Is(err, errcode.TooFewLiveReplicas) {
			t.Fatalf("error %v, expected the refusal of the disk", err)
		}
		require.NoError(t, checkStatus(true))
	}
	require.NoError(t, checkStatus(false))

	refuseSpill()
	usableBytes.Store(64 << 20)
	s.WaitUntil("free space clears the error", func(context.Context) error { return checkStatus(false) })

	usableBytes.Store(8 << 20)
	refuseSpill()
	insertCount := 0
	s.WaitUntil("a stored insert clears the error", func(context.Context) error { // An insert needs only two replicas.
		s.Insert(insertCount)
		insertCount++
		return checkStatus(false)
	})
}
