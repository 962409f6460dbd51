package simulation

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	maxGrownShardCount = 4
	// firstTokenNumber is above the numbers that one shard gives its own inserts.
	firstTokenNumber = 30000
)

// tokens are the inserts that name no shard in a table that grows. The inserts of a group then name that group.
type tokens struct {
	inserts []*insert
}

func (w *world) startGrowth() {
	w.repeatDuringFaults(pick(w.random, 30*time.Millisecond, 120*time.Millisecond), w.sendToken)
	w.repeatDuringFaults(200*time.Millisecond, w.sendQuery)
	w.repeatDuringFaults(pick(w.random, 1500*time.Millisecond, 4*time.Second), func() {
		w.pickNode().executeStatement(formatAddShards(min(len(w.groups)+pick(w.random, 1, 1, 2), maxGrownShardCount)))
	})
}

func formatAddShards(shardCount int) string {
	return fmt.Sprint("ALTER TABLE t ADD SHARDS TO ", shardCount)
}

// startAddedGroups starts the nodes of the shards that the committed catalog has added.
func (w *world) startAddedGroups() {
	for len(w.groups) < len(w.catalog.committed.tables) {
		w.recordCoverage("added shard")
		for index, backup := range w.etcd.history {
			w.etcd.history[index].prefixes = slices.Insert(slices.Clone(backup.prefixes), len(w.groups), keySpace{})
		}
		w.appendGroup().startNodes()
	}
}

// mayStart reports whether the catalog may record the start of g.
func (g *group) mayStart() bool {
	table := g.catalog.committed.getDefinition()
	return slices.ContainsFunc(g.groups[:table.GetOriginalShardCount()], func(original *group) bool {
		return original.oracle.completedVersion >= growth.GetStartVersion(table, g.shard)
	})
}

func (w *world) createToken(partitionIDs ...string) *insert {
	created := &insert{number: uint16(firstTokenNumber + len(w.tokens.inserts)), partitions: partitionIDs, expiresAt: neverExpires}
	w.tokens.inserts = append(w.tokens.inserts, created)
	return created
}

func (w *world) sendToken() {
	local := w.pickNode().disk.catalog
	if local == nil {
		return
	}
	if earlier := w.tokens.inserts; earlier != nil && w.chance(0.6) {
		w.saveToken(earlier[len(earlier)-1-w.random.IntN(min(len(earlier), pick(w.random, 3, len(earlier))))], local, func(bool) {})
		return
	}
	created := w.createToken()
	for _, index := range w.random.Perm(partitionCount - 1)[:pick(w.random, 1, 1, 2, 3)] {
		created.partitions = append(created.partitions, partitions[index])
	}
	if slices.Contains(created.partitions, partitions[0]) && w.chance(0.9) {
		created.expiresAt = w.now + w.randomDuration(4*time.Second) - 2*time.Second
	}
	w.saveToken(created, local, func(bool) {})
}

// saveToken makes one attempt of i under planned, as package ingest does.
func (w *world) saveToken(i *insert, planned *catalogVersion, finish func(isSaved bool)) {
	homes := growth.FindHomes(planned.getDefinition(), i.getBlock().ID)
	present := w.groups[homes.Present-1]
	ticket := present.clients.salvageLookupTicket
	w.lookUpFormerHomes(i, planned.version, homes.Former, finish, func() {
		run := present.newClientRun([]*insert{i}, planned.version, false, func(reply replication.Reply, _ *insertion.Insertion) {
			if reply.Outcome == replication.Done && homes.Former != nil {
				w.recordCoverage("token in an added shard")
			}
			finish(reply.Outcome == replication.Done)
		})
		run.approve = func(_ *attempt, selections []insertion.Selection, proceed func(bool)) {
			present.clients.salvageLookupTicket = selections[0].SalvageLookupTicket
			proceed(homes.Former == nil || len(selections[0].SavedPartitions) > 0 || selections[0].SalvageLookupTicket == ticket)
		}
		run.startAttempt()
	})
}

// lookUpFormerHomes calls continueInsert if each of shards confirms that it lacks i, and otherwise finish.
func (w *world) lookUpFormerHomes(i *insert, tableVersion uint64, shards []int, finish func(isSaved bool), continueInsert func()) {
	if len(shards) == 0 {
		continueInsert()
		return
	}
	g := w.groups[shards[0]-1]
	var absent *attempt
	run := g.newClientRun([]*insert{i}, tableVersion, true, func(reply replication.Reply, _ *insertion.Insertion) {
		if absent == nil {
			if reply.Outcome == replication.Done {
				w.recordCoverage("token in a former home")
			}
			finish(reply.Outcome == replication.Done)
			return
		}
		g.callLeader(&replication.Request{Read: &replication.Read{}}, func(_ *node, reply replication.Reply) {
			if reply.Outcome != replication.Done || reply.Position.Epoch != absent.reservation.Ticket.Epoch {
				finish(false)
				return
			}
			w.lookUpFormerHomes(i, tableVersion, shards[1:], finish, continueInsert)
		})
	})
	run.role = reservation.RetryLookup
	run.approve = func(a *attempt, selections []insertion.Selection, proceed func(bool)) {
		if !growth.HasBegun(selections[0]) {
			absent = a
		}
		isWritten := absent == nil && growth.MayWriteInFormerHome(selections[0])
		if proceed(isWritten); isWritten {
			w.recordCoverage("completion in a former home")
		}
	}
	run.startAttempt()
}

