//go:build pending_port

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
// A replicated group is a linearizable log here, which is what test/simulation establishes for the real one.
type simulatedCluster struct {
	seed      uint64
	topology  *topology.Topology
	startedAt time.Time
	ctx       context.Context // Ends with the schedule.
	tasks     sync.WaitGroup

	mutex  sync.Mutex // Guards everything below, and the fields of the nodes.
	nodes  []*simulatedNode
	groups map[manifest.GroupID]*simulatedGroup
	// The share of messages that are lost, and of those that are slow.
	lossRate, slowRate float64
	afterChange        func(author *simulatedNode) // Runs once, when a group next logs a change.
	oracle
}

// simulatedNode is a machine and its disk.
type simulatedNode struct {
	topology.Node
	fs        *vfs.MemFS
	journals  map[string]shard.Records // What its replica of each group has applied, by table UUID.
	process   *simulatedProcess        // Nil while the node is down.
	cutUntil  time.Time
	fullUntil time.Time // Of the disk.
}

// simulatedProcess is one run of a node. It implements environment, Host and Groups.
type simulatedProcess struct {
	*simulatedCluster
	node      *simulatedNode
	catalog   *Catalog // Nil while it loads.
	running   map[string]replica.StartOptions
	changed   chan struct{} // Closed when the replica of the catalog group changes.
	failedAt  map[string]time.Time
	uuidCount atomic.Uint64
	// hasReplayedCatalog is false at the instant of the start, at which all goroutines of the catalog begin to run.
	hasReplayedCatalog bool
	// crashCountdown, if positive, is the number of the file or group operation before which the process crashes.
	crashCountdown int
	ctx            context.Context // Ends with the crash.
	cancel         context.CancelFunc
}

type simulatedGroup struct {
	log       []manifest.Change
	state     *manifest.Manifest
	isStarted bool
	downUntil time.Time
}

func (g *simulatedGroup) apply(change manifest.Change) {
	entry := &manifest.Entry{Change: &change}
	entry.AssignPosition(g.state.Head, 1)
	g.state.Apply(entry)
	g.log = append(g.log, change)
}

func (g *simulatedGroup) getRecords() shard.Records {
	return shard.Records{Version: g.state.Version, Values: g.state.Records}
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
	return time.Microsecond + generateDuration(random, limit)
}

func (c *simulatedCluster) getGroup(id manifest.GroupID) *simulatedGroup {
	if c.groups[id] == nil {
		c.groups[id] = &simulatedGroup{state: manifest.New()}
	}
	return c.groups[id]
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
	if n.process != nil || c.ctx.Err() != nil {
		unlock()
		return
	}
	p := &simulatedProcess{
		simulatedCluster: c, node: n, running: map[string]replica.StartOptions{}, changed: make(chan struct{}), failedAt: map[string]time.Time{},
	}
	p.ctx, p.cancel = context.WithCancel(c.ctx)
	n.process = p
	c.log("%s starts", n.Name)
	for uuid := range n.journals {
		p.running[uuid] = replica.StartOptions{}
		c.replicate(n, uuid)
	}
	fs := errorfs.Wrap(n.fs, errorfs.InjectorFunc(p.injectFileFault))
	unlock()
	catalog, err := load(Config{Topology: c.topology, NodeName: n.Name, FS: fs, Directory: "/", Host: p, Shards: p, Logger: slog.New(slog.DiscardHandler)}, p)
	defer c.lock()()
	if err != nil {
		c.fail("%s does not start: %v", n.Name, err)
		return
	}
	p.catalog = catalog
	catalog.startFollowing()
	c.tasks.Go(func() {
		<-p.ctx.Done()
		catalog.Close()
	})
}

// crashNode ends the process with a power loss. The node starts again after downtime.
func (c *simulatedCluster) crashNode(n *simulatedNode, downtime time.Duration) {
	if n.process == nil {
		return
	}
	c.log("%s crashes for %s", n.Name, downtime)
	n.process.cancel()
	n.process, n.fs = nil, n.fs.CrashClone(vfs.CrashCloneCfg{})
	c.checkPersistedCopy(n)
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
		p.note("crash during an installation")
		p.crashNode(p.node, generateFaultDuration(p.createRandom(p.node.Name)))
	}
	if p.node.process != p {
		return errCrashed
	}
	return nil
}

