//go:build pending_port

package catalog

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", 100, "number of schedules")
	isTraced      = flag.Bool("trace-schedule", false, "print the steps of the schedules that fail")
)

const (
	// maximumLatency exceeds callTimeout, so that a request can take effect after its caller has given up.
	maximumLatency = 8 * time.Second
	// recoveryTimeout is how long after the last fault the nodes may take to agree.
	recoveryTimeout = time.Minute
)

// profile selects the faults of a schedule beyond crashes, partitions, outages, full disks, and lost or late messages.
type profile struct {
	name                                 string
	eraseDisk, loseJournals, forkCatalog bool
}

// mayLoseEntries reports whether the catalog group can lose final entries.
func (p profile) mayLoseEntries() bool { return p.loseJournals || p.forkCatalog }

// mayLoseStatements reports whether the catalog can lose a statement that has succeeded.
func (p profile) mayLoseStatements() bool { return p.forkCatalog }

var profiles = []profile{
	{name: "crashes"},
	{name: "empty disks", eraseDisk: true},
	{name: "catalog journals lost", loseJournals: true},
	{name: "catalog forks", eraseDisk: true, loseJournals: true, forkCatalog: true},
}

// requiredOccurrences are the situations that any 100 schedules must reach.
var requiredOccurrences = []string{
	"statement succeeded", "statement failed", "late change", "crash during an installation", "full disk", "removal",
	"adoption", "disk erased", "fork",
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func generateFaultDuration(random *rand.Rand) time.Duration {
	return time.Millisecond + generateDuration(random, pick(random, 100*time.Millisecond, 2*time.Second, 15*time.Second))
}

func TestSimulatedSchedules(t *testing.T) {
	count := *scheduleCount
	if testing.Short() {
		count /= 10
	}
	var mutex sync.Mutex
	coverage, workerCount := map[string]int{}, uint64(runtime.GOMAXPROCS(0))
	t.Run("workers", func(t *testing.T) {
		for worker := range workerCount {
			t.Run(fmt.Sprint(worker), func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed + worker; seed < *firstSeed+count; seed += workerCount {
					result := runSchedule(t, seed)
					if result.failure != "" && *isTraced {
						t.Log(strings.Join(result.trace, "\n"))
					}
					if result.failure != "" {
						t.Errorf("violation with -first-seed %d (%s): %s", seed, result.profile.name, result.failure)
					}
					mutex.Lock()
					for occurrence, occurrenceCount := range result.coverage {
						coverage[occurrence] += occurrenceCount
					}
					mutex.Unlock()
				}
			})
		}
	})
	t.Logf("occurrences in %d schedules: %v", count, coverage)
	for _, occurrence := range requiredOccurrences {
		if coverage[occurrence] == 0 && count >= 100 {
			t.Errorf("no schedule reached %q", occurrence)
		}
	}
}

func TestSimulatedScheduleIsDeterministic(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/25; seed++ {
		first, second := runSchedule(t, seed), runSchedule(t, seed)
		if first.callDigest != second.callDigest || !slices.Equal(first.trace, second.trace) {
			t.Errorf("two runs of seed %d differ:\n%s", seed, cmp.Diff(first.trace, second.trace))
		}
	}
}

// runSchedule runs the schedule of seed, and returns its record.
func runSchedule(t *testing.T, seed uint64) *oracle {
	random := rand.New(rand.NewPCG(seed, 0))
	return runSimulation(t, seed, pick(random, 1, 2, 2, 3), profiles[seed%uint64(len(profiles))], func(c *simulatedCluster) {
		unlock := c.lock()
		c.lossRate, c.slowRate = pick(random, 0, 0.02, 0.15), pick(random, 0.002, 0.03, 0.15)
		unlock()
		meanInterval, faultShare := pick(random, 20*time.Millisecond, 400*time.Millisecond), pick(random, 0.05, 0.25)
		for range 50 {
			time.Sleep(generateDuration(random, 2*meanInterval))
			if random.Float64() < faultShare {
				c.scheduleFaults(random)
			} else {
				c.sendRandomRequest(random)
			}
		}
	})
}

