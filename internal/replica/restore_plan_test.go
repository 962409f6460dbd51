package replica_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func findFirstPart(r *shardtest.Replica) replica.PartInfo {
	return slices.MinFunc(r.Host.ListParts(shardtest.Table.UUID), func(a, b replica.PartInfo) int { return strings.Compare(a.Name, b.Name) })
}

func TestDryRunCountsRowsOfDetachedFiles(t *testing.T) {
	for _, reason := range []string{"unexpected", "broken"} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			s, _ := startWithPeerClient(t, func(*replica.Config) {})
			lost, holder := findFirstPart(s.Replicas[0]), s.Replicas[0].Disk
			require.NoError(t, holder.Rename(lost.Path, path.Join(lost.Path, "../../detached", reason+"_"+path.Base(lost.Path))))
			for _, r := range s.Replicas[1:] {
				require.NoError(t, r.Disk.Remove(lost.Path))
			}
			planned := s.Restore(shard.RestoreOptions{DryRun: true, VoidMissing: true})
			if _, err := holder.Stat(lost.Path); err == nil {
				t.Error("the dry run has published a file")
			}
			if actual := s.Restore(shard.RestoreOptions{VoidMissing: true}); planned.VoidedRowCount != 0 || actual.VoidedRowCount != 0 {
				t.Errorf("the dry run gives up %d rows and the restore %d, expected 0", planned.VoidedRowCount, actual.VoidedRowCount)
			}
			s.Verify(shardtest.ListShares(0))
		})
	}
}

// listHookFS calls beforeList for each listing of a directory of parts.
type listHookFS struct {
	vfs.FS
	beforeList func()
}

func (l listHookFS) List(directory string) ([]string, error) {
	if path.Base(directory) == "parts" {
		l.beforeList()
	}
	return l.FS.List(directory)
}

func TestDryRunOmitsPartThatExpiresMeanwhile(t *testing.T) {
	t.Parallel()
	var blockedName atomic.Value
	listingStarted := make(chan struct{})
	blocking, resumeListing := context.WithCancel(t.Context())
	defer resumeListing()
	s, client := startWithPeerClient(t, func(config *replica.Config) {
		config.FS = listHookFS{config.FS, func() {
			if blockedName.CompareAndSwap(config.NodeName, "") {
				close(listingStarted)
				<-blocking.Done()
			}
		}}
	})
	leader := s.Replicas[s.FindLeader()]
	expired := findFirstPart(leader)
	for _, r := range s.Replicas { // The listings are those of replicas that have applied the drop.
		require.NoError(t, r.Disk.Remove(expired.Path))
	}
	blockedName.Store(s.Replicas[(slices.Index(s.Replicas[:], leader)+1)%len(s.Replicas)].Name)
	results := make(chan error, 1)
	go func() {
		report, err := s.Client.Restore(t.Context(), shardtest.Group, shard.RestoreOptions{DryRun: true})
		if err == nil && len(report.MissingParts) > 0 {
			err = fmt.Errorf("missing parts %v, expected none", report.MissingParts)
		}
		results <- err
	}()
	select {
	case <-listingStarted:
	case err := <-results:
		t.Fatalf("the dry run has listed no files: %v", err)
	}
	drop := &replication.Drop{Parts: []manifest.Range{{Partition: expired.PartitionID, Min: expired.MinBlock, Max: expired.MaxBlock}}, Version: s.Catalog.Load().Version}
	s.WaitUntil("the part is dropped", func(ctx context.Context) error {
		s.Client.ForgetLeader(shardtest.Group)
		name, err := s.Client.GetLeader(ctx, shardtest.Group)
		if err != nil {
			return err
		}
		reply, err := shard.SubmitMethod.Call(ctx, client, name, &shard.SubmitRequest{Table: shardtest.Table.UUID, Request: replication.Request{Drop: drop}})
		if err == nil && reply.Outcome != replication.Done {
			return fmt.Errorf("reply %+v", reply)
		}
		return err
	})
	resumeListing()
	require.NoError(t, <-results)
}

