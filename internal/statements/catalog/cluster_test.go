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
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
)

const testTimeout = 60 * time.Second

// testCluster runs real catalogs over loopback. Each replicated group is one manifest, and etcd is in memory.
type testCluster struct {
	*peertest.Network
	t        testing.TB
	catalogs map[string]*Catalog
	disks    map[string]*vfs.MemFS
	isManual bool // Config.ManualRestore of the nodes that start from now on.
	// diskErrors, if not nil, applies to the nodes that start from now on.
	diskErrors errorfs.Injector

	mutex            sync.Mutex
	manifests        map[manifest.GroupID]*manifest.Manifest
	etcd             simulatedEtcd
	unavailableShard int
	lostAnswerCount  int                                        // ReplaceWitness takes effect but fails this many times.
	startedGroups    map[string]map[string]replica.StartOptions // By node and table.
}

func startTestCluster(t testing.TB, shardCount int) *testCluster {
	c := &testCluster{
		Network: peertest.Start(t, shardCount), t: t, catalogs: map[string]*Catalog{}, disks: map[string]*vfs.MemFS{},
		manifests:     map[manifest.GroupID]*manifest.Manifest{},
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

func (c *testCluster) openCatalog(name string) (*Catalog, error) {
	if c.disks[name] == nil {
		c.disks[name] = vfs.NewCrashableMem()
	}
	c.withLock(func() { c.startedGroups[name] = map[string]replica.StartOptions{} })
	var disk vfs.FS = c.disks[name]
	if c.diskErrors != nil {
		disk = errorfs.Wrap(disk, c.diskErrors)
	}
	return Open(Config{
		Topology: c.Topology, NodeName: name, FS: disk, Directory: "/", PeerClient: c.Clients[name], PeerServer: c.Servers[name],
		Host: &testHost{c, name}, Shards: c, Registry: c, Logger: slog.New(slog.DiscardHandler), ManualRestore: c.isManual,
	})
}

func (c *testCluster) startNode(name string) *Catalog {
	catalog, err := c.openCatalog(name)
	require.NoError(c.t, err)
	c.catalogs[name] = catalog
	return catalog
}

// crashNode stops a node and discards what it has not synced.
func (c *testCluster) crashNode(name string) {
	c.catalogs[name].Close()
	c.RestartNode(c.t, name)
	c.disks[name] = c.disks[name].CrashClone(vfs.CrashCloneCfg{})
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

func (c *testCluster) ReadDetachedRows(_ context.Context, group manifest.GroupID) (*manifest.DetachedRows, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getManifest(group).GetDetachedRows(), nil
}

func (c *testCluster) ReadDefinition(_ context.Context, group manifest.GroupID) ([]byte, uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getManifest(group).Definition, c.getManifest(group).GenerationID, nil
}

// ReadVersion lets the group log the table of its first replica, as a leader does.
func (c *testCluster) ReadVersion(_ context.Context, group manifest.GroupID) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, table := c.getManifest(group), c.startedGroups[c.Topology.GetReplicas(group.Shard)[0].Name][group.Table].Table
	if table == nil || group.Shard == c.unavailableShard {
		return 0, errcode.New(errcode.TableIsReadOnly, "group %s has no leader", group)
	}
	if change := m.PlanChange(table, true); change != nil {
		entry := &manifest.Entry{Change: change}
		entry.AssignPosition(m.Head, 1)
		m.Apply(entry)
	}
	return m.Version, nil
}

func (c *testCluster) ReadWitness(context.Context, string) (witness registry.StampedValue, _ error) {
	c.withLock(func() { witness = c.etcd.witness })
	return witness, nil
}

func (c *testCluster) ReplaceWitness(_ context.Context, _ string, previous registry.StampedValue, value []byte) (bool, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(value) > 3<<19 {
		return false, errors.New("etcdserver: request is too large")
	}
	isReplaced := c.etcd.replaceWitness(previous, value, 1)
	if c.lostAnswerCount > 0 {
		c.lostAnswerCount--
		return false, errors.New("the connection was reset")
	}
	return isReplaced, nil
}

func (*testCluster) GetRecentLatency() time.Duration              { return 0 }
func (*testCluster) ListTables(context.Context) ([]string, error) { return nil, nil }
func (*testCluster) DeleteTable(context.Context, string) error    { return nil }

// testHost records the groups that a catalog starts.
type testHost struct {
	cluster  *testCluster
	nodeName string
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

func (*testHost) SetCatalog(replica.ConfirmTable)                {}
func (*testHost) HasTableFiles() (bool, error)                   { return false, nil }
func (*testHost) RaiseFormatVersion(clusterformat.Version) error { return nil }

func (*testHost) RemoveLegacyCatalogGroup() error { return nil }
func (*testHost) SaveRestore(shard.RestoreReport) {}
