package crash

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

var isExhaustive = flag.Bool("exhaustive", false, "recover each image under every loss, instead of under the losses in turn")

// loss is what fails in addition to the crash.
type loss struct {
	disk, registry bool
	stamp          bool // The keys of the registry are copied back, so it is current but not untouched.
}

// A lost disk is that of the other holder, which leaves the crashed replica with the only copy.
var losses = []loss{{disk: true, registry: true}, {}, {disk: true}, {disk: true, registry: true}, {registry: true}}

// scenario starts with three replicas in sync. It names them by role: roles[0] leads. With one replica
// stopped, the others hold the only two copies of each insert.
type scenario struct {
	limits replication.Limits
	// hasEmptyDisk says that a further lost disk can leave one journal, which needs an operator unless the registry is untouched.
	hasEmptyDisk bool
	// minPackedParts, if not 0, is that of replica.Config.
	minPackedParts int
	run            func(r *recorder, roles []int)
}

// smallLimits makes every few entries a checkpoint of several transactions, and trims the whole log.
var smallLimits = replication.Limits{MinCheckpointBytes: 1, RetainedLogBytes: 1, MaxBatchBytes: 512, MaxPartsInPartition: 5000}

func TestCrashDuringInsert(t *testing.T) {
	runScenario(t, scenario{run: func(r *recorder, roles []int) {
		r.Stop(roles[2])
		r.insert(0)
		r.record(roles[:2], func() { r.insert(1, 2) })
	}})
}

func TestCrashDuringFetch(t *testing.T) {
	runScenario(t, scenario{run: func(r *recorder, roles []int) {
		r.insert(0)
		r.Sync()
		r.Stop(roles[2])
		r.insert(1, 2)
		r.OptimizeWithout(roles[2])
		r.record(roles[2:], func() { r.Start(roles[2]) })
		if r.Replicas[roles[2]].GetStatus().FetchedBytes == 0 {
			r.t.Fatal("the scenario fetched nothing")
		}
	}})
}

func TestCrashDuringMerge(t *testing.T) {
	runScenario(t, scenario{run: func(r *recorder, roles []int) {
		r.Stop(roles[2])
		r.insert(0, 1)
		r.record(roles[:2], func() {
			r.Optimize()
			r.waitForFileCount(roles[:2], 2)
		})
	}})
}

func TestCrashDuringDrop(t *testing.T) {
	runScenario(t, scenario{run: func(r *recorder, roles []int) {
		r.insert(0)
		r.Sync()
		r.Stop(roles[2]) // It keeps rows of the dropped partition.
		r.insert(1)
		r.record(roles[:2], func() {
			r.dropPartition("0")
			r.waitForFileCount(roles[:2], 2)
		})
	}})
}

func TestCrashDuringCheckpoint(t *testing.T) {
	runScenario(t, scenario{limits: smallLimits, run: func(r *recorder, roles []int) {
		r.Stop(roles[2]) // It falls behind the trimmed log.
		r.insert(0)
		r.record(roles[1:2], func() {
			r.insert(1, 2)
			// A merge is logged but cannot run. The next checkpoint has its result, and the disk only its sources.
			disk := r.Replicas[roles[1]].Disk
			disk.SetFreeBytes(1)
			if err := r.Client.Optimize(r.t.Context(), shardtest.Group, ""); !errcode.Is(err, errcode.Unfinished) {
				r.t.Fatalf("optimize on a full disk: error %v, expected code Unfinished", err)
			}
			r.SetComment(strings.Repeat("x", 2000))
			r.Sync()
			disk.SetFreeBytes(shardtest.CapacityBytes)
		})
		r.requireCheckpointChange()
	}})
}

func TestCrashDuringRestore(t *testing.T) {
	runScenario(t, scenario{limits: smallLimits, run: func(r *recorder, roles []int) {
		r.Stop(roles[2])
		r.insert(0, 1)
		r.dropPartition("1")
		r.record(roles[:2], func() {
			r.WipeRegistry()
			r.Restore(shard.RestoreOptions{})
		})
	}})
}

func TestCrashDuringRecoveryOfEmptyDisk(t *testing.T) {
	runScenario(t, scenario{hasEmptyDisk: true, limits: smallLimits, run: func(r *recorder, roles []int) {
		r.insert(0, 1, 2)
		r.Optimize()
		r.Sync()
		r.Stop(roles[2])
		r.mutex.Lock()
		r.Replicas[roles[2]].Disk = shardtest.NewDisk()
		r.mutex.Unlock()
		r.record(roles[2:], func() { r.Start(roles[2]) })
	}})
}

