package catalog

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/catalog/migration"
)

var scenarioSeedCount = flag.Uint64("scenario-seeds", 3, "number of seeds with which each scenario runs")

const (
	// outageTime outlasts the statements that a scenario sends during an outage.
	outageTime = 20 * time.Second
	// statementTime suffices for a statement that meets no fault.
	statementTime = 2 * time.Second
	// firstTable is created by script.start.
	firstTable = "t0"
)

// scenarios are directed schedules, which are judged like random ones. The mutations in
// test/simulation/catalog_rules_test.go name them.
var scenarios = []struct {
	name        string
	size        clusterSize
	hasOperator bool
	run         func(s script)
}{
	{"any-shard-down", clusterSize{3, 3}, false, runAnyShardDown},
	{"isolated-shard", clusterSize{3, 3}, false, runIsolatedShard},
	{"two-shards-apart", clusterSize{2, 2}, false, runTwoShardsApart},
	{"non-voter", clusterSize{6, 6}, false, runNonVoter},
	{"every-node-proposes", clusterSize{8, 8}, false, runEveryNodeProposes},
	{"slow-rounds-of-one-statement", clusterSize{4, 4}, false, runSlowRoundsOfOneStatement},
	{"slow-rounds-of-many-proposers", clusterSize{4, 4}, false, runSlowRoundsOfManyProposers},
	{"statements-commit-in-order", clusterSize{4, 4}, false, runStatementsCommitInOrder},
	{"first-in-queue-lacks-registry", clusterSize{3, 3}, false, runFirstInQueueLacksRegistry},
	{"proposer-is-frozen", clusterSize{3, 3}, false, runProposerIsFrozen},
	{"proposer-is-cut-off", clusterSize{1, 1}, false, runProposerIsCutOff},
	{"proposer-dies-between-entries", clusterSize{1, 1}, false, runProposerDiesBetweenEntries},
	{"lost-reply", clusterSize{1, 1}, false, runLostReply},
	{"late-votes", clusterSize{1, 1}, false, runLateVotes},
	{"vote-is-superseded-only-in-witness", clusterSize{1, 1}, false, runVoteIsSupersededOnlyInWitness},
	{"client-disconnects", clusterSize{1, 1}, false, runClientDisconnects},
	{"power-loss-and-wipe", clusterSize{1, 1}, false, runPowerLossAndWipe},
	{"restart-with-one-node-down", clusterSize{1, 1}, false, runRestartWithOneNodeDown},
	{"rollback-with-one-node-down", clusterSize{1, 1}, false, runRollbackWithOneNodeDown},
	{"two-empty-disks", clusterSize{1, 1}, true, runTwoEmptyDisks},
	{"two-empty-disks-beside-shard", clusterSize{2, 2}, false, runTwoEmptyDisks},
	{"two-old-disks", clusterSize{1, 1}, true, runTwoOldDisks},
	{"two-forced-generations", clusterSize{3, 3}, true, runTwoForcedGenerations},
	{"two-lost-logs", clusterSize{1, 1}, true, runTwoLostLogs},
	{"old-disk", clusterSize{1, 1}, false, func(s script) { runOldDisk(s, func() {}) }},
	{"old-disk-and-wipe", clusterSize{1, 1}, false, func(s script) { runOldDisk(s, s.wipeRegistry) }},
	{"old-disk-and-snapshot", clusterSize{1, 1}, false, func(s script) {
		runOldDisk(s, func() { s.restoreSnapshot(s.snapshot, s.createRandom()) })
	}},
	{"old-disk-and-copied-key", clusterSize{1, 1}, false, func(s script) { runOldDisk(s, func() { s.copyWitnessBack(s.snapshot) }) }},
	{"empty-and-old-disk-and-wipe", clusterSize{1, 1}, false, runEmptyAndOldDiskAndWipe},
	{"empty-disk-and-wipe", clusterSize{1, 1}, false, runEmptyDiskAndWipe},
	{"empty-disk", clusterSize{1, 1}, false, runEmptyDisk},
	{"empty-directories", clusterSize{1, 1}, false, runEmptyDirectories},
	{"catalog-files-lost", clusterSize{1, 1}, true, runCatalogFilesLost},
	{"holder-returns", clusterSize{1, 1}, false, runHolderReturns},
	{"holder-of-drop-returns", clusterSize{1, 1}, false, runHolderOfDropReturns},
	{"statement-is-abandoned", clusterSize{3, 3}, false, runStatementIsAbandoned},
	{"new-voters", clusterSize{1, 3}, false, runNewVoters},
	{"drop-without-last-shard", clusterSize{3, 3}, false, runDropWithoutLastShard},
	{"drop-through-outdated-cluster-file", clusterSize{2, 3}, false, runDropThroughOutdatedClusterFile},
	{"creator-dies", clusterSize{3, 3}, false, runCreatorDies},
	{"wait-during-registry-outage", clusterSize{1, 1}, false, runWaitDuringRegistryOutage},
	{"wait-fences-late-proposal", clusterSize{1, 1}, false, runWaitFencesLateProposal},
	{"every-node-waits", clusterSize{8, 8}, false, runEveryNodeWaits},
	{"restore-notifies-nodes", clusterSize{1, 1}, false, runRestoreNotifiesNodes},
	{"shard-restore-notifies-only-its-shard", clusterSize{2, 2}, false, runShardRestoreNotifiesOnlyItsShard},
	{"paused-voters", clusterSize{6, 6}, false, runPausedVoters},
	{"migration", clusterSize{2, 2}, false, runMigration},
	{"migration-without-newest-copy", clusterSize{1, 1}, true, runMigrationWithoutNewestCopy},
	{"migration-with-assumed-loss", clusterSize{1, 1}, false, runMigrationWithAssumedLoss},
}