// runSimulation starts a cluster and calls run. Then it stops the faults, checks the end state, and returns the record.
func runSimulation(t *testing.T, seed uint64, shardCount int, faults profile, run func(*simulatedCluster)) (result *oracle) {
	synctest.Test(t, func(*testing.T) {
		ctx, cancel := context.WithCancel(context.Background())
		c := &simulatedCluster{
			seed: seed, startedAt: time.Now(), ctx: ctx, groups: map[manifest.GroupID]*simulatedGroup{}, oracle: newOracle(faults),
			topology: &topology.Topology{Shards: make([][topology.ReplicaCount]topology.Node, shardCount)},
		}
		for index := range shardCount * topology.ReplicaCount {
			node := topology.Node{Shard: index/topology.ReplicaCount + 1, Replica: index % topology.ReplicaCount}
			node.Name = fmt.Sprintf("s%dr%d", node.Shard, node.Replica+1)
			c.topology.Shards[node.Shard-1][node.Replica] = node
			c.nodes = append(c.nodes, &simulatedNode{Node: node, fs: vfs.NewCrashableMem(), journals: map[string]shard.Records{}})
		}
		for _, n := range c.nodes {
			c.startNode(n)
			time.Sleep(time.Microsecond + generateDuration(c.createRandom(), time.Millisecond))
		}
		run(c)
		c.converge()
		cancel()
		c.tasks.Wait()
		slices.Sort(c.trace) // Only lines with the same time change their order.
		result = &c.oracle
	})
	return result
}

// scheduleFaults injects one fault now, or a burst while the next change is spreading.
func (c *simulatedCluster) scheduleFaults(random *rand.Rand) {
	defer c.lock()()
	if random.IntN(2) == 0 {
		c.injectFault(random, pick(random, c.nodes...))
		return
	}
	c.afterChange = func(author *simulatedNode) {
		for index := range 3 {
			random := c.createRandom(index)
			c.runAfter(1+generateDuration(random, 12*time.Millisecond), func() {
				defer c.lock()()
				c.injectFault(random, pick(random, author, pick(random, c.nodes...)))
			})
		}
	}
}

func (c *simulatedCluster) injectFault(random *rand.Rand, n *simulatedNode) {
	duration := generateFaultDuration(random)
	until := time.Now().Add(duration)
	faults := []func(){
		func() { c.crashNode(n, duration) },
		func() {
			if n.process != nil {
				n.process.crashCountdown = 1 + random.IntN(16)
			}
		},
		func() {
			c.log("%s is cut off for %s", n.Name, duration)
			n.cutUntil = until
		},
		func() {
			c.log("the disk of %s is full for %s", n.Name, duration)
			n.fullUntil = until
		},
		func() {
			id := manifest.GroupID{Table: pick(random, append(slices.Sorted(maps.Keys(n.journals)), manifest.CatalogUUID)...), Shard: n.Shard}
			c.log("%s is down for %s", id, duration)
			c.getGroup(id).downUntil = until
		},
	}
	if c.profile.eraseDisk {
		faults = append(faults, func() { c.eraseDisk(n, duration) })
	}
	if c.profile.loseJournals {
		faults = append(faults, func() { c.loseCatalogJournals(random, len(c.topology.Shards) > 1 && random.IntN(2) == 0) })
	}
	if c.profile.forkCatalog {
		faults = append(faults, func() { c.forkCatalog(1 + random.IntN(4)) })
	}
	pick(random, faults...)()
}

func (c *simulatedCluster) eraseDisk(n *simulatedNode, downtime time.Duration) {
	c.crashNode(n, downtime)
	c.log("the disk of %s is erased", n.Name)
	c.note("disk erased")
	c.observeErasure(n)
	n.fs, n.journals = vfs.NewCrashableMem(), map[string]shard.Records{}
}

