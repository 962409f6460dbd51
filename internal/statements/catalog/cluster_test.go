//go:build pending_port

package catalog

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
)

const testTimeout = 60 * time.Second

// testCluster runs real catalogs over loopback. Each replicated group is one manifest in memory.
type testCluster struct {
	*peertest.Network
	t        testing.TB
	catalogs map[string]*Catalog
	disks    map[string]*vfs.MemFS

	mutex             sync.Mutex
	manifests         map[manifest.GroupID]*manifest.Manifest
	changed           chan struct{}
	unavailableGroups func(manifest.GroupID) bool
	lostAnswerCount   int                                        // ApplyChange takes effect but fails this many times.
	startedGroups     map[string]map[string]replica.StartOptions // By node and table.
}

func startTestCluster(t testing.TB, shardCount int) *testCluster {
	c := &testCluster{
		Network: peertest.Start(t, shardCount), t: t, catalogs: map[string]*Catalog{}, disks: map[string]*vfs.MemFS{},
		manifests: map[manifest.GroupID]*manifest.Manifest{}, changed: make(chan struct{}),
		startedGroups: map[string]map[string]replica.StartOptions{},
	}
	for _, node := range c.Topology.ListNodes() {
		c.startNode(node.Name)
	}
	t.Cleanup(func() {
		for _, catalog := range c.catalogs {
			catalog.Close()
		}
	})
	for _, catalog := range c.catalogs {
		waitUntil(t, "the catalog is confirmed", catalog.IsReady)
	}
	return c
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *testCluster) withLock(run func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run()
}

func (c *testCluster) startNode(name string) *Catalog {
	if c.disks[name] == nil {
		c.disks[name] = vfs.NewCrashableMem()
	}
	node, _ := c.Topology.FindNode(name)
	c.withLock(func() { c.startedGroups[name] = map[string]replica.StartOptions{} })
	catalog, err := Open(Config{
		Topology: c.Topology, NodeName: name, FS: c.disks[name], Directory: "/", PeerClient: c.Clients[name], PeerServer: c.Servers[name],
		Host: &testHost{c, name, node.Shard}, Shards: c, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		c.t.Fatal(err)
	}
	c.catalogs[name] = catalog
	return catalog
}

// crashNode stops a node and discards what it has not synced.
func (c *testCluster) crashNode(name string) {
	c.catalogs[name].Close()
	c.RestartNode(c.t, name)
	c.disks[name] = c.disks[name].CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) setUnavailable(isUnavailable func(manifest.GroupID) bool) {
	c.withLock(func() { c.unavailableGroups = isUnavailable })
}

func (c *testCluster) execute(ctx context.Context, nodeName, text string) error {
	statement, err := sql.Parse(text)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	return c.catalogs[nodeName].Execute(ctx, statement, "")
}

func (c *testCluster) mustExecute(nodeName, text string) {
	c.t.Helper()
	if err := c.execute(c.t.Context(), nodeName, text); err != nil {
		c.t.Fatalf("%s: %v", text, err)
	}
}

func (c *testCluster) getManifest(group manifest.GroupID) *manifest.Manifest {
	if c.manifests[group] == nil {
		c.manifests[group] = manifest.New()
	}
	return c.manifests[group]
}

func (c *testCluster) countChanges(group manifest.GroupID) (count uint64) {
	c.withLock(func() { count = c.getManifest(group).Index() })
	return count
}

func (c *testCluster) checkAvailable(group manifest.GroupID) error {
	if c.unavailableGroups != nil && c.unavailableGroups(group) {
		return errcode.New(errcode.TableIsReadOnly, "group %s has no leader", group)
	}
	return nil
}

func (c *testCluster) ApplyChange(_ context.Context, group manifest.GroupID, change manifest.Change) (bool, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m := c.getManifest(group)
	if err := c.checkAvailable(group); err != nil || m.Version != change.PreviousVersion {
		return false, err
	}
	entry := &manifest.Entry{Change: &change}
	entry.AssignPosition(m.Head, 1)
	m.Apply(entry)
	close(c.changed)
	c.changed = make(chan struct{})
	if c.lostAnswerCount > 0 {
		c.lostAnswerCount--
		return false, errors.New("the connection was reset")
	}
	return true, nil
}

func (c *testCluster) ReadRecords(_ context.Context, group manifest.GroupID, knownVersion uint64) (shard.Records, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records := shard.Records{Version: c.getManifest(group).Version}
	if records.Version != knownVersion {
		records.Values = c.getManifest(group).Records
	}
	return records, c.checkAvailable(group)
}

// testHost records the groups that a catalog starts.
type testHost struct {
	cluster  *testCluster
	nodeName string
	shard    int
}

func (h *testHost) StartGroup(tableUUID string, options replica.StartOptions) error {
	h.cluster.withLock(func() { h.cluster.startedGroups[h.nodeName][tableUUID] = options })
	return nil
}

func (h *testHost) RemoveGroup(tableUUID string) error {
	h.cluster.withLock(func() { delete(h.cluster.startedGroups[h.nodeName], tableUUID) })
	return nil
}

func (h *testHost) ListGroups() (uuids []string) {
	h.cluster.withLock(func() { uuids = slices.Collect(maps.Keys(h.cluster.startedGroups[h.nodeName])) })
	return uuids
}

func (h *testHost) GetRecords(tableUUID string) (records shard.Records, changed <-chan struct{}, err error) {
	h.cluster.withLock(func() {
		m := h.cluster.getManifest(manifest.GroupID{Table: tableUUID, Shard: h.shard})
		records, changed = shard.Records{Version: m.Version, Values: m.Records}, h.cluster.changed
	})
	return records, changed, nil
}
