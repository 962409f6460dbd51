//go:build pending_port

package catalog

import (
	"flag"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

var scenarioSeedCount = flag.Uint64("scenario-seeds", 3, "number of seeds with which each scenario runs")

const (
	// outageTime outlasts the statements that a scenario sends during an outage.
	outageTime = 10 * time.Second
	// statementTime suffices for a statement that meets no fault.
	statementTime = 2 * time.Second
)

// scenarios are directed schedules on two shards, which have one table. They are judged like random ones. The
// mutations in test/simulation/catalog_rules_test.go name them.
var scenarios = []struct {
	name    string
	profile profile
	run     func(s script)
}{
	{"lost-reply", profile{}, runLostReply},
	{"group-misses-operations", profile{}, runGroupMissesOperations},
	{"pruning-is-not-persisted", profile{}, runPruningIsNotPersisted},
	{"drop-without-second-shard", profile{}, runDropWithoutSecondShard},
	{"empty-disk", profile{eraseDisk: true}, runEmptyDisk},
	{"old-confirmation", profile{}, runOldConfirmation},
	{"journals-lost-after-full-disks", profile{loseJournals: true}, runJournalsLostAfterFullDisks},
	{"journals-and-copies-lost", profile{loseJournals: true}, runJournalsAndCopiesLost},
	{"statement-after-fork", profile{forkCatalog: true}, runStatementAfterFork},
	{"statement-across-fork", profile{forkCatalog: true}, runStatementAcrossFork},
	{"idle-after-fork", profile{forkCatalog: true}, runIdleAfterFork},
	{"newest-copy-misses-adoption", profile{loseJournals: true}, runNewestCopyMissesAdoption},
}

// script runs with the mutex, which it releases only while the clock advances.
type script struct {
	*simulatedCluster
	table *tableHistory
}

func TestScenarios(t *testing.T) {
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+*scenarioSeedCount; seed++ {
				result := runSimulation(t, seed, 2, scenario.profile, func(c *simulatedCluster) {
					defer c.lock()()
					s := script{c, c.addTable()}
					s.advanceClock(statementTime)
					s.execute("s1r1", createKind)
					if !s.table.isCreated {
						s.fail("the table was not created")
					}
					scenario.run(s)
				})
				if *isTraced {
					t.Log(strings.Join(result.trace, "\n"))
				}
				if result.failure != "" {
					t.Errorf("violation with -first-seed %d: %s", seed, result.failure)
				}
			}
		})
	}
}

func (s script) advanceClock(duration time.Duration) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	time.Sleep(duration + generateDuration(s.createRandom(), time.Microsecond))
}

// execute starts a statement on the table, and lets statementTime pass.
func (s script) execute(nodeName string, kind statementKind) *statement {
	started := s.findNode(nodeName).process.startStatement(kind, s.table, recoveryTimeout/2)
	s.advanceClock(statementTime)
	return started
}

func (s script) cutOff(nodeNames ...string) {
	for _, name := range nodeNames {
		s.findNode(name).cutUntil = time.Now().Add(outageTime)
	}
}

// commitAndCutOff starts a statement at s2r1, and cuts that node off for duration as soon as it has installed the entry.
func (s script) commitAndCutOff(kind statementKind, duration time.Duration) {
	author := s.findNode("s2r1")
	author.process.startStatement(kind, s.table, 2*outageTime)
	for version := author.process.catalog.GetState().Version; author.process.catalog.GetState().Version == version; {
		s.advanceClock(time.Microsecond)
	}
	author.cutUntil = time.Now().Add(duration)
}

func (s script) getTableGroup(shardNumber int) *simulatedGroup {
	return s.getGroup(manifest.GroupID{Table: s.table.uuids[0], Shard: shardNumber})
}

// The catalog logs an entry, and its reply is lost.
func runLostReply(s script) {
	s.afterChange = func(author *simulatedNode) { author.cutUntil = time.Now().Add(statementTime / 2) }
	s.execute("s2r1", dropPartitionKind)
}

// Shard 2 is down through several statements, whose nodes crash.
func runGroupMissesOperations(s script) {
	s.getTableGroup(2).downUntil = time.Now().Add(2 * outageTime)
	for _, name := range []string{"s1r1", "s2r1", "s1r2"} {
		s.execute(name, dropPartitionKind)
		s.crashNode(s.findNode(name), statementTime/2)
	}
}