// script runs with the mutex, which it releases only while the clock advances.
type script struct{ *simulatedCluster }

func TestScenarios(t *testing.T) {
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*scenarioSeedCount; seed++ {
				result := runSimulation(t, seed, scenario.size, profile{hasOperator: scenario.hasOperator}, func(c *simulatedCluster) {
					defer c.lock()()
					scenario.run(script{c})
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

func (s script) runUnlocked(run func()) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	run()
}

func (s script) advanceClock(duration time.Duration) {
	s.runUnlocked(func() { time.Sleep(duration + generateDuration(s.createRandom(), time.Microsecond)) })
}

// start starts the nodes, and creates firstTable. It returns the nodes of shard 1.
func (s script) start() (first, second, third *simulatedNode) {
	s.runUnlocked(s.startNodes)
	s.advanceClock(statementTime)
	s.mustExecute(s.nodes[0], createKind)
	return s.nodes[0], s.nodes[1], s.nodes[2]
}

// execute starts a confirmation and a statement on firstTable, and lets statementTime pass.
func (s script) execute(n *simulatedNode, kind statementKind) *statement {
	n.process.startConfirmation()
	started := n.process.startStatement(kind, firstTable, statementTime*9/10)
	s.advanceClock(statementTime)
	return started
}

func (s script) mustExecute(n *simulatedNode, kind statementKind) {
	if executed := s.execute(n, kind); !executed.hasSucceeded() {
		s.fail("%s has failed, although it has a quorum: %v", executed.text, executed.err)
	}
}

func (s script) requireRefusal(n *simulatedNode, expectedText string) {
	s.requireRefusalOf(n, addColumnKind, expectedText)
}

func (s script) requireRefusalOf(n *simulatedNode, kind statementKind, expectedText string) {
	if executed := s.execute(n, kind); !executed.isRefused() || !strings.Contains(executed.err.Error(), expectedText) {
		s.fail("%s was not refused with %q: %v", executed.text, expectedText, executed.err)
	}
}

func (s script) stopNodes(nodes ...*simulatedNode) {
	for _, n := range nodes {
		s.crashNode(n, outageTime)
	}
}

func (s script) restartNodes(nodes ...*simulatedNode) {
	s.stopNodes(nodes...)
	for _, n := range nodes {
		s.advanceClock(time.Microsecond)
		s.runUnlocked(func() { s.startNode(n) })
	}
	s.advanceClock(statementTime)
}

func (s script) restore(n *simulatedNode, options shard.RestoreOptions) (abandonedDDL string) {
	s.runUnlocked(func() {
		report, _ := s.runRestore(n, options)
		abandonedDDL = strings.Join(report.AbandonedDDL, "\n")
	})
	return abandonedDDL
}

func (s script) confirmFirstTable(n *simulatedNode) (table *manifest.Table, err error) {
	catalog := n.process.catalog
	s.runUnlocked(func() { table, err = catalog.confirmTable(context.Background(), catalog.ListTables()[0].UUID) })
	return table, err
}

// commitAndCutOff starts a statement, and cuts its node off as soon as that has installed the entry.
func (s script) commitAndCutOff(author *simulatedNode, kind statementKind) {
	author.process.startStatement(kind, firstTable, outageTime)
	for earlier := author.process.catalog.GetState(); author.process.catalog.GetState() == earlier && s.failure == ""; {
		s.advanceClock(time.Microsecond)
	}
	author.process.observeCopy()
	s.cutOff(outageTime, author)
}

func runAnyShardDown(s script) {
	s.start()
	for shardNumber := 1; shardNumber <= 3; shardNumber++ {
		s.stopNodes(s.listReplicas(shardNumber)...)
		if executed := s.execute(s.listReplicas(shardNumber%3 + 1)[0], addColumnKind); s.findEntries(executed) == nil {
			s.fail("the catalog is not writable without shard %d: %v", shardNumber, executed.err)
		}
		s.restartNodes(s.listReplicas(shardNumber)...)
	}
}

func runIsolatedShard(s script) {
	first, _, _ := s.start()
	s.cutOff(outageTime, s.listReplicas(3)...)
	s.execute(first, addColumnKind)
	s.requireRefusal(s.listReplicas(3)[0], "waiting for s1r1")
}

func runTwoShardsApart(s script) {
	s.start()
	s.cutOff(outageTime, s.listReplicas(2)...)
	s.execute(s.nodes[0], addColumnKind)
	for _, n := range []*simulatedNode{s.nodes[3], s.nodes[0]} {
		s.requireRefusal(n, "was not executed")
		if _, err := s.confirmFirstTable(n); err != nil {
			s.fail("shard %d alone does not confirm the catalog: %v", n.Shard, err)
		}
	}
}

func runNonVoter(s script) {
	s.start()
	last := s.listReplicas(6)[2]
	s.cutOff(outageTime, last)
	// No poll may bring the entry before the confirmation has returned.
	fetchDelay := outageTime
	s.delayRequest = func(source, _ *simulatedNode, request any) time.Duration {
		if _, isFetch := request.(*fetchRequest); isFetch && source == last {
			return fetchDelay
		}
		return 0
	}
	s.mustExecute(s.listReplicas(6)[0], addColumnKind)
	last.cutUntil, fetchDelay = time.Time{}, 100*time.Millisecond
	s.mustExecute(last, dropPartitionKind)
}

func runEveryNodeProposes(s script) {
	s.start()
	for _, n := range s.nodes {
		n.process.startStatement(addColumnKind, firstTable, 3*time.Minute).mustSucceed = true
	}
}

func runProposerIsCutOff(s script) {
	author, other, _ := s.start()
	s.commitAndCutOff(author, addColumnKind)
	s.wipeRegistry()
	s.mustExecute(other, dropPartitionKind)
}

// Only the witness says that the first entry is committed.
func runProposerDiesBetweenEntries(s script) {
	author, other, _ := s.start()
	s.delayRequest = func(source, target *simulatedNode, request any) time.Duration {
		if _, isNotification := request.(*notifyRequest); source != author && target == author || isNotification && source == author && target != author {
			return outageTime
		}
		return 0
	}
	s.commitAndCutOff(author, addColumnKind)
	author.cutUntil = time.Time{}
	s.afterProposal = func(*simulatedNode) { s.stopNodes(author) }
	s.execute(author, addColumnKind)
	s.advanceClock(3 * statementTime)
	s.mustExecute(other, dropPartitionKind)
}

// Other nodes commit the entry while its author cannot learn of that.
func runLostReply(s script) {
	author, _, _ := s.start()
	s.afterProposal = func(*simulatedNode) { s.cutOff(5*time.Second, author) }
	author.process.startStatement(dropPartitionKind, firstTable, outageTime).mustSucceed = true
	s.advanceClock(outageTime)
}

// The requests for votes arrive after a wipe, and after another entry has taken the index.
func runLateVotes(s script) {
	author, other, _ := s.start()
	s.afterProposal = func(*simulatedNode) {
		s.wipeRegistry()
		s.delayRequest = func(source, target *simulatedNode, request any) time.Duration {
			switch _, isAccept := request.(*consensus.AcceptRequest); {
			case source == author && isAccept:
				return callTimeout * 9 / 10
			case source == author || target == author:
				return outageTime
			}
			return 0
		}
	}
	s.execute(author, addColumnKind)
	s.execute(other, dropPartitionKind)
	s.advanceClock(statementTime)
}

func runClientDisconnects(s script) {
	author, _, _ := s.start()
	abandoned := author.process.startStatement(dropPartitionKind, firstTable, outageTime)
	s.delayRequest = func(_, _ *simulatedNode, request any) time.Duration {
		if _, isPrepare := request.(*consensus.PrepareRequest); isPrepare {
			abandoned.cancel()
		}
		return 0
	}
	s.advanceClock(outageTime)
	if s.findEntries(abandoned) != nil {
		s.fail("%s was committed after its client had disconnected", abandoned.text)
	}
}

// Only votes hold the entry, because its author cannot persist it.
func runPowerLossAndWipe(s script) {
	author, other, _ := s.start()
	author.fullUntil = time.Now().Add(time.Second)
	s.delayRequest = func(_, _ *simulatedNode, request any) time.Duration {
		if _, isNotification := request.(*notifyRequest); isNotification {
			return outageTime
		}
		return 0
	}
	s.commitAndCutOff(author, addColumnKind)
	author.cutUntil, s.delayRequest = time.Time{}, nil
	s.wipeRegistry()
	s.restartNodes(s.nodes...)
	s.mustExecute(other, dropPartitionKind)
}

func runRestartWithOneNodeDown(s script) {
	first, second, third := s.start()
	s.afterProposal = func(*simulatedNode) { s.stopNodes(first, second, third) }
	s.execute(first, addColumnKind)
	s.restartNodes(second, third)
	s.mustExecute(second, createKind)
}

func runRollbackWithOneNodeDown(s script) {
	first, second, _ := s.start()
	s.takeBackups()
	s.mustExecute(first, dropTableKind)
	s.stopNodes(first)
	s.restoreSnapshot(s.snapshot, s.createRandom())
	s.mustExecute(second, createKind)
	if len(s.etcd.tables) != 1 {
		s.fail("the registry has keys of a dropped table")
	}
}

// missStatements makes the third node miss statements, after backups of everything. All of shard 1 is then stopped.
func (s script) missStatements(kinds ...statementKind) (first, second, lagging *simulatedNode) {
	first, second, lagging = s.start()
	s.takeBackups()
	s.stopNodes(lagging)
	for _, kind := range kinds {
		s.mustExecute(first, kind)
	}
	s.stopNodes(first, second)
	return first, second, lagging
}

func runTwoEmptyDisks(s script) {
	first, second, lagging := s.missStatements(addColumnKind, dropPartitionKind)
	s.damageDisk(first, emptyDisk, 0)
	s.damageDisk(second, emptyDisk, 0)
	s.wipeRegistry()
	s.restartNodes(first, second, lagging)
	s.execute(first, dropPartitionKind)
}

func runTwoOldDisks(s script) {
	first, second, lagging := s.missStatements(addColumnKind, dropPartitionKind)
	s.damageDisk(first, oldDisk, 0)
	s.damageDisk(second, oldDisk, 0)
	s.restartNodes(first, second, lagging)
	s.requireRefusal(first, "the registry records entry")
}

func (s script) removeFile(name string, nodes ...*simulatedNode) {
	for _, n := range nodes {
		if err := n.disk.fs.Remove("/" + name); err != nil {
			s.fail("remove %s of %s: %v", name, n.Name, err)
		}
	}
}

func runTwoLostLogs(s script) {
	first, second, lagging := s.missStatements(addColumnKind, dropPartitionKind)
	s.removeFile(logFile, first, second)
	s.wipeRegistry()
	s.restartNodes(first, second, lagging)
	s.requireRefusal(first, "empty disk: s1r1, s1r2")
}

func runOldDisk(s script, damageRegistry func()) {
	holder, reverted, lagging := s.missStatements(addColumnKind)
	s.damageDisk(reverted, oldDisk, 0)
	damageRegistry()
	s.restartNodes(reverted, lagging)
	s.restore(lagging, shard.RestoreOptions{AssumeLost: []string{holder.Name}})
	s.execute(lagging, dropPartitionKind)
}

// With an untouched witness, --assume-lost suffices.
func runEmptyDisk(s script) {
	lost, erased, survivor := s.start()
	s.stopNodes(lost)
	s.damageDisk(erased, emptyDisk, time.Millisecond)
	s.advanceClock(statementTime)
	s.requireRefusal(survivor, "waiting for s1r1")
	s.restore(survivor, shard.RestoreOptions{AssumeLost: []string{lost.Name}})
	s.mustExecute(erased, addColumnKind)
}

func runEmptyDirectories(s script) {
	first, _, _ := s.start()
	s.takeBackups()
	for _, state := range []diskState{emptyDisk, oldDisk} {
		for _, n := range s.nodes {
			s.damageDisk(n, state, time.Millisecond)
		}
		s.advanceClock(statementTime)
		if state == emptyDisk {
			s.requireRefusal(first, "the registry records")
		}
	}
}

func runCatalogFilesLost(s script) {
	first, _, _ := s.start()
	s.stopNodes(s.nodes...)
	s.removeFile(logFile, s.nodes...)
	s.wipeRegistry()
	s.restartNodes(s.nodes...)
	s.requireRefusal(first, "has files of tables")
}

func runHolderReturns(s script) {
	// The lost statements use three versions, as many as the new history can use until the end of converge.
	holder, erased, lagging := s.missStatements(addColumnKind, dropPartitionKind, dropPartitionKind)
	s.damageDisk(erased, emptyDisk, 0)
	s.wipeRegistry()
	s.restartNodes(erased, lagging)
	for _, isDryRun := range []bool{true, false} {
		if text := s.restore(erased, shard.RestoreOptions{AbandonDDL: true, DryRun: isDryRun}); !strings.Contains(text, "that only s1r1") {
			s.fail("the restore does not say that it gives up the DDL of s1r1: %q", text)
		}
	}
	s.mustExecute(lagging, createKind)
	s.mustExecute(lagging, addColumnKind)
	s.restartNodes(holder)
	s.requireRefusal(lagging, "another history is on s1r1")
	s.requireRefusal(holder, "has diverged")
	catalog := lagging.process.catalog
	if isBlocked, _ := catalog.IsBlocked(); !isBlocked || catalog.IsAbandoned() || !holder.process.catalog.IsAbandoned() {
		s.fail("the metric or the readiness of the nodes hides the divergence")
	}
	s.runUnlocked(func() {
		table, err := catalog.confirmTable(context.Background(), catalog.ListTables()[1].UUID)
		defer s.lock()()
		if err != nil || !table.IsTTLSuspended {
			s.fail("a new table expires rows during a divergence, or is not confirmed: %v", err)
		}
	})
	for _, n := range []*simulatedNode{lagging, holder} {
		if text := s.restore(n, shard.RestoreOptions{AbandonDDL: true, DryRun: n == lagging}); !strings.Contains(text, "ADD COLUMN c1_") {
			s.fail("the restore does not list the DDL of s1r1: %q", text)
		}
	}
	names, _ := holder.disk.fs.List("/")
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, logFile+".abandoned") }) {
		s.fail("the diverged copy was not kept: %v", names)
	}
}

