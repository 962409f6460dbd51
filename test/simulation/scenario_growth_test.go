package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var growthScenarios = []scenario{
	{name: "retry-after-growth", run: runRetryAfterGrowth},
	{name: "attempt-from-before-growth", run: runAttemptFromBeforeGrowth},
	{name: "query-from-before-growth", run: runQueryFromBeforeGrowth},
	{name: "reload-during-query", run: runReloadDuringQuery},
	{name: "salvage-of-moved-token", holdsInserts: true, run: runSalvageOfMovedToken},
	{name: "late-disk-of-added-shard", holdsInserts: true, run: runLateDiskOfAddedShard},
	{name: "second-fork-of-former-home", holdsInserts: true, destroysRows: true, run: runSecondForkOfFormerHome},
	{name: "reads-beside-abandoned-branch", holdsInserts: true, run: runReadsBesideAbandonedBranch},
	{name: "stale-read-of-unproven-parts", holdsInserts: true, destroysRows: true, run: runStaleReadOfUnprovenParts},
}

const (
	growthPath = "protocol/growth/rules.go"
	inTwoHomes = "counts block .* in shards 1 and 2"
	addShard   = "ALTER TABLE t ADD SHARDS TO 2"
)

var growthMutations = []mutation{
	{"growth-former-homes", "retry-after-growth", inTwoHomes, []edit{{"protocol/growth/homes.go", "append(homes.Former, homes.Present), shard", "nil, shard"}}},
	{"growth-partial", "retry-after-growth", inTwoHomes, []edit{
		{growthPath, "return len(selection.SavedPartitions)+len(selection.ExpiredPartitions)", "return len(selection.ExpiredPartitions)"},
	}},
	{"growth-fence", "attempt-from-before-growth", "planned at version", []edit{
		{growthPath, "table.ShardCount, table.FenceVersion = shardCount, table.Version", "table.ShardCount = shardCount"},
	}},
	{"growth-start", "query-from-before-growth", "shard 2 had acknowledged", []edit{{growthPath, "version = growth.Version", "version = 0"}}},
	{"growth-read-after-drop", "reload-during-query", inTwoHomes, []edit{{growthPath, "case plannedDropVersion < logged.LastDropVersion:", "case false:"}}},
	{"growth-stale-read", "reload-during-query", inTwoHomes, []edit{{growthPath, "case plannedDropVersion > logged.LastDropVersion:", "case false:"}}},
	{"growth-salvage", "salvage-of-moved-token", inTwoHomes, []edit{{"protocol/replay/classify.go", "if history.hasMoved(candidate) {", "if false {"}}},
	{"growth-present-home", "late-disk-of-added-shard", inTwoHomes, []edit{{growthPath, "return others != nil", "return false"}}},
	{"growth-second-fork", "second-fork-of-former-home", inTwoHomes, []edit{{"protocol/inventory/unproven.go", "state.LacksRecordedLoss(table) && mayLackDrops", "false"}}},
	{"growth-kept-parts", "second-fork-of-former-home", inTwoHomes, []edit{{"protocol/inventory/unproven.go", " || c.KeepsOthers && part.NeedsSalvage", ""}}},
	{"growth-loss-record", "second-fork-of-former-home", inTwoHomes, []edit{{"protocol/reservation/roles.go", " || !shard.State.HasLoss() {", " || true {"}}},
	{"growth-loss-fences-reads", "reads-beside-abandoned-branch", inTwoHomes, []edit{{catalogDirectory + "ddl/loss.go", "if record.FencesReads {", "if false {"}}},
	{"growth-loss-fences-unproven-parts", "stale-read-of-unproven-parts", inTwoHomes, []edit{{catalogDirectory + "ddl/loss.go", "if record.FencesReads {", "if false {"}}},
	{"growth-replay", "salvage-of-moved-token", inTwoHomes, []edit{{growthPath, "return slices.Delete(homes, index, index+1)", "return nil"}}},
}

// createMovingToken returns an insert whose token leaves shard 1 when the table gets a second shard.
func (s *script) createMovingToken(partitionIDs ...string) *insert {
	created, table := s.createToken(partitionIDs...), &schema.Table{ShardCount: 2, Growths: []schema.Growth{{PreviousShardCount: 1}}}
	for computed := 0; computed != 2; computed = growth.FindHomes(table, created.getBlock().ID).Present {
		created.nonce++
	}
	return created
}

func (s *script) attemptToken(i *insert, planned *catalogVersion) (isSaved bool) {
	var result *bool
	s.saveToken(i, planned, func(isSaved bool) { result = &isSaved })
	s.waitFor("the attempt ends", func() bool { return result != nil })
	return *result
}

func (s *script) retryToken(i *insert) *insert {
	s.waitFor("a token is saved", func() bool { return s.attemptToken(i, s.catalog.committed) })
	return i
}

func runRetryAfterGrowth(s *script, _, _, _ *node) {
	whole, partial := s.retryToken(s.createMovingToken("3")), s.retryToken(s.createMovingToken("1", "2"))
	s.execute(addShard)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.retryToken(whole)
	s.retryToken(partial)
}

func runAttemptFromBeforeGrowth(s *script, _, _, _ *node) {
	earlier := s.catalog.committed
	s.execute(addShard)
	s.attemptToken(s.retryToken(s.createMovingToken("1")), earlier)
}

// The first shard does not learn of the growth, so the second must not begin to take inserts.
func runQueryFromBeforeGrowth(s *script, _, _, _ *node) {
	earlier := s.catalog.committed
	for _, n := range s.nodes {
		n.catalogDownUntil = s.now + 3*electionTime
	}
	grown := earlier.planStatement(addShard)
	s.createProposal(grown, 0, nil)
	s.observeCommitted(grown)
	s.startAddedGroups()
	s.runFor(electionTime)
	added := &script{s.groups[1]}
	for range replicaCount {
		added.startAttempt(added.createInsertInto("1"))()
	}
	s.newQuery(earlier, false).readShard(s.group)
	s.runFor(deliveryTime)
}