// loseCatalogJournals empties the catalog group. With areCopiesLost, its replicas also lose their persisted catalogs.
func (c *simulatedCluster) loseCatalogJournals(random *rand.Rand, areCopiesLost bool) {
	c.log("the catalog journals are lost, with the persisted copies: %t", areCopiesLost)
	delete(c.groups, manifest.CatalogGroup)
	for _, n := range c.listReplicas(manifest.CatalogGroup.Shard) {
		c.crashNode(n, generateFaultDuration(random))
		delete(n.journals, manifest.CatalogUUID)
		if areCopiesLost {
			n.fs = vfs.NewCrashableMem()
			delete(c.persistedVersions, n.Name)
		}
	}
}

// forkCatalog removes the newest entries of the catalog group, as a wrong --assume-lost does.
func (c *simulatedCluster) forkCatalog(lostCount int) {
	group := c.getGroup(manifest.CatalogGroup)
	kept := group.log[:max(len(group.log)-lostCount, 0)]
	group.log, group.state = nil, manifest.New()
	for _, change := range kept {
		group.apply(change)
	}
	for _, n := range c.listReplicas(manifest.CatalogGroup.Shard) {
		c.replicate(n, manifest.CatalogUUID)
	}
	c.log("the catalog group returns to version %x", group.state.Version)
	c.note("fork")
}

func (c *simulatedCluster) sendRandomRequest(random *rand.Rand) {
	defer c.lock()()
	p, kind := pick(random, c.nodes...).process, pick(random, createKind, createKind, addColumnKind, addColumnKind, dropPartitionKind, dropPartitionKind, dropPartitionKind, dropTableKind)
	if p == nil {
		return
	}
	tables := c.getGroupCatalog().ListStoredTables()
	if len(tables) == 0 || kind == createKind && len(tables) < 3 {
		p.startStatement(createKind, c.addTable(), generateFaultDuration(random))
		return
	}
	table := c.findTable(pick(random, tables...).UUID)
	if kind == createKind {
		p.startLookup(table)
	} else {
		p.startStatement(kind, table, pick(random, generateFaultDuration(random), 30*time.Second))
	}
}

// converge stops the faults. The nodes must agree by themselves, and a statement on each table must then succeed.
func (c *simulatedCluster) converge() {
	unlock := c.lock()
	c.log("the faults stop")
	c.lossRate, c.slowRate, c.afterChange = 0, 0, nil
	unlock()
	time.Sleep(maximumLatency) // Lets the triggered faults happen and the late messages arrive.
	unlock = c.lock()
	for _, n := range c.nodes {
		if n.process != nil {
			n.process.crashCountdown = 0
		}
	}
	unlock()
	c.waitUntil(c.findDivergence)
	unlock = c.lock()
	tables := c.getGroupCatalog().ListStoredTables()
	unlock()
	for index, definition := range tables {
		time.Sleep(time.Millisecond + generateDuration(c.createRandom(), time.Millisecond))
		unlock := c.lock()
		if p := c.nodes[index%len(c.nodes)].process; c.failure == "" {
			p.startStatement(dropPartitionKind, c.findTable(definition.UUID), recoveryTimeout).mustSucceed = true
		}
		unlock()
	}
	c.waitUntil(c.findDivergence)
	defer c.lock()()
	c.checkEndState()
}

// waitUntil advances the clock until findProblem, which runs with the mutex, returns the empty string.
func (c *simulatedCluster) waitUntil(findProblem func() string) {
	for deadline, isDone := time.Now().Add(recoveryTimeout), false; !isDone; {
		time.Sleep(100*time.Millisecond + generateDuration(c.createRandom(), 100*time.Millisecond))
		unlock := c.lock()
		problem := findProblem()
		if problem != "" && time.Now().After(deadline) {
			c.fail("no convergence: %s", problem)
		}
		isDone = problem == "" || c.failure != ""
		unlock()
	}
}