// A statement waits for a shard that has not started its table, and that returns with a forced generation.
func runStatementIsAbandoned(s script) {
	s.runUnlocked(s.startNodes)
	s.advanceClock(statementTime)
	author, isolated := s.nodes[0], s.listReplicas(3)
	author.process.startStatement(createKind, firstTable, statementTime)
	// The partition begins when the first replica has the table: the other two can start the group without it.
	for !slices.ContainsFunc(isolated, func(n *simulatedNode) bool { return len(n.disk.tables) > 0 }) {
		s.advanceClock(time.Microsecond)
	}
	s.cutOffFromNodes(outageTime, isolated...)
	author.process.startStatement(dropPartitionKind, firstTable, 2*outageTime)
	s.advanceClock(statementTime)
	if state := author.process.catalog.GetState(); state.FindTableByUUID(state.ListStoredTables()[0].UUID).IsStarted(3) {
		s.fail("the catalog of %s records the start of shard 3, expected a partition before that start", author.Name)
	}
	s.restore(isolated[0], shard.RestoreOptions{AbandonDDL: true})
	s.advanceClock(outageTime)
	s.restore(author, shard.RestoreOptions{AbandonDDL: true})
}

// checkEndState accepts any removal of a table that an abandoned entry has dropped. The other nodes still use this one.
func runHolderOfDropReturns(s script) {
	holder, erased, lagging := s.missStatements(dropTableKind)
	s.damageDisk(erased, emptyDisk, 0)
	s.wipeRegistry()
	s.restartNodes(erased, lagging)
	s.restore(erased, shard.RestoreOptions{AbandonDDL: true})
	s.mustExecute(lagging, addColumnKind)
	clear(s.removedTables)
	s.restartNodes(holder)
	holder.process.catalog.requestSweep()
	s.advanceClock(outageTime)
	s.restore(holder, shard.RestoreOptions{AbandonDDL: true})
	s.advanceClock(statementTime)
	if len(s.removedTables) > 0 {
		s.fail("an abandoned drop has removed the files or keys of %s after the forced generation", firstTable)
	}
}