// Two nodes of the catalog's shard persist a drop as pending, and their disks fill before it is pruned.
func runPruningIsNotPersisted(s script) {
	s.getTableGroup(2).downUntil = time.Now().Add(statementTime * 3 / 2)
	drop := s.execute("s1r1", dropPartitionKind)
	for _, name := range []string{"s1r2", "s1r3"} {
		s.findNode(name).fullUntil = time.Now().Add(outageTime)
	}
	if s.advanceClock(outageTime / 2); drop.hasSucceeded {
		s.fail("%s succeeded while two copies have it as pending", drop)
	}
}

func runDropWithoutSecondShard(s script) {
	s.cutOff("s2r1", "s2r2")
	s.execute("s1r1", dropTableKind)
}

// A node with an empty disk learns of the table from its shard while the catalog group is down.
func runEmptyDisk(s script) {
	s.getGroup(manifest.CatalogGroup).downUntil = time.Now().Add(outageTime)
	s.eraseDisk(s.findNode("s2r1"), statementTime)
}

// A node that has just started receives a confirmation that is older than its copy.
func runOldConfirmation(s script) {
	node := s.findNode("s2r1")
	s.crashNode(node, statementTime)
	s.getGroup(manifest.CatalogGroup).downUntil = time.Now().Add(outageTime)
	s.advanceClock(2 * statementTime)
	latest := s.checkPersistedCopy(node)
	old := s.decode(s.getGroup(manifest.CatalogGroup).log[0].Puts)
	s.mutex.Unlock()
	node.process.catalog.install(old, true)
	s.mutex.Lock()
	if current := node.process.catalog.GetState(); current.Version < latest.Version {
		s.fail("%s has moved from version %x back to %x", node.Name, latest.Version, current.Version)
	}
}

// No node can persist a statement before the catalog's journals are lost and all nodes crash.
func runJournalsLostAfterFullDisks(s script) {
	for _, n := range s.nodes {
		n.fullUntil = time.Now().Add(outageTime)
	}
	s.execute("s1r1", addColumnKind)
	s.loseCatalogJournals(s.createRandom(), false)
	for _, n := range s.nodes {
		s.crashNode(n, statementTime)
	}
}

// Shard 1 loses its catalog while the only nodes that have a statement are down.
func runJournalsAndCopiesLost(s script) {
	s.crashNode(s.findNode("s2r3"), outageTime/2)
	s.execute("s1r1", addColumnKind)
	s.crashNode(s.findNode("s2r1"), 4*outageTime)
	s.crashNode(s.findNode("s2r2"), 4*outageTime)
	s.loseCatalogJournals(s.createRandom(), true)
	for range 15 {
		s.advanceClock(statementTime)
		if p := s.findNode("s1r1").process; p != nil {
			p.startStatement(createKind, s.addTable(), statementTime)
		}
	}
}

// The table's groups have logged an operation that the catalog has lost. A node that has missed it drops a partition.
func runStatementAfterFork(s script) {
	s.cutOff("s2r3")
	s.execute("s1r1", addColumnKind)
	s.forkCatalog(2)
	s.findNode("s2r3").cutUntil = time.Now()
	s.execute("s2r3", dropPartitionKind)
}

// The catalog loses the entry of a statement at once, and a later operation overtakes it while its node is cut off.
func runStatementAcrossFork(s script) {
	s.afterChange = func(*simulatedNode) { s.forkCatalog(1) }
	s.commitAndCutOff(dropPartitionKind, outageTime)
	s.execute("s1r1", addColumnKind)
}

// Only the issuing node has a statement when the catalog's journals are lost, and it is cut off during the adoption.
func runNewestCopyMissesAdoption(s script) {
	s.afterChange = func(*simulatedNode) { s.loseCatalogJournals(s.createRandom(), true) }
	s.commitAndCutOff(addColumnKind, 3*outageTime)
	s.advanceClock(4 * outageTime)
}

// The catalog group is behind every node, and no statement follows.
func runIdleAfterFork(s script) {
	s.execute("s1r1", addColumnKind)
	s.forkCatalog(2)
	s.advanceClock(recoveryTimeout / 2)
}