func (p *simulatedProcess) injectFileFault(operation errorfs.Op) error {
	defer p.lock()()
	if operation.Kind == errorfs.OpFileWrite && time.Now().Before(p.node.fullUntil) {
		p.note("full disk")
		return errors.New("no space left on device")
	}
	return p.checkAlive()
}

// replicate brings the replica of n up to date, after a delay.
func (c *simulatedCluster) replicate(n *simulatedNode, uuid string) {
	p := n.process
	c.runAfter(c.getLatency(c.createRandom(n.Name, uuid)), func() {
		defer c.lock()()
		if _, hasJournal := n.journals[uuid]; !hasJournal || p == nil || n.process != p {
			return
		}
		if time.Now().Before(n.cutUntil) {
			c.runAfter(time.Until(n.cutUntil)+c.getLatency(c.createRandom(n.Name, uuid)), func() {
				defer c.lock()()
				c.replicate(n, uuid)
			})
		} else {
			n.journals[uuid] = c.getGroup(manifest.GroupID{Table: uuid, Shard: n.Shard}).getRecords()
		}
		if uuid == manifest.CatalogUUID {
			close(p.changed)
			p.changed, p.hasReplayedCatalog = make(chan struct{}), true
		}
	})
}

func (p *simulatedProcess) StartGroup(uuid string, options replica.StartOptions) error {
	defer p.lock()()
	if err := p.checkAlive(); err != nil {
		return err
	}
	if _, hasJournal := p.node.journals[uuid]; !hasJournal {
		p.observeNewReplica(p.node, uuid, options)
		p.node.journals[uuid] = shard.Records{}
		p.replicate(p.node, uuid)
	}
	p.running[uuid] = options
	return nil
}

func (p *simulatedProcess) RemoveGroup(uuid string) error {
	defer p.lock()()
	if err := p.checkAlive(); err != nil {
		return err
	}
	p.observeRemoval(p.node, uuid)
	delete(p.running, uuid)
	delete(p.node.journals, uuid)
	return nil
}

func (p *simulatedProcess) ListGroups() []string {
	defer p.lock()()
	return slices.Sorted(maps.Keys(p.running))
}

func (p *simulatedProcess) GetRecords(uuid string) (shard.Records, <-chan struct{}, error) {
	defer p.lock()()
	if _, isRunning := p.running[uuid]; !isRunning || p.node.process != p {
		return shard.Records{}, nil, errCrashed
	}
	if uuid == manifest.CatalogUUID && !p.hasReplayedCatalog {
		return shard.Records{}, p.changed, nil
	}
	return p.node.journals[uuid], p.changed, nil
}

func (p *simulatedProcess) generateJitter(limit time.Duration) time.Duration {
	return generateDuration(p.createRandom(p.node.Name), limit)
}

// generateUUID can count its calls, because a process plans one entry at a time.
func (p *simulatedProcess) generateUUID() string {
	return fmt.Sprintf("%08x-0000-4000-8000-000000000000", p.createRandom(p.node.Name, p.uuidCount.Add(1)).Uint32())
}

func (p *simulatedProcess) IsSuspected(nodeName string) bool {
	defer p.lock()()
	return time.Since(p.failedAt[nodeName]) < 3*time.Second
}

// callRemote runs handle after a latency, even if the caller has timed out or crashed by then. The request or the reply
// can be lost, which the caller learns from an error or from the end of ctx.
func callRemote[T any](ctx context.Context, p *simulatedProcess, description string, handle func() (T, error)) (T, error) {
	type reply struct {
		value T
		err   error
	}
	replies := make(chan reply, 1)
	unlock := p.lock()
	deadline, _ := ctx.Deadline()
	random := p.createRandom(p.node.Name, description, deadline.UnixNano())
	isRequestLost, isReplyLost, isUnresponsive := random.Float64() < p.lossRate, random.Float64() < p.lossRate, random.IntN(2) == 0
	requestLatency, replyLatency := p.getLatency(random), p.getLatency(random)
	if p.node.process == p && ctx.Err() == nil {
		p.callDigest += random.Uint64()
		p.runAfter(requestLatency, func() {
			result := reply{err: errUnreachable}
			if !isRequestLost {
				result.value, result.err = handle()
			}
			unlock := p.lock()
			if isReplyLost || time.Now().Before(p.node.cutUntil) {
				result = reply{err: errUnreachable}
			}
			unlock()
			if (!isUnresponsive || !isRequestLost && !isReplyLost) && wait.Sleep(p.simulatedCluster.ctx, replyLatency) {
				replies <- result
			}
		})
	}
	unlock()
	select {
	case result := <-replies:
		return result.value, result.err
	case <-ctx.Done():
		time.Sleep(1 + requestLatency%time.Millisecond) // A timeout can coincide with a timer of the same process.
		return *new(T), ctx.Err()
	}
}