// Each query reads the first shard before a drop, and the second after the retry has gone there.
func runReloadDuringQuery(s *script, r1, r2, r3 *node) {
	reloaded := s.retryToken(s.createMovingToken("1"))
	s.execute(addShard)
	s.retryToken(s.createMovingToken("2"))
	s.waitForSync(r1, r2, r3)
	slow := s.newQuery(s.catalog.committed, false)
	slow.readReplica(r1)
	s.isolate(r3)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.retryToken(reloaded)
	stale := s.newQuery(s.catalog.committed, true)
	stale.readReplica(r3)
	stale.readReplica(s.groups[1].nodes[s.groups[1].clients.leader])
	slow.readShard(s.groups[1])
	s.runFor(deliveryTime)
}

// loseMovedTokens saves count inserts whose tokens then move, and continues the shard without them. Only holder, which stays down, has them.
func (s *script) loseMovedTokens(count int, erased, holder, survivor *node) (lost []*insert) {
	survivor.crash()
	for range count {
		lost = append(lost, s.retryToken(s.createMovingToken("1")))
	}
	s.execute(addShard)
	holder.crash()
	s.wipeRegistry("")
	s.restartWithDisk(erased, newDisk())
	survivor.start()
	s.assumeLost(survivor, erased, holder)
	return lost
}

// A fork loses two inserts whose tokens then move. The client repeats one, and the operator has to replay the other.
func runSalvageOfMovedToken(s *script, r1, r2, r3 *node) {
	s.retryToken(s.loseMovedTokens(2, r1, r2, r3)[0])
	r2.start()
}

// Each home loses its attempt of a token in a fork. The operator replays the first, and only then does the disk with the second return.
func runLateDiskOfAddedShard(s *script, r1, r2, r3 *node) {
	moved := s.loseMovedTokens(1, r1, r2, r3)[0]
	added := &script{s.groups[1]}
	s.retryToken(s.createMovingToken("2"))
	added.waitForSync(added.nodes[:]...)
	holder := added.nodes[added.clients.leader]
	erased, survivor := added.nodes[(holder.replica+1)%replicaCount], added.nodes[(holder.replica+2)%replicaCount]
	survivor.crash()
	s.retryToken(moved)
	added.waitForSync(holder, erased)
	holder.crash()
	lateDisk := holder.disk.copyAsOld()
	added.wipeRegistry("")
	added.restartWithDisk(erased, newDisk())
	survivor.start()
	added.assumeLost(survivor, erased, holder)
	added.restartWithDisk(holder, newDisk())
	added.waitForSync(added.nodes[:]...)

	r2.start()
	s.waitFor("the first attempt is held", func() bool { return len(r2.disk.held) > 0 })
	s.waitFor("the operator has replayed it", func() bool {
		r2.deliver(r2.process, func() { r2.resolveHeldFiles(true) })
		return len(r2.disk.held) == 0
	})
	added.restartWithDisk(holder, lateDisk)
}

// A second forced restore adopts the history that the first has abandoned, after the retry of its insert has reached the added shard.
func runSecondForkOfFormerHome(s *script, r1, r2, r3 *node) {
	moved := s.loseMovedTokens(1, r1, r2, r3)[0]
	s.waitFor("the added shard has started", func() bool { return s.catalog.committed.tables[1].IsStarted })
	for _, n := range s.nodes { // The retry is ready before the catalog can record the loss.
		n.catalogDownUntil = s.now + time.Second
	}
	s.retryToken(moved)
	s.isChoiceScripted = true
	r3.crash()
	s.wipeRegistry("")
	s.restartWithDisk(r1, newDisk())
	r2.start()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica), Choice: keepUnproven}, r2)
	s.elect(r2, r1)
	s.setCommand(nil, r2)
	s.restartWithDisk(r3, newDisk())
}

// readWithAddedShard reads shard 1 at n and shard 2 at its leader, for a stale query that is planned at planned.
func (s *script) readWithAddedShard(n *node, planned *catalogVersion) {
	stale := s.newQuery(planned, true)
	stale.readReplica(n)
	stale.readReplica(s.groups[1].nodes[s.groups[1].clients.leader])
}

// The holder returns and reaches no peer. One query is planned before the loss is recorded, and one after the retry.
func runReadsBesideAbandonedBranch(s *script, r1, r2, r3 *node) {
	moved := s.loseMovedTokens(1, r1, r2, r3)[0]
	earlier := r2.disk.catalog
	s.retryToken(moved)
	s.isolate(r2)
	r2.start()
	s.runFor(deliveryTime)
	s.readWithAddedShard(r2, earlier)
	s.readWithAddedShard(r2, s.catalog.committed)
	s.connectAll()
}

// A second forced restore adopts the abandoned history, and is read until the operator has decided about its parts.
func runStaleReadOfUnprovenParts(s *script, r1, r2, r3 *node) {
	s.retryToken(s.loseMovedTokens(1, r1, r2, r3)[0])
	s.isChoiceScripted = true
	r3.crash()
	s.wipeRegistry("")
	s.restartWithDisk(r1, newDisk())
	r2.start()
	command := replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}
	s.setCommand(&command, r2)
	s.waitFor("the parts are unproven", func() bool { return s.findUndecidedLeader() != nil })
	s.readWithAddedShard(r2, s.catalog.committed)
	s.setCommand(nil, r2)
	s.isChoiceScripted = false
	s.restartWithDisk(r3, newDisk())
}