// Two shards force a generation each while they are apart. The operator keeps the one with the lower number.
func runTwoForcedGenerations(s script) {
	s.start()
	kept, abandoned := s.listReplicas(2), s.listReplicas(3)
	s.stopNodes(s.nodes...)
	var keptHead consensus.Head
	for _, nodes := range [][]*simulatedNode{kept, abandoned} {
		s.wipeRegistry()
		s.restartNodes(nodes...)
		s.restore(nodes[0], shard.RestoreOptions{AbandonDDL: true})
		keptHead = cmp.Or(keptHead, nodes[0].process.catalog.current.Load().history.GetHead())
		s.advanceClock(statementTime)
		s.stopNodes(nodes...)
	}
	s.restartNodes(s.nodes...)
	var errorText string
	s.runUnlocked(func() { _, errorText = s.runRestore(abandoned[0], shard.RestoreOptions{AbandonDDL: true}) })
	if !strings.Contains(errorText, "--abandon-ddl --keep-catalog ") {
		s.fail("the restore without --keep-catalog returns %s, expected a refusal that names it", errorText)
	}
	s.restore(abandoned[0], shard.RestoreOptions{AbandonDDL: true, KeptCatalog: kept[0].Name})
	for _, n := range s.nodes {
		if !n.process.catalog.current.Load().history.Contains(keptHead) {
			s.fail("%s lacks entry %s of the named copy", n.Name, keptHead)
		}
	}
}