// The replica that returns holds the only copy of rows that the adopted history lacks.
func TestCrashDuringSalvage(t *testing.T) { runScenario(t, scenario{run: runSalvage}) }

func runSalvage(r *recorder, roles []int) {
	r.Stop(roles[2])
	r.insert(0, 1)
	r.Sync()
	r.Stop(roles[:2]...)
	r.Replicas[roles[1]].Disk = shardtest.NewDisk()
	r.WipeRegistry()
	r.Start(roles[1:]...)
	r.Restore(shard.RestoreOptions{AssumeLost: []string{r.Replicas[roles[0]].Name}})
	r.insert(2)
	r.record(roles[:1], func() { r.Start(roles[0]) })
}

func (r *recorder) waitForFileCount(indexes []int, expectedCount int) {
	for _, index := range indexes {
		r.WaitUntil("the replaced files are deleted", func(context.Context) error {
			names, err := r.Replicas[index].Disk.List(shardtest.DataDirectory + "/tables/" + shardtest.Table.UUID + "/parts")
			if err == nil && len(names) != expectedCount {
				err = fmt.Errorf("files %q, expected %d", names, expectedCount)
			}
			return err
		})
	}
}

func (r *recorder) requireCheckpointChange() {
	var first, last registry.Head
	require.NoError(r.t, manifest.DecodeValue([]byte(r.images[0].registry[registry.HeadKey]), &first))
	require.NoError(r.t, manifest.DecodeValue([]byte(r.images[len(r.images)-1].registry[registry.HeadKey]), &last))
	if first.Checkpoint == last.Checkpoint {
		r.t.Fatal("the scenario wrote no checkpoint")
	}
}

func runScenario(t *testing.T, selected scenario) {
	etcd := shardtest.StartEtcd(t)
	r := &recorder{Shard: shardtest.New(t, etcd, getClusterName(0)), t: t, etcd: etcd, seen: map[xxh3.Uint128]bool{}}
	r.client.saved = map[shardtest.Share]bool{}
	r.Configure = func(_ int, config *replica.Config) {
		config.Limits, config.MinPackedParts = selected.limits, selected.minPackedParts
	}
	r.Create()
	leader := r.FindLeader()
	roles := []int{leader, (leader + 1) % 3, (leader + 2) % 3}
	selected.run(r, roles)
	r.Verify(r.client.saved)
	r.Stop(roles...)

	// A recovery mostly waits for election timeouts, so many run at once.
	slots := make(chan struct{}, min(12*runtime.GOMAXPROCS(0), 48))
	var recoveries sync.WaitGroup
	recoveryCount := 0
	for index, crashed := range r.images {
		selectedLosses := losses[index%len(losses):][:1]
		if *isExhaustive {
			selectedLosses = losses[1:]
		} else if crashed.kind == lost {
			selectedLosses = losses[:1] // A missing sync shows only when there is no other copy.
		}
		for _, selectedLoss := range addStampLosses(selectedLosses) {
			if slots <- struct{}{}; t.Failed() {
				<-slots
				break
			}
			recoveryCount++
			clusterName := getClusterName(recoveryCount)
			recoveries.Go(func() {
				defer func() { <-slots }()
				t.Run(fmt.Sprintf("%s %+v", crashed.name, selectedLoss), func(t *testing.T) {
					recovered, otherHolder, isRegistryDamaged := r.startImage(t, crashed, selectedLoss, roles, clusterName)
					var assumedLost []string
					if selectedLoss.disk && isRegistryDamaged {
						assumedLost = []string{otherHolder.Name}
					} else if actor := recovered.Replicas[crashed.actor]; selected.hasEmptyDisk && isRegistryDamaged && actor.GetStatus().IsRecovering() {
						assumedLost = []string{actor.Name}
					}
					if assumedLost != nil {
						recovered.Restore(shard.RestoreOptions{AssumeLost: assumedLost})
					}
					checkRecovery(t, recovered, crashed.client, assumedLost != nil)
				})
			})
		}
	}
	recoveries.Wait()
	t.Logf("%d operations, %d distinct images, %d recoveries", r.operationCount, len(r.images), recoveryCount)
}

