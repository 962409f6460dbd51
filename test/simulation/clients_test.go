package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

type clients struct {
	inserts             []*insert
	leader              int // The replica that last answered as the leader.
	runningCount        int
	abandonedTickets    []manifest.Ticket
	salvageLookupTicket manifest.Ticket // The last that the writer of a token has seen.
	lastCommitAt        time.Duration   // When the last commit of an insert or a replay was answered.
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

func (g *group) createInsertInto(partitionIDs ...string) *insert {
	created := &insert{number: uint16(len(g.clients.inserts)), partitions: partitionIDs, expiresAt: neverExpires}
	g.clients.inserts = append(g.clients.inserts, created)
	return created
}

func (g *group) createInsert() *insert {
	created := g.createInsertInto()
	for _, index := range g.random.Perm(partitionCount - 1)[:pick(g.random, 1, 1, 2, 3)] {
		created.partitions = append(created.partitions, partitions[index])
	}
	if g.chance(0.2) {
		created.window = pick(g.random, manifest.Window{Count: 3}, manifest.Window{Seconds: 1}, manifest.Window{Seconds: 3, Count: 20})
	}
	for created.isRouted = !g.profile.grows; created.isRouted && g.routeInsert(created) != g; {
		created.nonce++
	}
	// The TTL drops only whole parts, so the rows that expire are concentrated in one partition.
	if slices.Contains(created.partitions, partitions[0]) && g.chance(0.9) {
		created.expiresAt = g.now + g.randomDuration(4*time.Second) - 2*time.Second
	}
	return created
}

// routeInsert returns the group to which a node sends an attempt of i that names no shard.
func (w *world) routeInsert(i *insert) *group {
	return w.groups[identity.SelectShard(i.getBlock().ID, len(w.groups))-1]
}

// sendInsert sends new inserts and retries. Several are combined into one entry, as a node does with concurrent ones.
func (g *group) sendInsert() {
	var combined []*insert
	for range pick(g.random, 1, 1, 1, 2, 3) {
		earlier := g.clients.inserts
		if len(earlier) == 0 || g.chance(0.6) {
			combined = append(combined, g.createInsert())
			continue
		}
		retry := *earlier[len(earlier)-1-g.random.IntN(min(len(earlier), pick(g.random, 3, len(earlier))))]
		if !retry.stream.IsZero() { // Like a late retry, it can go to a shard from which the stream has moved.
			combined = append(combined, &retry)
			continue
		}
		if retry.window == (manifest.Window{}) && g.chance(0.05) {
			retry.content++
		}
		if retry.number%8 == 0 && retry.prefix != copyPrefix {
			retry.shift = g.random.IntN(2)
		}
		if routed := g.routeInsert(&retry); routed != g && retry.isRouted {
			g.fail("the retry of block %d is sent to shard %d", retry.number, routed.shard)
		}
		combined = append(combined, &retry)
	}
	if local := g.pickNode().disk.catalog; local != nil {
		g.startInserts(combined, local.version, g.random.IntN(2), ignoreReply)
	}
}

// startInserts saves inserts, which were planned at tableVersion, as one entry.
func (g *group) startInserts(inserts []*insert, tableVersion uint64, retryCount int, finish func(replication.Reply)) {
	g.startInsertsWithResults(inserts, tableVersion, retryCount, func(reply replication.Reply, _ *insertion.Insertion) { finish(reply) })
}

func (g *group) startInsertsWithResults(inserts []*insert, tableVersion uint64, retryCount int, finish func(replication.Reply, *insertion.Insertion)) {
	run := g.newClientRun(inserts, tableVersion, false, finish)
	run.retryCount = retryCount
	run.startAttempt()
}

// newClientRun returns a run that the caller must start.
func (g *group) newClientRun(inserts []*insert, tableVersion uint64, isVersionExact bool, finish func(replication.Reply, *insertion.Insertion)) *insertRun {
	var blocks []manifest.Block
	for _, i := range inserts {
		blocks = append(blocks, i.getBlock())
	}
	run := &insertRun{group: g, decisions: insertion.New(blocks, tableVersion, isVersionExact)}
	var built []builtPart
	run.build = func(selections []insertion.Selection) []builtPart {
		parts := g.buildParts(inserts, selections)
		built = append(built, parts...)
		return parts
	}
	run.observe = func(a *attempt) { g.oracle.observeAttempt(inserts, run.decisions, a) }
	run.finish = func(reply replication.Reply) {
		if reply.Code == reservation.VersionPassed {
			g.recordCoverage("fenced insert")
		}
		if reply.Outcome != replication.Done && !run.decisions.IsUnknown() {
			g.oracle.observeRefusal(built)
		}
		g.clients.runningCount--
		finish(reply, run.decisions)
	}
	g.clients.runningCount++
	return run
}

func (g *group) buildParts(inserts []*insert, selections []insertion.Selection) []builtPart {
	parts := make([]builtPart, len(storedPartitions))
	for _, selection := range selections {
		i := inserts[selection.Block]
		block := i.getBlock()
		block.Window, block.Generation = manifest.Window{}, selection.Generation
		for rowSet := range i.partitions {
			partition := i.getPartition(rowSet)
			if slices.Contains(selection.SavedPartitions, partition) {
				continue
			}
			s := &share{
				key: i.getKey(selection.Generation, rowSet), insert: i, block: block, partition: partition,
				attemptID: g.random.Uint64(), rowCount: 1 + g.random.Uint64N(9), version: selection.TableVersion, builtAt: g.now,
			}
			if g.profile.isScripted {
				s.rowCount = 1
			}
			part := &parts[getPartitionIndex(partition)]
			part.records, part.blocks = append(part.records, insertRecord{share: s, tableVersion: selection.TableVersion}), append(part.blocks, selection.Block)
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