// The old voters are cut off before they receive the entry that adds the new ones.
func runNewVoters(s script) {
	first, _, _ := s.start()
	s.delayRequest = func(source, target *simulatedNode, request any) time.Duration {
		accept, isAccept := request.(*consensus.AcceptRequest)
		_, isFetch := request.(*fetchRequest)
		_, isReport := request.(*reportRequest)
		_, isNotification := request.(*notifyRequest)
		if (isAccept && accept.Vote.Entry != nil || isNotification && source.Shard > 1) && target.Shard == 1 || (isFetch || isReport) && source.Shard == 1 && target.Shard > 1 {
			return outageTime
		}
		return 0
	}
	s.addShards(time.Millisecond)
	s.advanceClock(outageTime / 2)
	s.wipeRegistry() // An old voter that reads the witness would learn from it that it lacks an entry.
	first.process.startConfirmation()
	s.advanceClock(statementTime)
}

func runDropWithoutLastShard(s script) {
	first, _, _ := s.start()
	s.cutOff(outageTime, s.listReplicas(3)[:2]...)
	s.execute(first, dropTableKind)
}

// WRONG-923: the node of the statement does not know the last shard of the table.
func runDropThroughOutdatedClusterFile(s script) {
	s.runUnlocked(s.startNodes)
	s.advanceClock(statementTime)
	outdated := s.nodes[0]
	s.setShardCount(3)
	for _, n := range s.nodes[1:] {
		s.crashNode(n, time.Millisecond)
		s.runUnlocked(func() { s.startNode(n) })
	}
	s.advanceClock(outageTime)
	s.execute(s.nodes[1], createKind)
	s.cutOff(outageTime, s.listReplicas(3)...)
	s.execute(outdated, dropTableKind)
	s.crashNode(outdated, time.Millisecond)
}

