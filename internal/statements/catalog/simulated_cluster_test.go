package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

var (
	errCrashed     = errors.New("the process has crashed")
	errUnreachable = errcode.New(errcode.NetworkError, "the node is unreachable")
)

// simulatedCluster runs real catalogs on the virtual clock of a synctest bubble.
//
// The Go scheduler has no influence on a schedule. Whatever crosses a node's boundary first sleeps for a latency with
// nanosecond resolution, so that its effect has an instant to itself, and the latency is a hash of the seed, the time
// and the call, not the next value of a shared generator.
//
// A group is here only the highest version that its replicas were given. test/simulation covers the real one.
type simulatedCluster struct {
	seed      uint64
	startedAt time.Time
	ctx       context.Context // Ends with the schedule.
	tasks     sync.WaitGroup

	mutex          sync.Mutex // Guards everything below, and the fields of the nodes.
	nodes          []*simulatedNode
	topology       *topology.Topology // The cluster file of the processes that start from now on.
	groupVersions  map[manifest.GroupID]uint64
	etcd, snapshot simulatedEtcd
	// The share of messages that are lost, and of those that are slow.
	lossRate, slowRate float64
	// extraLatency is added to the limit of every latency, as on nodes that lack CPU time.
	extraLatency time.Duration
	// etcdLatency is added to each of the three successive calls with which a node accesses etcd.
	etcdLatency time.Duration
	// delayRequest, if set, returns a further latency for a request to another node.
	delayRequest  func(source, target *simulatedNode, request any) time.Duration
	afterProposal func(author *simulatedNode) // Runs once, when the witness is next replaced.
	oracle
}

// simulatedDisk is what a node keeps.
type simulatedDisk struct {
	fs     *vfs.MemFS
	tables map[string]bool // The UUIDs of its replicas.
}

func newSimulatedDisk() simulatedDisk { return simulatedDisk{vfs.NewCrashableMem(), map[string]bool{}} }

// clone returns what a power loss leaves of the disk.
func (d simulatedDisk) clone() simulatedDisk {
	return simulatedDisk{d.fs.CrashClone(vfs.CrashCloneCfg{}), maps.Clone(d.tables)}
}

// diskState says what a disk can have lost since a process on it was last verified.
type diskState int

const (
	emptyDisk diskState = iota
	oldDisk
	intactDisk
)

// simulatedNode is a machine and its disk.
type simulatedNode struct {
	topology.Node
	disk      simulatedDisk
	diskState diskState
	backup    simulatedDisk
	// removedReplicas holds the UUIDs of the tables whose replicas the node has removed.
	removedReplicas map[string]bool
	process         *simulatedProcess // Nil while the node is down.
	// Until cutUntil, the node reaches only those on its side.
	cutUntil         time.Time
	side             int
	reachesEtcdUntil time.Time // Although it is cut off.
	lacksEtcdUntil   time.Time // Although it is not.
	fullUntil        time.Time // Of the disk.
}

// simulatedProcess is one run of a node. It implements Host, Groups and Registry.
type simulatedProcess struct {
	*simulatedCluster
	node         *simulatedNode
	catalog      *Catalog // Nil while it loads.
	startTime    time.Time
	running      map[string]replica.StartOptions
	failedAt     map[string]time.Time
	uuidCount    atomic.Uint64
	observedCopy *localCopy // The last one that the oracle has checked.
	// crashCountdown, if positive, is the number of the file or group operation before which the process crashes.
	crashCountdown int
	ctx            context.Context // Ends with the crash.
	cancel         context.CancelFunc
}

func (c *simulatedCluster) lock() (unlock func()) {
	c.mutex.Lock()
	return c.mutex.Unlock
}

// createRandom returns a generator that depends only on the seed, the time and labels.
func (c *simulatedCluster) createRandom(labels ...any) *rand.Rand {
	return rand.New(rand.NewPCG(c.seed, xxh3.HashStringSeed(fmt.Sprint(labels...), uint64(time.Since(c.startedAt)))))
}

func (c *simulatedCluster) getLatency(random *rand.Rand) time.Duration {
	limit := 5 * time.Millisecond
	if random.Float64() < c.slowRate {
		limit = pick(random, 300*time.Millisecond, 2*time.Second, maximumLatency)
	}
	return time.Microsecond + generateDuration(random, limit+c.extraLatency)
}

func (c *simulatedCluster) listReplicas(shardNumber int) []*simulatedNode {
	return c.nodes[(shardNumber-1)*topology.ReplicaCount:][:topology.ReplicaCount]
}

func (c *simulatedCluster) findNode(name string) *simulatedNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *simulatedNode) bool { return n.Name == name })]
}

