package catalog

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
	maximumLatency       = 8 * time.Second
	maximumFaultDuration = 15 * time.Second
	// recoveryTimeout is how long after the last fault the nodes may take to agree.
	recoveryTimeout = time.Minute
)

// profile selects the faults of a schedule beyond crashes, partitions, outages, full disks, and lost or late messages.
type profile struct {
	name            string
	damagesRegistry bool
	// damagesDisk lets one disk of each shard at a time be empty or old. The cluster must recover without an operator.
	damagesDisk bool
	// hasOperator lets several disks of a shard be empty, and an operator run --assume-lost and --abandon-ddl.
	hasOperator bool
}

var profiles = []profile{
	{name: "crashes"},
	{name: "registry", damagesRegistry: true},
	{name: "disks", damagesDisk: true},
	{name: "disks and registry", damagesRegistry: true, damagesDisk: true},
	{name: "forced generations", damagesRegistry: true, damagesDisk: true, hasOperator: true},
}

// requiredOccurrences are the situations that any 100 schedules must reach.
var requiredOccurrences = []string{
	"statement succeeded", "statement refused", "statement unfinished", "confirmation", "crash during an installation", "full disk",
	"empty disk", "old disk", "wipe", "rollback", "forced generation", "adoption", "change of voters",
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func generateFaultDuration(random *rand.Rand) time.Duration {
	return time.Millisecond + generateDuration(random, pick(random, 100*time.Millisecond, 2*time.Second, maximumFaultDuration))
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
	shardCount := pick(random, 1, 1, 1, 2, 2, 3, 3, 6)
	size := clusterSize{initialShardCount: pick(random, shardCount, shardCount, 1+random.IntN(shardCount)), shardCount: shardCount}
	return runSimulation(t, seed, size, profiles[seed%uint64(len(profiles))], func(c *simulatedCluster) {
		c.startNodes()
		time.Sleep(pick(random, 0, time.Second, time.Second))
		unlock := c.lock()
		c.lossRate, c.slowRate = pick(random, 0, 0, 0.02, 0.15), pick(random, 0, 0.002, 0.03, 0.15)
		unlock()
		meanInterval, faultShare := pick(random, 20*time.Millisecond, 400*time.Millisecond), pick(random, 0.1, 0.3, 0.5)
		for range 50 {
			time.Sleep(generateDuration(random, 2*meanInterval))
			if random.Float64() < faultShare {
				c.scheduleFaults(random)
			} else {
				c.sendRandomRequest(random)
			}
		}
		// Among other faults, only one schedule in seven of this profile reaches an adoption.
		if c.profile.hasOperator && shardCount >= 3 {
			time.Sleep(maximumFaultDuration)
			unlock := c.lock()
			c.forkHistory(random, pick(random, c.listMembers()...), statementTime)
			unlock()
			time.Sleep(maximumFaultDuration)
		}
	})
}

// clusterSize has the number of shards before and after addShards.
type clusterSize struct{ initialShardCount, shardCount int }

// runSimulation creates a cluster and calls run. Then it stops the faults, checks the end state, and returns the record.
func runSimulation(t *testing.T, seed uint64, size clusterSize, faults profile, run func(*simulatedCluster)) (result *oracle) {
	synctest.Test(t, func(*testing.T) {
		ctx, cancel := context.WithCancel(context.Background())
		c := &simulatedCluster{
			seed: seed, startedAt: time.Now(), ctx: ctx, groupVersions: map[manifest.GroupID]uint64{}, oracle: newOracle(faults),
			etcd: simulatedEtcd{tables: map[string]bool{}},
		}
		for index := range size.shardCount * topology.ReplicaCount {
			node := topology.Node{Shard: index/topology.ReplicaCount + 1, Replica: index % topology.ReplicaCount}
			node.Name = fmt.Sprintf("s%dr%d", node.Shard, node.Replica+1)
			c.nodes = append(c.nodes, &simulatedNode{Node: node, disk: newSimulatedDisk(), backup: newSimulatedDisk(), removedReplicas: map[string]bool{}})
		}
		c.setShardCount(size.initialShardCount)
		c.snapshot = c.etcd.clone()
		run(c)
		c.converge()
		cancel()
		time.Sleep(time.Second) // Ends the calls for which no task waits.
		c.tasks.Wait()
		slices.Sort(c.trace) // Only lines with the same time change their order.
		result = &c.oracle
	})
	return result
}

func (c *simulatedCluster) setShardCount(shardCount int) {
	c.topology = &topology.Topology{InitialShards: make([][topology.ReplicaCount]topology.Node, shardCount)}
	for _, n := range c.listMembers() {
		c.topology.InitialShards[n.Shard-1][n.Replica] = n.Node
	}
}

func (c *simulatedCluster) listMembers() []*simulatedNode {
	return c.nodes[:c.topology.GetShardCount()*topology.ReplicaCount]
}

func (c *simulatedCluster) startNodes() {
	for _, n := range c.nodes {
		c.startNode(n)
		time.Sleep(time.Microsecond + generateDuration(c.createRandom(), time.Millisecond))
	}
}

// addShards completes the cluster file. Each node starts with it at some time within duration.
func (c *simulatedCluster) addShards(duration time.Duration) {
	if len(c.listMembers()) == len(c.nodes) {
		return
	}
	c.log("shards are added")
	c.setShardCount(len(c.nodes) / topology.ReplicaCount)
	for _, n := range c.nodes {
		c.runAfter(generateDuration(c.createRandom(n.Name), duration), func() {
			unlock := c.lock()
			c.crashNode(n, time.Millisecond)
			unlock()
			c.startNode(n)
		})
	}
}

// scheduleFaults injects one fault now, or a burst during the next round.
func (c *simulatedCluster) scheduleFaults(random *rand.Rand) {
	defer c.lock()()
	if random.IntN(2) == 0 {
		c.injectFault(random, pick(random, c.listMembers()...))
		return
	}
	c.afterProposal = func(author *simulatedNode) {
		for index := range 3 {
			random := c.createRandom(index)
			c.runAfter(1+generateDuration(random, 12*time.Millisecond), func() {
				defer c.lock()()
				c.injectFault(random, pick(random, author, pick(random, c.listMembers()...)))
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
		func() { c.cutOff(duration, pick(random, []*simulatedNode{n}, c.listReplicas(n.Shard))...) },
		func() { c.addShards(duration) },
		func() {
			c.log("the disk of %s is full for %s", n.Name, duration)
			n.fullUntil = until
		},
		func() {
			c.log("etcd is down for %s", duration/4)
			c.etcd.downUntil = time.Now().Add(duration / 4)
		},
	}
	damageRegistry := func() {
		pick(random, c.wipeRegistry, func() { c.restoreSnapshot(c.snapshot, random) }, func() { c.copyWitnessBack(c.snapshot) })()
	}
	if c.profile.damagesRegistry {
		faults = append(faults, damageRegistry, damageRegistry)
	}
	if c.profile.damagesDisk {
		damageDisk := func() { c.damageDiskWithinModel(n, pick(random, emptyDisk, oldDisk), duration/4) }
		faults = append(faults, damageDisk, func() {
			damageDisk()
			c.crashNode(pick(random, c.listReplicas(n.Shard)...), duration)
			if c.profile.damagesRegistry {
				damageRegistry()
			}
		})
	}
	if c.profile.hasOperator {
		faults = append(faults, func() {
			c.crashNode(n, duration+time.Second)
			c.damageDiskWithinModel(pick(random, c.listReplicas(n.Shard)...), emptyDisk, time.Millisecond)
			damageRegistry()
			options := shard.RestoreOptions{AssumeLost: []string{n.Name}, AbandonDDL: random.IntN(4) > 0, DryRun: random.IntN(8) == 0}
			operator := pick(random, c.listMembers()...)
			c.runAfter(generateDuration(random, time.Second), func() { c.runRestore(operator, options) })
		}, func() {
			// The other shards go on without this one, whose operator takes them for lost.
			c.cutOffFromNodes(duration, c.listReplicas(n.Shard)...)
			c.runAfter(generateDuration(random, duration), func() { c.runRestore(n, shard.RestoreOptions{AbandonDDL: true}) })
		}, func() { c.forkHistory(random, n, statementTime+duration/4) })
	}
	pick(random, faults...)()
}

// forkHistory cuts off the shard of n. The others commit a statement, which the operator of n abandons after delay.
func (c *simulatedCluster) forkHistory(random *rand.Rand, n *simulatedNode, delay time.Duration) {
	c.cutOffFromNodes(maximumFaultDuration, c.listReplicas(n.Shard)...)
	if p := pick(random, c.listMembers()...).process; p != nil && p.catalog != nil {
		p.startStatement(createKind, "", statementTime)
	}
	c.runAfter(delay, func() { c.runRestore(n, shard.RestoreOptions{AbandonDDL: true}) })
}

// damageDiskWithinModel keeps to the fault model: an old disk is the only damaged one of its shard.
func (c *simulatedCluster) damageDiskWithinModel(n *simulatedNode, state diskState, downtime time.Duration) {
	damagedCount := 0
	for _, other := range c.listMembers() {
		if other == n || other.diskState == intactDisk {
			continue
		}
		damagedCount++
		if other.Shard == n.Shard && (!c.profile.hasOperator || state == oldDisk || other.diskState == oldDisk) {
			return
		}
	}
	// A cluster that has lost nearly all of its disks and its registry rightly starts a new history.
	if damagedCount < max(2, len(c.listMembers())/2) {
		c.damageDisk(n, state, downtime)
	}
}

func (c *simulatedCluster) damageDisk(n *simulatedNode, state diskState, downtime time.Duration) {
	c.crashNode(n, downtime)
	description := "old disk"
	n.disk, n.diskState = n.backup.clone(), state
	if state == emptyDisk {
		n.disk, description = newSimulatedDisk(), "empty disk"
	}
	c.log("%s has an %s", n.Name, description)
	c.recordCoverage(description)
}

// takeBackups copies every disk and the registry.
func (c *simulatedCluster) takeBackups() {
	c.snapshot = c.etcd.clone()
	for _, n := range c.nodes {
		n.backup = n.disk.clone()
	}
}

// runRestore returns the report and the text of the error, or nil if the node is down. The caller does not hold the mutex.
func (c *simulatedCluster) runRestore(n *simulatedNode, options shard.RestoreOptions) (report *shard.RestoreReport, errorText string) {
	unlock := c.lock()
	p := n.process
	c.mayForce = c.mayForce || options.AbandonDDL && !options.DryRun
	unlock()
	if p == nil {
		return nil, ""
	}
	ctx, cancel := context.WithTimeout(p.ctx, recoveryTimeout)
	defer cancel()
	report, err := p.catalog.Restore(ctx, options)
	defer c.lock()()
	if p.ctx.Err() == nil {
		c.log("%s has run a restore with %+v, which gives up %q: %v", n.Name, options, report.AbandonedDDL, err)
	}
	return report, fmt.Sprint(err)
}

func (c *simulatedCluster) sendRandomRequest(random *rand.Rand) {
	defer c.lock()()
	if random.IntN(8) == 0 {
		c.takeBackups()
	}
	p := pick(random, c.listMembers()...).process
	if p == nil {
		return
	}
	tables, timeout := p.catalog.ListTables(), pick(random, generateFaultDuration(random), 30*time.Second)
	switch kind := pick(random, createKind, addColumnKind, addColumnKind, dropPartitionKind, dropPartitionKind, dropPartitionKind, dropTableKind); {
	case random.IntN(3) == 0:
		p.startConfirmation()
	case len(tables) == 0 || kind == createKind:
		p.startStatement(createKind, "", timeout)
	default:
		p.startStatement(kind, pick(random, tables...).Name, timeout)
	}
}

var keepCatalogPattern = regexp.MustCompile("--keep-catalog ([^`]+)`")

// converge stops the faults. The nodes must agree, without an operator unless the profile has one, and statements must then succeed.
func (c *simulatedCluster) converge() {
	unlock := c.lock()
	c.log("the faults stop")
	c.lossRate, c.slowRate, c.afterProposal, c.delayRequest = 0, 0, nil, nil
	unlock()
	time.Sleep(maximumLatency) // Lets the triggered faults happen and the late messages arrive.
	unlock = c.lock()
	for _, n := range c.nodes {
		if n.process != nil {
			n.process.crashCountdown = 0
		}
	}
	members := c.listMembers()
	unlock()
	time.Sleep(maximumFaultDuration)
	if c.profile.hasOperator {
		receiver := pick(c.createRandom(), members...)
		_, errorText := c.runRestore(receiver, shard.RestoreOptions{AbandonDDL: true})
		if match := keepCatalogPattern.FindStringSubmatch(errorText); match != nil {
			c.runRestore(receiver, shard.RestoreOptions{AbandonDDL: true, KeptCatalog: match[1]})
		}
	} else if names := c.listEmptyDisks(); names != nil && c.profile.damagesRegistry {
		// All nodes run, so this has an effect only where an empty disk meets a damaged witness.
		c.runRestore(members[0], shard.RestoreOptions{AssumeLost: names})
	}
	c.waitUntil(c.findDifference)
	for index, kind := range []statementKind{createKind, dropPartitionKind, addColumnKind} {
		unlock := c.lock()
		if p := members[index].process; c.failure == "" {
			tableName := ""
			if kind != createKind {
				tableName = pick(c.createRandom(), p.catalog.ListTables()...).Name
			}
			p.startStatement(kind, tableName, recoveryTimeout).mustSucceed = true
		}
		unlock()
		c.waitUntil(c.findDifference)
	}
	defer c.lock()()
	if c.failure == "" {
		c.checkEndState()
	}
}

func (c *simulatedCluster) listEmptyDisks() (names []string) {
	defer c.lock()()
	for _, n := range c.listMembers() {
		if p := n.process; p != nil && p.catalog != nil && p.catalog.isCandidate() && !p.catalog.acceptor.Load().Record.HasCaughtUp {
			names = append(names, n.Name)
		}
	}
	return names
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