// HANG-933: only the author has voted for its entry. The round that repairs the witness after a wipe reaches no voter.
func runVoteIsSupersededOnlyInWitness(s script) {
	author, _, _ := s.start()
	s.delayRequest = func(source, target *simulatedNode, request any) time.Duration {
		if _, isAccept := request.(*consensus.AcceptRequest); isAccept && target != author {
			return 20 * outageTime
		}
		return 0
	}
	s.execute(author, addColumnKind)
	s.cutOff(outageTime, author)
	s.advanceClock(outageTime / 4)
	s.wipeRegistry()
	s.advanceClock(outageTime / 2)
	s.delayRequest = nil
	s.advanceClock(outageTime)
	if _, err := s.confirmFirstTable(author); err != nil {
		s.fail("%s cannot confirm the catalog without a fault: %v", author.Name, err)
	}
}

func runCreatorDies(s script) {
	author, other, _ := s.start()
	s.stopNodes(s.listReplicas(3)...)
	s.commitAndCutOff(author, createKind)
	s.advanceClock(outageTime / 2)
	if tables := other.process.catalog.GetState().ListTables(); len(tables) != 2 || !slices.Equal(tables[1].UnstartedShards, []int{3}) {
		s.fail("a started group is not recorded")
	}
}

// writeLegacyCatalogs gives each node a catalog of format 1, with a database that is named after its version.
func (s script) writeLegacyCatalogs(versions ...int) {
	for index, version := range versions {
		records := migration.Records{"version": fmt.Append(nil, version), "database/d": fmt.Appendf(nil, `{"name":"d%d"}`, version)}
		if err := durable.WriteFile(s.nodes[index].disk.fs, "/"+migration.FileName, manifest.EncodeValue(records)); err != nil {
			s.fail("write the catalog of format 1: %v", err)
		}
	}
}

