// Package crash crashes a shard before every file system operation of a scenario.
//
// A scenario runs once. Before each operation on any disk, the recorder copies all three disks and the
// registry as a crash at that instant would leave them, together with what the client has been told.
// Each copy then starts as a shard of its own, and must serve the acknowledged rows, each once.
package crash

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/foundation/diraddress"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// crashKind says what becomes of the changes that were not synced.
type crashKind string

const (
	lost crashKind = "lost" // All are lost.
	torn crashKind = "torn" // A random half of the blocks and directory entries survives.
	kept crashKind = "kept" // All survive, as when only the process dies. A write can be half done.
)

// clientState is what the client knows.
type clientState struct {
	saved map[shardtest.Share]bool
	// uncertain is the shares of a request in progress, which are all present or all absent.
	uncertain map[shardtest.Share]bool
	batches   []int
}

// image is a shard after a crash.
type image struct {
	name     string
	kind     crashKind
	actor    int // The replica whose operation was next.
	disks    [topology.ReplicaCount]*vfs.MemFS
	registry map[string]string
	catalog  *manifest.Table
	client   clientState
}

// recorder runs a scenario and collects its images.
type recorder struct {
	*shardtest.Shard
	t    *testing.T
	etcd *clientv3.Client

	// mutex is held during each file system operation, so that an image is a consistent cut.
	mutex          sync.Mutex
	client         clientState
	images         []*image
	seen           map[xxh3.Uint128]bool
	operationCount int
}

func (r *recorder) changeClient(change func(*clientState)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.client.saved = maps.Clone(r.client.saved)
	change(&r.client)
}

func (r *recorder) insert(batches ...int) {
	for _, batch := range batches {
		r.changeClient(func(c *clientState) {
			c.uncertain, c.batches = shardtest.ListShares(batch), append(slices.Clip(c.batches), batch)
		})
		r.Insert(batch)
		r.changeClient(func(c *clientState) { maps.Copy(c.saved, c.uncertain); c.uncertain = nil })
	}
}

func (r *recorder) dropPartition(partition string) {
	r.changeClient(func(c *clientState) {
		c.uncertain = maps.Clone(c.saved)
		maps.DeleteFunc(c.uncertain, func(share shardtest.Share, _ bool) bool { return share.Partition != partition })
		maps.DeleteFunc(c.saved, func(share shardtest.Share, _ bool) bool { return share.Partition == partition })
	})
	r.ApplyOperation(manifest.DropPartition, partition)
	r.changeClient(func(c *clientState) { c.uncertain = nil })
}

// record runs steps, and takes images before each operation of the replicas with the given indexes, and at the end.
func (r *recorder) record(actors []int, steps func()) {
	for index, member := range r.Replicas {
		member.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if slices.Contains(actors, index) {
				r.operationCount++
				r.takeImages(index, operation.Name+" "+member.Disk.PathBase(operation.Path))
			}
			return perform()
		})
	}
	steps()
	r.Sync()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range actors {
		r.takeImages(index, "end")
	}
	actors = nil
}

func (r *recorder) takeImages(actor int, operation string) {
	response, err := r.etcd.Get(r.t.Context(), r.Prefix, clientv3.WithPrefix())
	if err != nil {
		r.t.Errorf("read the registry: %v", err)
		return
	}
	keys := map[string]string{}
	for _, stored := range response.Kvs {
		keys[strings.TrimPrefix(string(stored.Key), r.Prefix)] = string(stored.Value)
	}
	for _, kind := range []crashKind{lost, torn, kept} {
		taken := &image{kind: kind, actor: actor, registry: keys, catalog: r.Catalog.Load(), client: r.client}
		taken.name = fmt.Sprintf("%d %s %s %s", r.operationCount, r.Replicas[actor].Name, operation, kind)
		taken.disks[actor] = r.crashDisk(actor, kind)
		// Most operations change nothing that survives. An equal disk needs no second recovery.
		hasher := xxh3.New()
		_, err := fmt.Fprint(hasher, actor, r.client, keys["head"])
		if err == nil {
			err = hashDirectory(hasher, taken.disks[actor], "/")
		}
		if err != nil {
			r.t.Errorf("read the image: %v", err)
		}
		if r.seen[hasher.Sum128()] {
			continue
		}
		r.seen[hasher.Sum128()] = true
		for index := range taken.disks {
			if index != actor {
				taken.disks[index] = r.crashDisk(index, lost)
			}
		}
		r.images = append(r.images, taken)
	}
}

func (r *recorder) crashDisk(index int, kind crashKind) *vfs.MemFS {
	disk := r.Replicas[index].Disk.MemFS
	switch kind {
	case lost:
		return disk.CrashClone(vfs.CrashCloneCfg{})
	case torn:
		return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(r.operationCount), 0))})
	default:
		return copyDisk(r.t, disk)
	}
}

func copyDisk(t *testing.T, source *vfs.MemFS) *vfs.MemFS {
	copied := vfs.NewMem()
	if _, err := vfs.Clone(source, copied, shardtest.DataDirectory, shardtest.DataDirectory); err != nil {
		t.Errorf("copy a disk: %v", err)
	}
	return copied
}

func hashDirectory(hasher io.Writer, disk *vfs.MemFS, directory string) error {
	names, err := disk.List(directory)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := disk.PathJoin(directory, name)
		info, err := disk.Stat(path)
		if err != nil {
			return err
		}
		data, err := disk.UnsafeGetFileDataBuffer(path)
		if _, _ = fmt.Fprint(hasher, path, xxh3.Hash(data)); err == nil && info.IsDir() {
			err = hashDirectory(hasher, disk, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// renameCluster edits the identity on disk in place, so that many images can share one etcd. Cluster
// names have equal lengths. The next start records the image's own address.
func renameCluster(disk *vfs.MemFS, clusterName string) {
	_ = disk.Remove(disk.PathJoin(shardtest.DataDirectory, diraddress.FileName)) // A crash can precede its creation.
	if data, err := disk.UnsafeGetFileDataBuffer(shardtest.DataDirectory + "/identity.json"); err == nil {
		copy(data, bytes.Replace(data, []byte(getClusterName(0)), []byte(clusterName), 1))
	}
}

func getClusterName(number int) string { return fmt.Sprintf("crash-%06d", number) }