// startNode starts a process unless the node has one. The caller does not hold the mutex.
func (c *simulatedCluster) startNode(n *simulatedNode) {
	unlock := c.lock()
	if n.process != nil || c.ctx.Err() != nil || n.Shard > c.topology.GetShardCount() {
		unlock()
		return
	}
	p := &simulatedProcess{
		simulatedCluster: c, node: n, running: map[string]replica.StartOptions{}, startTime: time.Now(), failedAt: map[string]time.Time{},
	}
	p.ctx, p.cancel = context.WithCancel(c.ctx)
	n.process = p
	c.log("%s starts", n.Name)
	for uuid := range n.disk.tables {
		p.running[uuid] = replica.StartOptions{}
	}
	config := Config{
		Topology: c.topology, NodeName: n.Name, FS: errorfs.Wrap(n.disk.fs, errorfs.InjectorFunc(p.injectFileFault)), Directory: "/",
		Host: p, Shards: p, Registry: p, Logger: slog.New(slog.DiscardHandler),
	}
	unlock()
	catalog, err := load(config, p.newEnvironment())
	defer c.lock()()
	if err != nil {
		c.fail("%s does not start: %v", n.Name, err)
		return
	}
	p.catalog = catalog
	context.AfterFunc(p.ctx, catalog.cancel)
	for index, task := range catalog.listBackgroundTasks() {
		c.runAfter(1+generateDuration(c.createRandom(n.Name, index), time.Millisecond), task)
	}
}

// crashNode ends the process with a power loss. The node starts again after downtime.
func (c *simulatedCluster) crashNode(n *simulatedNode, downtime time.Duration) {
	if n.process == nil {
		return
	}
	c.log("%s crashes for %s", n.Name, downtime)
	n.process.observeCopy()
	n.process.cancel()
	n.process, n.disk = nil, n.disk.clone()
	downtime += generateDuration(c.createRandom(n.Name), time.Millisecond)
	c.runAfter(downtime, func() { c.startNode(n) })
}

func (c *simulatedCluster) runAfter(delay time.Duration, run func()) {
	c.tasks.Go(func() {
		if wait.Sleep(c.ctx, delay) {
			run()
		}
	})
}

// checkAlive fails once the process has crashed, which this operation can cause.
func (p *simulatedProcess) checkAlive() error {
	if p.crashCountdown--; p.crashCountdown == 0 && p.node.process == p {
		p.recordCoverage("crash during an installation")
		p.crashNode(p.node, generateFaultDuration(p.createRandom(p.node.Name)))
	}
	if p.node.process != p {
		return errCrashed
	}
	return nil
}

func (p *simulatedProcess) injectFileFault(operation errorfs.Op) error {
	defer p.lock()()
	if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && time.Now().Before(p.node.fullUntil) {
		p.recordCoverage("full disk")
		return errors.New("no space left on device")
	}
	return p.checkAlive()
}

func (p *simulatedProcess) StartGroup(uuid string, options replica.StartOptions) error {
	defer p.lock()()
	if err := p.checkAlive(); err != nil {
		return err
	}
	p.checkStartOptions(uuid, options)
	p.running[uuid], p.node.disk.tables[uuid] = options, true
	return nil
}

func (p *simulatedProcess) RemoveGroup(uuid string) error {
	defer p.lock()()
	if err := p.checkAlive(); err != nil {
		return err
	}
	p.removedTables[uuid], p.node.removedReplicas[uuid] = true, true
	delete(p.running, uuid)
	delete(p.node.disk.tables, uuid)
	delete(p.etcd.tables, uuid)
	return nil
}

func (p *simulatedProcess) ListGroups() []string {
	defer p.lock()()
	return slices.Sorted(maps.Keys(p.running))
}

func (p *simulatedProcess) HasTableFiles() (bool, error) {
	defer p.lock()()
	return len(p.node.disk.tables) > 0, nil
}

func (*simulatedProcess) SetCatalog(replica.ConfirmTable)                {}
func (*simulatedProcess) RaiseFormatVersion(clusterformat.Version) error { return nil }

func (*simulatedProcess) RemoveLegacyCatalogGroup() error { return nil }
func (*simulatedProcess) SaveRestore(shard.RestoreReport) {}

// ReadVersion needs two replicas that run the group. For its first start they must know it to be new, or else be three.
func (p *simulatedProcess) ReadVersion(ctx context.Context, id manifest.GroupID) (uint64, error) {
	return callRemote(ctx, p, fmt.Sprint(id), 0, func() (uint64, error) {
		defer p.lock()()
		version, runningCount, newCount := p.groupVersions[id], 0, 0
		for _, n := range p.listReplicas(id.Shard) {
			if !p.canReach(n) || n.process.running[id.Table].Table == nil {
				continue
			}
			options := n.process.running[id.Table]
			version, runningCount = max(version, options.Table.Version), runningCount+1
			if options.IsNew {
				newCount++
			}
		}
		if runningCount < 2 || p.groupVersions[id] == 0 && newCount < 2 && runningCount < topology.ReplicaCount {
			return 0, errcode.New(errcode.TableIsReadOnly, "%s has no leader", id)
		}
		p.groupVersions[id], p.etcd.tables[id.Table] = version, true
		return version, nil
	})
}

// ReadDetachedRows returns no ranges, because the simulated groups have no rows.
func (p *simulatedProcess) ReadDefinition(context.Context, manifest.GroupID) ([]byte, uint64, error) {
	return nil, 0, errors.New("the simulated groups log no definitions")
}

func (p *simulatedProcess) ReadDetachedRows(ctx context.Context, group manifest.GroupID) (*manifest.DetachedRows, error) {
	version, err := p.ReadVersion(ctx, group)
	return &manifest.DetachedRows{Version: version}, err
}