// Every node crashes at some file operation of the migration. Version 7 is on one node only, so format 1 had not committed it.
// The others may therefore migrate version 6, but only if that node has failed a request for its report after migrationTimeout.
func runMigration(s script) {
	s.writeLegacyCatalogs(5, 6, 6, 6, 7, 5)
	holder := s.nodes[4]
	// lacksHolder has the processes whose last request for the report of holder was sent while that was down.
	lacksHolder, isHolderOmitted := map[*simulatedProcess]bool{}, false
	s.delayRequest = func(source, target *simulatedNode, request any) time.Duration {
		if _, isReport := request.(*reportRequest); isReport && target == holder {
			lacksHolder[source.process] = holder.process == nil
		}
		if accept, isAccept := request.(*consensus.AcceptRequest); isAccept && source.process != nil && accept.Vote.Base.Index == 0 {
			if entry, err := consensus.DecodeEntry(accept.Vote.Entry); err == nil && entry.LegacyVersion == 6 && lacksHolder[source.process] {
				isHolderOmitted = isHolderOmitted || time.Since(source.process.startTime) >= migrationTimeout
			}
		}
		return 0
	}
	s.runUnlocked(s.startNodes)
	for _, n := range s.nodes {
		n.process.crashCountdown = 1 + s.createRandom(n.Name).IntN(24)
	}
	s.advanceClock(3 * outageTime)
	hasDatabase := func(n *simulatedNode, name string) bool {
		return n.process != nil && n.process.catalog.GetState().FindDatabase(name) != nil
	}
	for _, n := range s.nodes {
		expectedDatabase, expectsFile := "d7", isHolderOmitted && n == holder
		if isHolderOmitted && n != holder {
			expectedDatabase = "d6"
		}
		if _, err := n.disk.fs.Stat("/" + migration.FileName); (err == nil) != expectsFile || !hasDatabase(n, expectedDatabase) {
			s.fail("%s has not migrated as expected: database %s, file of format 1 present: %t", n.Name, expectedDatabase, expectsFile)
		}
	}
	if isHolderOmitted {
		s.requireRefusalOf(s.nodes[0], createKind, "another history is on "+holder.Name) // The migrated catalog lacks firstTable.
		s.profile.hasOperator = true                                                     // Only --abandon-ddl ends the divergence.
	}
}

func runMigrationWithoutNewestCopy(s script) {
	s.writeLegacyCatalogs(6, 6, 7)
	s.restartNodes(s.nodes[:2]...)
	s.advanceClock(migrationTimeout - time.Since(s.nodes[0].process.startTime) - time.Millisecond)
	if len(s.nodes[0].process.catalog.current.Load().history) > 0 {
		s.fail("the catalog was migrated without %s before migrationTimeout", s.nodes[2].Name)
	}
	s.advanceClock(statementTime)
	s.mustExecute(s.nodes[0], createKind)
	s.restartNodes(s.nodes[2])
	s.requireRefusal(s.nodes[0], "another history is on s1r3")
}

func runMigrationWithAssumedLoss(s script) {
	s.writeLegacyCatalogs(6, 6, 6)
	s.restartNodes(s.nodes[:2]...)
	s.restore(s.nodes[1], shard.RestoreOptions{AssumeLost: []string{s.nodes[2].Name}})
	if process := s.nodes[1].process; len(process.catalog.current.Load().history) == 0 || time.Since(process.startTime) >= migrationTimeout {
		s.fail("the restore has not migrated the catalog before migrationTimeout")
	}
	s.restartNodes(s.nodes[2])
}

// runWaits returns the errors of WaitForDDL and of a statement that changes nothing.
func (s script) runWaits(n *simulatedNode) (waitError, statementError error) {
	catalog := n.process.catalog
	s.runUnlocked(func() {
		_, waitError = catalog.WaitForDDL(s.ctx, func(state *ddl.State) ([]*schema.Table, error) { return state.ListStoredTables(), nil })
		statementError = catalog.Execute(s.ctx, &sql.CreateTable{Table: sql.TableName{Name: firstTable}, IfNotExists: true}, "")
	})
	return waitError, statementError
}