// checkOtherHomes is the insertRun.approve of an operator's replay. It refuses the batch once for each block that another home has.
func (r *salvageRun) checkOtherHomes(batch replay.Batch, a *attempt, proceed func(bool)) {
	pendingCount, isAbsent := 1, true
	finishLookup := func(isAbsentThere bool) {
		if pendingCount, isAbsent = pendingCount-1, isAbsent && isAbsentThere; pendingCount == 0 {
			proceed(isAbsent)
		}
	}
	for index, block := range batch.Blocks {
		verdict := a.reservation.Verdicts[slices.IndexFunc(batch.Blocks, func(other manifest.Block) bool { return other.ID == block.ID })]
		if r.disk.retriedBlocks[block] || len(verdict.SavedPartitions) > 0 || verdict.Kind != manifest.NewBlock || r.findRecord(batch.Sources[index][0], block).key.number < firstTokenNumber {
			continue
		}
		for _, shard := range growth.ListOtherHomes(r.history.Definition, r.shard, block) {
			pendingCount++
			r.groups[shard-1].lookUpReplayedBlock(block, r.history.Table.Version, func(isAnswered, hasRows bool) {
				if hasRows {
					r.recordCoverage("retried moved token")
					r.disk.markRetried(block)
				}
				finishLookup(isAnswered && !hasRows)
			})
		}
	}
	finishLookup(true)
}

func (d *disk) markRetried(block manifest.Block) {
	if d.retriedBlocks == nil {
		d.retriedBlocks = map[manifest.Block]bool{}
	}
	d.retriedBlocks[block] = true
}

func (g *group) lookUpReplayedBlock(block manifest.Block, tableVersion uint64, finish func(isAnswered, hasRows bool)) {
	var answered *attempt
	run := &insertRun{group: g, decisions: insertion.New([]manifest.Block{block}, tableVersion, false), role: reservation.SalvageLookup}
	run.build = func([]insertion.Selection) []builtPart { return nil }
	run.observe = func(a *attempt) { answered = a }
	run.finish = func(reply replication.Reply) {
		isAnswered := reply.Outcome == replication.Done
		hasRows := isAnswered && answered.reservation.Verdicts[0].Kind != manifest.NewBlock
		finish(isAnswered, hasRows)
	}
	run.startAttempt()
}

// query reads each shard of planned at another time.
type query struct {
	*world
	planned *catalogVersion
	isStale bool
	// usedShard is the highest that had acknowledged an insert at the start.
	usedShard int
	reads     map[int]*history // By shard.
}

func (w *world) newQuery(planned *catalogVersion, isStale bool) *query {
	q := &query{world: w, planned: planned, isStale: isStale, reads: map[int]*history{}}
	for _, g := range w.groups {
		if g.oracle.acknowledged.getIndex() > 0 {
			q.usedShard = g.shard
		}
	}
	return q
}

func (w *world) sendQuery() {
	if planned := w.pickNode().disk.catalog; planned != nil {
		q := w.newQuery(planned, w.chance(0.3))
		for _, g := range w.groups[:len(planned.tables)] {
			w.schedule(w.randomDuration(pick(w.random, 5*time.Millisecond, time.Second)), func() { q.readShard(g) })
		}
	}
}

func (q *query) readShard(g *group) {
	if q.isStale {
		q.readReplica(pick(q.random, g.nodes[:]...))
		return
	}
	g.callLeader(&replication.Request{Read: &replication.Read{}}, func(leader *node, reply replication.Reply) {
		if reply.Outcome == replication.Done && leader.applied.model.version >= q.planned.version {
			q.readReplica(leader)
		}
	})
}

// readReplica applies the checks of a fragment, and those of the oracle after the last one.
func (q *query) readReplica(n *node) {
	var logged schema.Table
	if !n.isRunning() || json.Unmarshal(n.machine.Manifest().Definition, &logged) != nil || q.planned.version < logged.FenceVersion {
		return
	}
	if growth.CheckRead(q.planned.getDefinition().LastDropVersion, &logged) != nil {
		q.recordCoverage("read across a drop")
		return
	}
	if q.reads[n.shard] = n.applied; len(q.reads) < len(q.planned.tables) {
		return
	}
	if q.recordCoverage("query"); !q.isStale && q.usedShard > len(q.reads) {
		q.fail("a query at version %d has read %d shards, but shard %d had acknowledged an insert", q.planned.version, len(q.reads), q.usedShard)
	}
	q.checkTokens("a query", q.reads)
}

// checkTokens fails if the histories, by shard, have one row set twice.
func (w *world) checkTokens(subject string, histories map[int]*history) {
	shards := map[rowKey]int{}
	for shard := 1; shard <= len(histories); shard++ {
		for s := range histories[shard].model.iterateShares {
			if s.key.number < firstTokenNumber {
				continue
			}
			if former := shards[s.key]; former != 0 {
				w.fail("%s counts %s in shards %d and %d", subject, s.key, former, shard)
			}
			shards[s.key] = shard
		}
	}
}

// recordLoss plays the timer of a leader's node.
func (g *group) recordLoss() {
	for _, n := range g.nodes {
		if !n.isRunning() {
			continue
		}
		if position, isNeeded := n.machine.FindUnrecordedLoss(); isNeeded {
			n.commitCatalogChange(func(v *catalogVersion) *catalogVersion {
				if change := planStatementChange(v.state, &ddl.RecordLoss{TableUUID: tableUUID, Shard: g.shard, Position: position}); change != nil {
					g.recordCoverage("recorded loss")
					return v.applyChange(change)
				}
				return nil
			})
		}
	}
}

func (w *world) checkFinalTokens() {
	histories := map[int]*history{}
	for _, g := range w.groups {
		histories[g.shard] = g.nodes[0].applied
	}
	w.checkTokens("the table", histories)
}
