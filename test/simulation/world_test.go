// Package simulation runs the production decisions of one table against simulated disks, a simulated network and a
// simulated etcd: every package of internal/protocol, and the catalog's packages ddl and consensus.
// A schedule is a pure function of its seed. Safety is checked at each step, and convergence once the faults stop.
package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	replicaCount = 3
	tickInterval = 100 * time.Millisecond
	// convergenceTimeout exceeds the life of an abandoned ticket, after which its staged files must be gone.
	convergenceTimeout = 12 * time.Minute
)

var names = [replicaCount]string{"r1", "r2", "r3"}

// violation is the panic that ends a schedule.
type violation string

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) precedes(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

type eventQueue []*event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].precedes(q[j]) }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)        { *q = append(*q, e.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// world is a cluster with one table.
type world struct {
	hasPacks bool // The parts of a ticket share a file.
	// commitsEarly makes each writer of a scenario send its commit after the first copy.
	commitsEarly bool
	// Only scenarios set these. Without allowsSalvageCommand, a scenario fails if an insert is held at its end.
	allowsSalvageCommand, canKeyVary bool

	random            *rand.Rand
	profile           profile
	limits            replication.Limits
	checkpointDelay   time.Duration // Of each step that completes a partial checkpoint, in a scenario.
	isManual          bool
	clusterGroupCount int                                   // For the processes that start. Other groups are not simulated.
	trace             func(format string, arguments ...any) // Nil unless the schedule is traced.
	coverage          map[string]int

	now      time.Duration
	sequence uint64
	queue    eventQueue
	holds    []*hold

	groups  []*group
	tokens  tokens
	catalog catalog
	deletes deleteState
	etcd    etcd
	queued  queueClients

	// The share of messages that are lost, and of operations that are slow. Both are 0 once the faults stop.
	lossRate, slowRate float64
	mergeDelay         time.Duration // The most that a merge takes beyond its latency.
	hasFaults          bool
	isIdle             bool // Nothing but timeouts is left to wait for.
}

// group is one shard of the table.
type group struct {
	*world
	shard    int
	nodes    [replicaCount]*node
	isCut    [replicaCount][replicaCount]bool
	registry registryServer
	oracle   *oracle
	clients  clients

	// With hasOrderedLinks no message overtakes another, as on a connection. deliveredAt has the time of each link's last one.
	hasOrderedLinks bool
	deliveredAt     [replicaCount][replicaCount]time.Duration

	// isChoiceScripted leaves the decisions about unproven parts to the scenario.
	isChoiceScripted bool
	diskFaultCount   int
	lostFiles        []namedFile // Copies of destroyed part files, which an operator can bring back.
}

func newWorld(seed uint64, faults profile) *world {
	random := rand.New(rand.NewPCG(seed, 1))
	w := &world{
		random: random, profile: faults, coverage: map[string]int{}, hasFaults: true, etcd: etcd{lineage: 1},
		isManual: random.IntN(4) == 0, lossRate: pick(random, 0, 0.01, 0.1), slowRate: pick(random, 0.002, 0.002, 0.02, 0.15),
		mergeDelay: pick(random, time.Millisecond, time.Millisecond, 4*time.Second),
		limits: replication.Limits{
			MinCheckpointBytes: pick(random, 200, 2000, 1<<20), RetainedLogBytes: pick(random, 0, 500, 1<<20),
			MaxBatchBytes: pick(random, 200, 1000, 1<<20), MaxPartsInPartition: pick(random, 40, 5000),
			MergePolicy: mergeplan.Policy{MaximumWidth: 5, TargetPartCount: pick(random, 3, 8), AgeScale: time.Second},
		},
	}
	if *isTraced {
		w.trace = func(format string, arguments ...any) { fmt.Printf(format+"\n", arguments...) }
	}
	if faults.slowNodes {
		w.clusterGroupCount = pick(random, 0, 100, 400)
	}
	shardCount := 1
	if faults.shardCounts != nil {
		shardCount = pick(random, faults.shardCounts...)
	}
	for range shardCount {
		w.appendGroup()
	}
	w.deletes.definitions = map[string]schema.Deletes{}
	w.createTable()
	return w
}

func (w *world) appendGroup() *group {
	g := &group{world: w, shard: len(w.groups) + 1}
	g.oracle = newOracle(g)
	for replica := range g.nodes {
		g.nodes[replica] = &node{group: g, replica: replica, disk: newDisk()}
	}
	w.groups = append(w.groups, g)
	return g
}

func (w *world) listNodes() (nodes []*node) {
	for _, g := range w.groups {
		nodes = append(nodes, g.nodes[:]...)
	}
	return nodes
}

func (w *world) pickNode() *node { return pick(w.random, w.listNodes()...) }

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (w *world) chance(probability float64) bool { return w.random.Float64() < probability }

func (w *world) randomDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// getLatency returns the time of one message or disk operation.
func (w *world) getLatency() time.Duration {
	if w.chance(w.slowRate) {
		return w.randomDuration(pick(w.random, 100*time.Millisecond, 500*time.Millisecond, 3*time.Second))
	}
	return w.randomDuration(5 * time.Millisecond)
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.sequence++
	heap.Push(&w.queue, &event{time: w.now + delay, sequence: w.sequence, run: run})
}

func (w *world) runFor(duration time.Duration) {
	end := w.now + duration
	for len(w.queue) > 0 && w.queue[0].time <= end {
		next := heap.Pop(&w.queue).(*event)
		w.now = next.time
		next.run()
	}
	w.now = end
}

func (w *world) log(format string, arguments ...any) {
	if w.trace != nil {
		w.trace("%9.3f "+format, append([]any{w.now.Seconds()}, arguments...)...)
	}
}

func (g *group) log(format string, arguments ...any) {
	if g.trace != nil {
		g.world.log("s%d "+format, append([]any{g.shard}, arguments...)...)
	}
}

// repeatDuringFaults calls act at random times until the faults stop.
func (w *world) repeatDuringFaults(meanInterval time.Duration, act func()) {
	w.schedule(w.randomDuration(2*meanInterval), func() {
		if w.hasFaults {
			act()
			w.repeatDuringFaults(meanInterval, act)
		}
	})
}

// recordCoverage counts an occurrence, so that a test can check that the schedules reach it.
func (w *world) recordCoverage(occurrence string) { w.coverage[occurrence]++ }

func (w *world) fail(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (g *group) fail(format string, arguments ...any) {
	g.world.fail("shard %d: "+format, append([]any{g.shard}, arguments...)...)
}

// catchViolation calls run, and returns its violation or the empty string.
func catchViolation(run func()) (failure violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			failure = cause
		default:
			failure = violation(fmt.Sprintf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	run()
	return ""
}

// run executes the schedule, and returns the first violation or the empty string.
func (w *world) run() violation { return catchViolation(w.runSchedule) }

func (w *world) runSchedule() {
	w.log("profile %q, manual %t, loss %g, slow %g, limits %+v", w.profile.name, w.isManual, w.lossRate, w.slowRate, w.limits)
	for _, g := range w.groups {
		g.startNodes()
	}
	// The shards share the load and the faults, so that a schedule costs about the same with any number of them.
	repeatInAnyGroup := func(act func(*group), meanIntervals ...time.Duration) {
		w.repeatDuringFaults(pick(w.random, meanIntervals...), func() { act(pick(w.random, w.groups...)) })
	}
	repeatInAnyGroup((*group).sendInsert, 50*time.Millisecond, 200*time.Millisecond)
	repeatInAnyGroup((*group).sendRead, 300*time.Millisecond)
	repeatInAnyGroup((*group).runMaintenance, time.Second)
	repeatInAnyGroup((*group).injectBurst, 300*time.Millisecond, 800*time.Millisecond, 2*time.Second)
	w.repeatDuringFaults(pick(w.random, 500*time.Millisecond, 2*time.Second, 10*time.Second), w.sendStatement)
	if w.profile.hasStreams {
		w.startStreams()
	}
	if w.profile.hasReplacement {
		w.startReplacement()
	}
	if w.profile.hasDeletes {
		w.startDeletes()
	}
	if w.profile.grows {
		w.startGrowth()
	}
	if w.profile.hasQueue {
		w.startQueueClients()
	}
	w.runFor(pick(w.random, 5*time.Second, 12*time.Second, 25*time.Second))
	w.stopFaults()
	w.converge()
}
