package replica_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// interceptPartReads calls intercept before each read of a served part.
func interceptPartReads(config *replica.Config, intercept func() error) {
	config.PartCache = part.NewCache(errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			return intercept()
		}
		return nil
	})), part.CacheOptions{})
}

func TestFetchLeavesPeerWithStalledDisk(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	var stalledReplica atomic.Pointer[int] // The first that reads a part.
	s.Configure = func(index int, config *replica.Config) {
		interceptPartReads(config, func() error {
			if stalledReplica.CompareAndSwap(nil, &index); *stalledReplica.Load() == index {
				<-t.Context().Done()
			}
			return nil
		})
	}
	s.Create()
	s.Insert(0)
	s.Sync()
	s.Stop(2)
	s.Replicas[2].Disk = shardtest.NewDisk()
	s.Start(2)
	s.Sync()
	if shares := s.ReadShares(s.Replicas[2]); len(shares) != len(shardtest.Partitions) || stalledReplica.Load() == nil {
		t.Fatalf("shares %v, expected batch 0 after a stalled fetch", shares)
	}
}

// startWithPeerClient returns a shard that has batch 0, and a client for calls to its first replica.
func startWithPeerClient(t *testing.T, configure func(*replica.Config)) (s *shardtest.Shard, client *peer.Client) {
	s = shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) {
		client = config.PeerClient
		configure(config)
	}
	s.Create()
	s.Insert(0)
	s.Sync()
	return s, client
}

// requestPartition fetches the first partition from s1r1, and returns the file of the first message.
func requestPartition(t *testing.T, client *peer.Client, tableVersion uint64) (inventory.File, error) {
	stream, err := peer.NewStreamMethod[map[string]any]("replica.fetch").Open(t.Context(), client, "s1r1", &map[string]any{
		"Table": shardtest.Table.UUID, "TableVersion": tableVersion,
		"RequestedRanges": []inventory.RequestedRange{{Range: manifest.Range{Partition: shardtest.Partitions[0], Max: math.MaxUint32}}},
	})
	require.NoError(t, err)
	defer stream.Close()
	var header struct{ File inventory.File }
	err = stream.Receive(&header)
	return header.File, err
}

func TestSlowVerificationReportsProgress(t *testing.T) {
	t.Parallel()
	var delay atomic.Int64
	_, client := startWithPeerClient(t, func(config *replica.Config) {
		interceptPartReads(config, func() error {
			time.Sleep(time.Duration(delay.Swap(0)))
			return nil
		})
	})
	delay.Store(int64(time.Second))
	if file, err := requestPartition(t, client, 1); err != nil || file != (inventory.File{}) {
		t.Fatalf("first message %+v and error %v, expected a progress report", file, err)
	}
}

func TestFetchRequiresTheColumnsOfTheSender(t *testing.T) {
	s, client := startWithPeerClient(t, func(*replica.Config) {})
	s.CommitColumns(shardtest.Table.Columns[:2])
	s.WaitUntil("s1r1 refuses a requester from before the change", func(context.Context) error {
		if _, err := requestPartition(t, client, 1); !errcode.Is(err, errcode.Unfinished) {
			return errors.Join(errors.New("the fetch is not refused"), err)
		}
		return nil
	})
	_, err := requestPartition(t, client, 2)
	require.NoError(t, err)
}

func TestRemoveGroupDoesNotWaitForPeer(t *testing.T) {
	s, client := startWithPeerClient(t, func(*replica.Config) {})
	r, created := s.Replicas[0], make(chan struct{})
	reportCreation := sync.OnceFunc(func() { close(created) })
	r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if strings.Contains(operation.Path, "/parts/7_") {
			reportCreation()
		}
		return perform()
	})
	// The bytes of the part never follow.
	stream, err := shard.StageMethod.Open(t.Context(), client, r.Name, &shard.StageRequest{
		Table: shardtest.Table.UUID, Parts: []manifest.NewPart{{Partition: "7", RowCount: 1, SizeBytes: 100}}, BlockIDs: make([]schema.BlockID, 1),
	})
	require.NoError(t, err)
	defer stream.Close()
	<-created
	removed := make(chan error, 1)
	go func() { removed <- r.Host.RemoveGroup(shardtest.Table.UUID) }()
	select {
	case err := <-removed:
		require.NoError(t, err)
	case <-time.After(shardtest.Timeout):
		t.Fatal("RemoveGroup waits for the caller of a stream")
	}
	if err := stream.Wait(); err == nil {
		t.Fatal("the interrupted transfer has succeeded")
	}
}

func TestStatusNamesCauseOfFailingFetch(t *testing.T) {
	t.Parallel()
	var isFaulty atomic.Bool
	cause := errors.New("injected failure of a create")
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(index int, config *replica.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == 2 && isFaulty.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "/tables/") {
				return cause
			}
			return nil
		}))
	}
	s.Create()
	s.Sync()
	isFaulty.Store(true)
	s.Insert(0)
	s.WaitUntil("the status names the cause", func(context.Context) error {
		failures := s.Replicas[2].GetStatus().WorkFailures
		if !slices.ContainsFunc(failures, func(failure shard.WorkFailure) bool {
			return strings.Contains(failure.Description, "cannot fetch its missing parts") && strings.Contains(failure.Description, cause.Error())
		}) {
			return fmt.Errorf("WorkFailures is %v", failures)
		}
		return nil
	})
	isFaulty.Store(false)
	s.Sync()
	s.WaitUntil("the failure has ended", func(context.Context) error {
		if failures := s.Replicas[2].GetStatus().WorkFailures; len(failures) > 0 {
			return fmt.Errorf("WorkFailures is %v", failures)
		}
		return nil
	})
}