// The drop is in the witness alone, from which any voter commits it after the outage.
func runWaitDuringRegistryOutage(s script) {
	author, other, _ := s.start()
	s.afterProposal = func(*simulatedNode) {
		s.etcd.downUntil = time.Now().Add(2 * outageTime)
		s.stopNodes(author)
	}
	s.execute(author, dropTableKind)
	if waitError, statementError := s.runWaits(other); waitError == nil || statementError == nil {
		s.fail("errors %v and %v while a drop is undecided, expected two", waitError, statementError)
	}
}

// A write of the witness that is still on its way is conditional on the value that it has read.
func runWaitFencesLateProposal(s script) {
	first, _, _ := s.start()
	previous := s.etcd.witness
	if waitError, statementError := s.runWaits(first); waitError != nil || statementError != nil {
		s.fail("errors %v and %v without a fault", waitError, statementError)
	}
	if etcd := s.etcd.clone(); etcd.replaceWitness(previous, previous.Value, 1) {
		s.fail("a proposal from before the wait can still replace the witness")
	}
}

func runPausedVoters(s script) {
	s.start()
	author := s.listReplicas(6)[0]
	var paused []*simulatedNode
	for step := range int64(4) { // The voters that author asks first.
		paused = append(paused, s.nodes[(author.process.catalog.voterIndex.Load()+4*step)%15])
	}
	s.delayRequest = func(source, target *simulatedNode, _ any) time.Duration {
		if slices.Contains(paused, source) || slices.Contains(paused, target) {
			return outageTime
		}
		return 0
	}
	author.process.startStatement(dropPartitionKind, firstTable, outageTime).mustSucceed = true
	s.advanceClock(outageTime)
}

func runEveryNodeWaits(s script) {
	s.start()
	for index, n := range s.nodes {
		catalog := n.process.catalog
		s.runAfter(time.Duration(index+1), func() {
			err := catalog.Execute(s.ctx, &sql.CreateTable{Table: sql.TableName{Name: firstTable}, IfNotExists: true}, "")
			defer s.lock()()
			if err != nil {
				s.fail("a statement that changes nothing has failed on %s: %v", n.Name, err)
			}
		})
	}
	s.advanceClock(outageTime)
}

// Of the two disks with a statement, one is not mounted, and the other is an old copy.
func runEmptyAndOldDiskAndWipe(s script) {
	holder, reverted, lagging := s.missStatements(addColumnKind)
	disk := holder.disk
	holder.disk = newSimulatedDisk()
	s.damageDisk(reverted, oldDisk, 0)
	s.wipeRegistry()
	s.restartNodes(holder, reverted, lagging)
	s.requireRefusal(lagging, "empty disk: s1r1")
	s.stopNodes(holder)
	holder.disk = disk
	s.restartNodes(holder)
	s.mustExecute(lagging, dropPartitionKind)
}

func runEmptyDiskAndWipe(s script) {
	erased, second, third := s.start()
	s.stopNodes(second, third)
	s.damageDisk(erased, emptyDisk, 0)
	s.wipeRegistry()
	s.restartNodes(erased, second, third)
	s.requireRefusal(second, "empty disk: s1r1")
	s.restore(second, shard.RestoreOptions{AssumeLost: []string{erased.Name}})
	s.mustExecute(erased, addColumnKind)
}

func runShardRestoreNotifiesOnlyItsShard(s script) {
	first, _, _ := s.start()
	author, lagging := s.listReplicas(2)[0], s.listReplicas(2)[2]
	s.cutOff(statementTime, lagging)
	s.mustExecute(first, createKind)
	notificationCount := 0
	s.delayRequest = func(source, _ *simulatedNode, request any) time.Duration {
		if _, isNotification := request.(*notifyRequest); isNotification && source == author {
			notificationCount++
		}
		return 0
	}
	s.restore(author, shard.RestoreOptions{NotifiedShard: author.Shard})
	if tableCount := len(lagging.process.catalog.ListTables()); tableCount != 2 || notificationCount != 3 {
		s.fail("%s has %d tables after %d notifications, expected 2 after 3", lagging.Name, tableCount, notificationCount)
	}
}

func runRestoreNotifiesNodes(s script) {
	first, _, lagging := s.start()
	s.cutOff(statementTime, lagging)
	s.mustExecute(first, createKind)
	s.restore(first, shard.RestoreOptions{})
	if tableCount := len(lagging.process.catalog.ListTables()); tableCount != 2 {
		s.fail("%s has %d tables after the restore, expected 2", lagging.Name, tableCount)
	}
}
