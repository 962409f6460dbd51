package simulation

import (
	"cmp"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

type clients struct {
	leader           int // The replica that last answered as the leader.
	runningCount     int
	isAvoided        bool // Inserts that can be handed off do not ask the shard. Only scenarios set it.
	abandonedTickets []manifest.Ticket
	lastCommitAt     time.Duration // When the last commit of an insert or a replay was answered.
}

// callLeader sends request to the last known leader, or sometimes to any replica, such as a deposed one.
func (g *group) callLeader(request *replication.Request, respond func(*node, replication.Reply)) {
	n := g.nodes[g.clients.leader]
	if g.hasFaults && g.chance(0.2) {
		n = pick(g.random, g.nodes[:]...)
	}
	n.submit(request, func(reply replication.Reply) {
		if reply.Epoch != 0 {
			g.clients.leader = n.replica
		} else if g.clients.leader == n.replica {
			g.clients.leader = (n.replica + 1) % replicaCount
		}
		respond(n, reply)
	})
}

func (w *world) createInsertInto(partitionIDs ...string) *insert {
	number := uint16(len(w.inserts))
	w.inserts = append(w.inserts, &insert{number: number, routingNumber: number, partitions: partitionIDs, expiresAt: neverExpires})
	return w.inserts[number]
}

func (w *world) getHome(i *insert) int {
	return w.catalog.committed.shards.GetHome(makeBlockID(i.routingNumber))
}

func (g *group) createInsert() *insert {
	created := g.createInsertInto()
	for _, index := range g.random.Perm(partitionCount - 1)[:pick(g.random, 1, 1, 2, 3)] {
		created.partitions = append(created.partitions, partitions[index])
	}
	if g.chance(0.2) {
		created.window = pick(g.random, manifest.Window{Count: 3}, manifest.Window{Seconds: 1}, manifest.Window{Seconds: 2}, manifest.Window{Seconds: 3, Count: 20})
	}
	switch earlier := g.pickInsert(); {
	case g.chance(0.15):
		created.namedShard, created.isVersion1 = g.shard, g.getHome(created) == g.shard && g.chance(0.8)
	case g.chance(0.1):
		created.routingNumber |= 1 << 15 // No block has this ID.
	case g.chance(0.1) && earlier.namedShard == 0:
		created.routingNumber = earlier.routingNumber
	}
	// The TTL drops only whole parts, so the rows that expire are concentrated in one partition.
	if slices.Contains(created.partitions, partitions[0]) && g.chance(0.9) {
		created.expiresAt = g.now + g.randomDuration(4*time.Second) - 2*time.Second
	}
	return created
}

func (w *world) pickInsert() *insert {
	count := len(w.inserts)
	return w.inserts[count-1-w.random.IntN(min(count, pick(w.random, 3, count)))]
}

// sendInsert sends new inserts and retries. Several are combined into one entry, as a node does with concurrent ones.
func (g *group) sendInsert() {
	var combined []*insert
	hasAliases, earlierCount := g.chance(0.3), len(g.inserts)
	for range pick(g.random, 1, 1, 1, 2, 3) {
		if len(g.inserts) == 0 || !g.chance(g.retryRate) {
			combined = append(combined, g.createInsert())
			continue
		}
		retry := *g.pickInsert()
		if retry.namedShard != 0 && (retry.namedShard != g.shard || retry.isVersion1) {
			continue
		}
		if retry.window == (manifest.Window{}) && g.chance(0.05) {
			retry.content++
		}
		if retry.number%8 == 0 && !retry.isVersion1 { // Without a PartitionSetHash, a move can go unnoticed.
			retry.shift = g.random.IntN(2)
		}
		retry.hasAlias = hasAliases && retry.window != manifest.Window{} && int(retry.number) < earlierCount
		combined = append(combined, &retry)
	}
	if local := g.pickNode().disk.catalog; local != nil && combined != nil && g.shard <= local.shards.Count {
		g.startInserts(combined, local.version, g.random.IntN(2), ignoreReply)
	}
}

// startInserts saves inserts, which were planned at tableVersion, and proposes g as their owner.
func (g *group) startInserts(inserts []*insert, tableVersion uint64, retryCount int, finish func(replication.Reply)) {
	run := &insertRun{world: g.world, tableVersion: tableVersion, shards: g.getShards(tableVersion), retryCount: retryCount}
	run.mayHandOff = !g.hasFaults || g.chance(0.8)
	for _, i := range inserts {
		run.blocks = append(run.blocks, i.getBlock())
	}
	run.build = func(selections []insertion.Selection) []builtPart { return g.buildParts(inserts, selections) }
	run.observe = func(a *attempt) { a.hop.oracle.observeAttempt(inserts, a) }
	run.observeRefusal = func(h *hop) { h.oracle.observeRefusal(h.built) }
	run.finish = func(reply replication.Reply) {
		if reply.Code == replication.VersionPassed {
			g.recordCoverage("fenced insert")
		}
		for _, i := range inserts {
			if i.isVersion1 {
				i.namedShard = 0
			}
		}
		g.clients.runningCount--
		finish(reply)
	}
	g.clients.runningCount++
	run.start(g)
}

func (g *group) buildParts(inserts []*insert, selections []insertion.Selection) []builtPart {
	parts := make([]builtPart, 2*partitionCount)
	for _, selection := range selections {
		i := inserts[selection.Block]
		block := i.getBlock()
		block.Window, block.Generation, block.Handoff = manifest.Window{}, selection.Generation, selection.Handoff
		for rowSet := range i.partitions {
			partition := i.getPartition(rowSet)
			if slices.Contains(selection.SavedPartitions, partition) {
				continue
			}
			s := &share{
				key: i.getKey(cmp.Or(uint32(block.Handoff.AcceptedAt), block.Generation), rowSet), insert: i, handoff: block.Handoff, partition: partition,
				attemptID: g.random.Uint64(), rowCount: 1 + g.random.Uint64N(9), version: selection.TableVersion,
			}
			if g.profile.isScripted {
				s.rowCount = 1
			}
			part := &parts[getPartitionIndex(selection.GetPartition(partition))]
			part.records = append(part.records, insertRecord{s, &block, selection.TableVersion, selection.IsPending})
			part.blocks = append(part.blocks, selection.Block)
			if len(part.records) > 1 {
				g.recordCoverage("combined part")
			}
		}
	}
	return slices.DeleteFunc(parts, func(part builtPart) bool { return part.records == nil })
}

// sendRead confirms a position at the leader, and reads at any replica.
func (g *group) sendRead() {
	reader, acknowledged, completedVersion := pick(g.random, g.nodes[:]...), g.oracle.acknowledged, g.oracle.completedVersion
	g.callLeader(&replication.Request{Read: &replication.Read{}}, func(leader *node, reply replication.Reply) {
		if reply.Outcome == replication.Done {
			g.oracle.checkConfirmedRead(leader.applied.getAncestor(reply.Position.Index), acknowledged, completedVersion)
		}
		g.schedule(g.getLatency(), func() { g.oracle.checkRead(reader) })
	})
}

// runMaintenance runs OPTIMIZE, the TTL or the sweep of the block ID index.
func (g *group) runMaintenance() {
	n := pick(g.random, g.nodes[g.clients.leader], pick(g.random, g.nodes[:]...))
	optimize := func() { n.submit(&replication.Request{Optimize: new("")}, ignoreReply) }
	n.deliver(n.process, pick(g.random, optimize, n.expireParts, n.expireParts, n.sweepBlockIndex))
}
