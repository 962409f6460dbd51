//go:build pending_port

// Package simulation runs the real replication, manifest, registry, inventory and DDL code of one group
// against simulated disks, a simulated network and a simulated registry. A schedule is a pure function of
// its seed. Safety is checked at each step, and convergence once the faults stop.
package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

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

// profile selects the faults of a schedule beyond crashes, pauses, partitions, delays and clock jumps.
type profile struct {
	name                                  string
	wipe, rollback, emptyDisk, oldDisk    bool
	assumeLost, loseJournals, corruptPart bool
	// mayFork says that the faults can fork the history. Only the state after salvage is checked then.
	mayFork bool
}

var profiles = []profile{
	{name: "crashes"},
	{name: "wipe", wipe: true, corruptPart: true},
	{name: "rollback", wipe: true, rollback: true},
	{name: "empty disks", wipe: true, emptyDisk: true},
	{name: "rollback and empty disks", wipe: true, rollback: true, emptyDisk: true, corruptPart: true},
	{name: "old disks", wipe: true, oldDisk: true},
	{name: "old and empty disks", wipe: true, emptyDisk: true, oldDisk: true, corruptPart: true},
	{name: "rollback and an old disk", wipe: true, rollback: true, oldDisk: true, mayFork: true},
	{name: "assume lost", wipe: true, rollback: true, emptyDisk: true, assumeLost: true, mayFork: true},
	{name: "all journals lost", wipe: true, loseJournals: true, mayFork: true},
}

// violation is the panic that ends a schedule.
type violation string

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type world struct {
	random   *rand.Rand
	profile  profile
	limits   replication.Limits
	isManual bool
	trace    func(format string, arguments ...any) // Nil unless the schedule is traced.
	coverage map[string]int

	now      time.Duration
	sequence uint64
	queue    eventQueue
	holds    []*hold

	nodes    [replicaCount]*node
	isCut    [replicaCount][replicaCount]bool
	registry registryServer
	oracle   *oracle
	clients  clients

	// The share of messages that are lost, and of operations that are slow. Both are 0 once the faults stop.
	lossRate, slowRate float64
	hasFaults          bool
	diskFaultCount     int
}

func newWorld(seed uint64) *world {
	random := rand.New(rand.NewPCG(seed, 1))
	w := &world{
		random: random, profile: profiles[seed%uint64(len(profiles))], coverage: map[string]int{}, hasFaults: true,
		isManual: random.IntN(4) == 0, lossRate: pick(random, 0, 0.01, 0.1), slowRate: pick(random, 0.002, 0.02, 0.15),
		limits: replication.Limits{
			MinCheckpointBytes: pick(random, 200, 2000, 1<<20), RetainedLogBytes: pick(random, 0, 500, 1<<20),
			MaxBatchBytes: pick(random, 200, 1000, 1<<20), MaxPartsInPartition: pick(random, 40, 5000),
			MergePolicy: mergeplan.Policy{MaximumWidth: 5, TargetPartCount: pick(random, 3, 8), AgeScale: time.Second},
		},
	}
	w.registry.keys = map[string][]byte{}
	w.oracle = newOracle(w)
	for replica := range w.nodes {
		w.nodes[replica] = &node{world: w, replica: replica, disk: newDisk()}
	}
	return w
}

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
	heap.Push(&w.queue, event{time: w.now + delay, sequence: w.sequence, run: run})
}

func (w *world) runFor(duration time.Duration) {
	end := w.now + duration
	for len(w.queue) > 0 && w.queue[0].time <= end {
		next := heap.Pop(&w.queue).(event)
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

// recordCoverage counts an occurrence, so that a test can check that the schedules reach it.
func (w *world) recordCoverage(occurrence string) { w.coverage[occurrence]++ }

func (w *world) fail(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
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
	for _, n := range w.nodes {
		n.start(w.chance(0.8))
	}
	w.startClients()
	w.scheduleFault(pick(w.random, 200*time.Millisecond, 800*time.Millisecond, 2*time.Second))
	w.runFor(pick(w.random, 5*time.Second, 12*time.Second, 25*time.Second))
	w.stopFaults()
	w.converge()
}