func (p *simulatedProcess) canReach(target *simulatedNode) bool {
	now := time.Now()
	return target.process != nil && (target == p.node || !now.Before(target.cutUntil) && !now.Before(p.node.cutUntil))
}

func callNode[T any](ctx context.Context, p *simulatedProcess, nodeName string, request any, handle func(context.Context, *Catalog) (T, error)) (T, error) {
	deadline, _ := ctx.Deadline()
	result, err := callRemote(ctx, p, fmt.Sprint(nodeName, request), func() (result T, err error) {
		unlock := p.lock()
		node := p.findNode(nodeName)
		target, isReachable := node.process, p.canReach(node)
		unlock()
		if !isReachable {
			return result, errUnreachable
		}
		handlerContext, cancel := context.WithDeadline(target.ctx, deadline)
		defer cancel()
		if result, err = handle(handlerContext, target.catalog); target.ctx.Err() != nil {
			err = errUnreachable
		}
		return result, err
	})
	if err != nil {
		defer p.lock()()
		p.failedAt[nodeName] = time.Now()
	}
	return result, err
}

func (p *simulatedProcess) fetch(ctx context.Context, nodeName string, request *fetchRequest) (*delta, error) {
	return callNode(ctx, p, nodeName, request, func(ctx context.Context, target *Catalog) (*delta, error) { return target.handleFetch(ctx, request) })
}

func (p *simulatedProcess) notify(ctx context.Context, nodeName string, request *notifyRequest) error {
	_, err := callNode(ctx, p, nodeName, request, func(ctx context.Context, target *Catalog) (*struct{}, error) {
		return target.handleNotify(ctx, request)
	})
	return err
}

// reachGroup returns the group if p can reach two replicas that run it. A group first starts as replication.Decide allows.
func (p *simulatedProcess) reachGroup(id manifest.GroupID) (*simulatedGroup, error) {
	group, runningCount, newCount, mayStartEmpty := p.getGroup(id), 0, 0, false
	for _, n := range p.listReplicas(id.Shard) {
		if !p.canReach(n) {
			continue
		}
		if options, isRunning := n.process.running[id.Table]; isRunning {
			runningCount, mayStartEmpty = runningCount+1, mayStartEmpty || options.MayStartEmpty || options.IsNew
			if options.IsNew {
				newCount++
			}
		}
	}
	group.isStarted = group.isStarted || newCount >= 2 || runningCount == topology.ReplicaCount && mayStartEmpty
	if !group.isStarted || runningCount < 2 || time.Now().Before(group.downUntil) {
		return nil, errcode.New(errcode.TableIsReadOnly, "%s has no leader", id)
	}
	return group, nil
}

func (p *simulatedProcess) ApplyChange(ctx context.Context, id manifest.GroupID, change manifest.Change) (bool, error) {
	return callRemote(ctx, p, fmt.Sprint(id, change.PreviousVersion, change.Version), func() (bool, error) {
		defer p.lock()()
		group, err := p.reachGroup(id)
		if err != nil || group.state.Version != change.PreviousVersion {
			return false, err
		}
		if ctx.Err() != nil {
			p.note("late change")
		}
		group.apply(change)
		p.observeChange(p.node, id, group)
		for _, n := range p.listReplicas(id.Shard) {
			p.replicate(n, id.Table)
		}
		if trigger := p.afterChange; trigger != nil {
			p.afterChange = nil
			trigger(p.node)
		}
		return true, nil
	})
}

func (p *simulatedProcess) ReadRecords(ctx context.Context, id manifest.GroupID, knownVersion uint64) (shard.Records, error) {
	return callRemote(ctx, p, fmt.Sprint(id, knownVersion), func() (shard.Records, error) {
		defer p.lock()()
		group, err := p.reachGroup(id)
		if err != nil {
			return shard.Records{}, err
		}
		records := group.getRecords()
		if records.Version == knownVersion {
			records.Values = nil
		}
		return records, nil
	})
}