func TestDryRunCountsRowsOfHolderWithoutJournal(t *testing.T) {
	t.Parallel()
	s, _ := startWithPeerClient(t, func(config *replica.Config) { config.ManualRestore = true })
	lost, holder := findFirstPart(s.Replicas[0]), s.Replicas[0].Disk
	s.Stop(0, 1, 2)
	require.NoError(t, holder.Rename(lost.Path, path.Join(lost.Path, "../../detached", "unexpected_"+path.Base(lost.Path))))
	require.NoError(t, holder.RemoveAll(shardtest.DataDirectory+"/journal"))
	for _, r := range s.Replicas[1:] {
		require.NoError(t, r.Disk.Remove(lost.Path))
	}
	s.WipeRegistry()
	s.Start(0, 1, 2)
	for _, isDryRun := range []bool{true, false} {
		report := s.Restore(shard.RestoreOptions{DryRun: isDryRun, VoidMissing: true, AssumeLost: []string{s.Replicas[0].Name}})
		if report.VoidedRowCount != 0 {
			t.Errorf("DryRun %t: %d rows are given up, expected 0", isDryRun, report.VoidedRowCount)
		}
	}
	s.Verify(shardtest.ListShares(0))
}

func TestRestoreReportSurvivesLeaderChange(t *testing.T) {
	t.Parallel()
	s, _ := startWithPeerClient(t, func(*replica.Config) {})
	checkReportAfterLeaderChange(t, s, func() *shard.Client { return s.Client })
}

// The proxies forward each request with an Elapsed of 0, as if the whole command so far had been transit time.
func TestRestoreReportDoesNotDependOnTransitTime(t *testing.T) {
	t.Parallel()
	var peers *peer.Client
	s, _ := startWithPeerClient(t, func(config *replica.Config) { peers = config.PeerClient })
	checkReportAfterLeaderChange(t, s, func() *shard.Client {
		proxies := peertest.Start(t, 1)
		for name, server := range proxies.Servers {
			shard.SubmitMethod.Handle(server, func(ctx context.Context, request *shard.SubmitRequest) (*replication.Reply, error) {
				return shard.SubmitMethod.Call(ctx, peers, name, request)
			})
			shard.RestoreMethod.Handle(server, func(ctx context.Context, request *shard.RestoreRequest) (*shard.RestoreResponse, error) {
				request.Elapsed = 0
				return shard.RestoreMethod.Call(ctx, peers, name, request)
			})
		}
		return shard.NewClient(proxies.Topology, proxies.Clients["s1r1"])
	})
}

// The restore cannot finish before a leader has confirmed the catalog, which answers only after the handover.
// getClient runs after the restart of the replicas.
func checkReportAfterLeaderChange(t *testing.T, s *shardtest.Shard, getClient func() *shard.Client) {
	t.Helper()
	s.Stop(0, 1, 2)
	blocking, resumeCatalog := context.WithCancel(t.Context())
	defer resumeCatalog()
	for _, r := range s.Replicas {
		require.NoError(t, r.Disk.RemoveAll(shardtest.DataDirectory+"/journal"))
	}
	s.WipeRegistry()
	s.Start(0, 1, 2)
	for _, r := range s.Replicas {
		r.Host.SetCatalog(func(context.Context, string) (*manifest.Table, error) {
			<-blocking.Done()
			return s.Catalog.Load(), nil
		})
	}
	var report *shard.RestoreReport
	results := make(chan error, 1)
	client := getClient()
	go func() {
		var err error
		report, err = client.Restore(t.Context(), shardtest.Group, shard.RestoreOptions{FromParts: true})
		results <- err
	}()
	s.Replicas[s.FindLeader()].Host.Drain(t.Context())
	resumeCatalog()
	require.NoError(t, <-results)
	if !report.Republished || report.AdoptedFrom != "the part files" {
		t.Errorf("report %+v, expected a republication from the part files", report)
	}
	if next := s.Restore(shard.RestoreOptions{}); next.Republished {
		t.Errorf("report %+v of the next command, expected no republication", next)
	}
}