// addStampLosses returns selected and, for each of them that keeps the registry, the same loss with a lost stamp.
func addStampLosses(selected []loss) []loss {
	extended := slices.Clone(selected)
	for _, original := range selected {
		if !original.registry {
			extended = append(extended, loss{disk: original.disk, stamp: true})
		}
	}
	return extended
}

// stampHead makes the copied registry of a cluster untouched, as if its leader had written the head there.
// It returns false if the registry is incomplete.
func (r *recorder) stampHead(t *testing.T, clusterName string) bool {
	store, err := etcdstore.New(r.etcd, clusterName, 1, nil)
	require.NoError(t, err)
	defer store.Close()
	// The store makes one attempt with a short timeout, which its callers repeat.
	readImage := func() (image *registry.Image) {
		r.WaitUntil("the registry is read", func(ctx context.Context) (err error) {
			image, err = store.ReadImage(ctx, shardtest.Group)
			return err
		})
		return image
	}
	copied := readImage()
	if copied.Problem != nil { // The crash has interrupted a restore.
		return false
	}
	head := copied.Head
	r.WaitUntil("the stamp is read", func(ctx context.Context) error {
		stored, err := store.ReadHeads(ctx, []manifest.GroupID{shardtest.Group})
		if err == nil {
			head.Stamp = stored[0].Stamp
		}
		return err
	})
	head.Stamp.Version++
	_, err = r.etcd.Put(t.Context(), etcdstore.GetGroupPrefix(clusterName, shardtest.Group)+registry.HeadKey, string(registry.PutHead(head).Value))
	require.NoError(t, err)
	if !readImage().IsUntouched {
		t.Fatal("the stamped registry is not untouched")
	}
	return true
}

func (r *recorder) startImage(t *testing.T, crashed *image, selected loss, roles []int, clusterName string) (
	recovered *shardtest.Shard, _ *shardtest.Replica, isRegistryDamaged bool,
) {
	recovered = shardtest.New(t, r.etcd, clusterName)
	recovered.Configure = r.Configure
	recovered.Catalog.Store(crashed.catalog)
	otherHolder := roles[slices.IndexFunc(roles, func(index int) bool { return index != crashed.actor })]
	for index, disk := range crashed.disks {
		if index != otherHolder || !selected.disk {
			copied := copyDisk(t, disk)
			renameCluster(copied, clusterName)
			recovered.Replicas[index].Disk = shardtest.WrapDisk(copied)
		}
	}
	if !selected.registry {
		for key, value := range crashed.registry {
			_, err := r.etcd.Put(t.Context(), recovered.Prefix+key, value)
			require.NoError(t, err)
		}
	}
	isRegistryDamaged = selected.registry || selected.stamp || !r.stampHead(t, clusterName)
	recovered.Start(roles...)
	return recovered, recovered.Replicas[otherHolder], isRegistryDamaged
}

func checkRecovery(t *testing.T, recovered *shardtest.Shard, client clientState, isForced bool) {
	recovered.Sync()
	actual := recovered.ReadShares(recovered.Replicas[0])
	withUncertain := maps.Clone(client.saved)
	maps.Copy(withUncertain, client.uncertain)
	if !maps.Equal(actual, client.saved) && !maps.Equal(actual, withUncertain) {
		t.Fatalf("the shard has %v, expected %v, and all or none of %v", actual, client.saved, client.uncertain)
	}
	recovered.Verify(actual)
	for _, member := range recovered.Replicas {
		// After an assumed loss, no entry proves that an interrupted insert was not saved, so its files are kept.
		isUnexpected := func(file replica.DetachedPart) bool { return !isForced || file.Reason != "salvage-unlogged" }
		if detached := member.Host.ListDetachedParts(shardtest.Table.UUID); slices.ContainsFunc(detached, isUnexpected) {
			t.Errorf("%s has detached %+v", member.Name, detached)
		}
		names, err := member.Disk.List(shardtest.DataDirectory)
		require.NoError(t, err)
		if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "corrupt") }) {
			t.Errorf("%s took its journal for corrupt: %q", member.Name, names)
		}
	}
	// A retry of every batch adds exactly the shares that are absent.
	recovered.Insert(client.batches...)
	if final, expected := recovered.ReadShares(recovered.Replicas[recovered.FindLeader()]), shardtest.ListShares(client.batches...); !maps.Equal(final, expected) {
		t.Fatalf("after the retries the shard has %v, expected %v", final, expected)
	}
}
