package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	maxShardCount = 3
	// firstCopyNumber is above the number of any insert of a client.
	firstCopyNumber    = 30000
	deliveryRetryDelay = 100 * time.Millisecond
)

// storedPartitions has partitions, and then their queued, rejected and copied forms.
var storedPartitions = func() (ids [partitionCount * (maxShardCount + 3)]string) {
	for index := range ids {
		prefixes := []string{"", "rejected-", "queued-1-", "queued-2-", "queued-3-", copyPrefix}
		ids[index] = prefixes[index/partitionCount] + partitions[index%partitionCount]
	}
	return ids
}()

// getKeyPartition returns the one of partitions that has the rows of one of storedPartitions.
func getKeyPartition(id string) string { return id[len(id)-1:] }

// queueClients is the inserts that nodes have queued in other shards than their homes.
type queueClients struct {
	numbers      map[string]uint16 // Of the copies, by shard and block ID.
	acknowledged []acknowledgedCopy
}

// acknowledgedCopy is a queued insert whose client was told that it is saved at version.
type acknowledgedCopy struct {
	*insert
	shard   *group
	version uint64
}

func (i *insert) getQueuedBlock() manifest.Block {
	block := i.origin.getBlock()
	if block.ID = insertqueue.MaskID(block.ID); i.prefix == "rejected-" {
		return replay.Rejected.ConvertBlock(block)
	}
	return block
}

// copyInsert returns origin as g stores it in the partitions with prefix.
func (g *group) copyInsert(origin *insert, prefix string) *insert {
	copied := *origin
	copied.origin, copied.prefix, copied.isRouted, copied.expiresAt = origin, prefix, false, neverExpires
	key := fmt.Sprint(g.shard, copied.getBlock().ID)
	if g.queued.numbers == nil {
		g.queued.numbers = map[string]uint16{}
	}
	if g.queued.numbers[key] == 0 {
		g.queued.numbers[key] = uint16(firstCopyNumber + len(g.queued.numbers))
	}
	copied.number = g.queued.numbers[key]
	return &copied
}

func (w *world) startQueueClients() {
	w.repeatDuringFaults(pick(w.random, 80*time.Millisecond, 400*time.Millisecond), func() { pick(w.random, w.groups...).sendQueuedInsert() })
	w.repeatDuringFaults(200*time.Millisecond, func() { w.startTableRead(func(*group) time.Duration { return w.getLatency() * 10 }) })
}

// sendQueuedInsert queues a new insert for g, or a retry. An attempt that its node has abandoned can be running in g.
func (g *group) sendQueuedInsert() {
	isToken := func(i *insert) bool {
		return i.isRouted && i.window == manifest.Window{} && i.expiresAt == neverExpires
	}
	var origin *insert
	if earlier := g.clients.inserts; len(earlier) > 0 && g.chance(0.4) {
		origin = new(*earlier[len(earlier)-1-g.random.IntN(min(len(earlier), 5))])
		if g.chance(0.1) {
			origin.content++
		}
	} else {
		origin = g.createInsert()
	}
	local := g.pickNode().disk.catalog
	if local == nil || !isToken(origin) {
		return
	}
	if g.chance(0.2) {
		g.startInserts([]*insert{origin}, local.version, 0, ignoreReply)
	}
	shards := insertqueue.ListQueueShards(origin.getBlock().ID, g.shard, len(g.groups))
	g.groups[pick(g.random, shards[0], pick(g.random, shards...))-1].startQueuedInsert(origin, local.version, func(bool) {})
}

func (g *group) startQueuedInsert(origin *insert, tableVersion uint64, finish func(isSaved bool)) {
	copied := g.copyInsert(origin, fmt.Sprint("queued-", g.routeInsert(origin).shard, "-"))
	g.startInsertsWithResults([]*insert{copied}, tableVersion, 1, func(reply replication.Reply, decisions *insertion.Insertion) {
		result := decisions.GetResult(0)
		isSaved := reply.Outcome == replication.Done && result.Kind <= insertion.Duplicate && result.DetachedPartition == ""
		if isSaved {
			g.recordCoverage("queued insert")
			g.queued.acknowledged = append(g.queued.acknowledged, acknowledgedCopy{copied, g, tableVersion})
		}
		finish(isSaved)
	})
}

func (g *group) hasQueuedInserts() bool {
	return slices.ContainsFunc(g.nodes[:], func(n *node) bool { return n.process != nil && (n.isDelivering || n.machine.ListBacklogs() != nil) })
}

// deliveryRun performs the I/O of one insertqueue.Plan, as recovery.Deliverer does.
type deliveryRun struct {
	*node
	owner    *process
	plan     insertqueue.Plan
	home     *group
	contents map[*replay.File][]insertRecord
}

func (n *node) startDelivery(p *process) {
	if p.isDelivering || p.machine.Inventory().GetTotals().Queued.PartCount == 0 || !p.machine.GetStatus().IsLeader {
		return
	}
	p.isDelivering = true
	n.postStep(deliveryStep, p, n.getLatency(), func() {
		homes := insertqueue.ListHomes(p.machine.Manifest())
		readableIndex, err := p.machine.GetReadableIndex()
		r := &deliveryRun{node: n, owner: p, contents: map[*replay.File][]insertRecord{}}
		if err != nil || homes == nil {
			r.finish()
			return
		}
		r.home = n.groups[pick(n.random, homes...)-1]
		if plans := insertqueue.PlanDeliveries(p.machine.Manifest(), r.home.shard, readableIndex, 1); plans != nil {
			r.plan = plans[0]
		}
		var files []*replay.File
		for _, queued := range r.plan.Parts {
			contents, isWhole := n.readFiles(p.machine.Inventory().ListServedIn(queued))
			if !isWhole {
				r.finish()
				return
			}
			for _, records := range contents {
				file := namedFile{records: records}.readInserts()
				file.Partition, r.contents[file], files = manifest.GetTargetPartition(file.Partition), records, append(files, file)
			}
		}
		if files == nil {
			r.finish()
			return
		}
		r.deliverBatches(replay.PlanBatches(files))
	})
}

func (r *deliveryRun) finish() {
	r.enqueueEvent(r.owner, deliveryRetryDelay, func() { r.owner.isDelivering = false })
}

func (r *deliveryRun) deliverBatches(batches []replay.Batch) {
	if len(batches) == 0 {
		r.dequeue()
		return
	}
	indexes := make([]int, len(batches[0].Blocks))
	for index := range indexes {
		indexes[index] = index
	}
	r.writeBlocks(batches[0], indexes, r.home, replay.Home, func(refused []int) {
		r.writeBlocks(batches[0], refused, r.group, replay.Rejected, func(conflicting []int) {
			if conflicting != nil {
				r.fail("%d rejected inserts conflict with each other", len(conflicting))
			}
			r.deliverBatches(batches[1:])
		})
	})
}

// listShares returns the queued shares of the block of batch with the given index.
func (r *deliveryRun) listShares(batch replay.Batch, index int) (shares []*share) {
	for file, records := range r.contents {
		for _, record := range records {
			if record.block == batch.Blocks[index] && slices.ContainsFunc(batch.Sources[index], func(source *replay.File) bool { return source.Partition == file.Partition }) {
				shares = append(shares, record.share)
			}
		}
	}
	slices.SortFunc(shares, func(a, b *share) int {
		return strings.Compare(fmt.Sprint(a.key, a.attemptID), fmt.Sprint(b.key, b.attemptID))
	})
	return shares
}

// convertInsert returns the insert of queued at the destination.
func (r *deliveryRun) convertInsert(queued *share, target replay.Destination) *insert {
	if target == replay.Rejected {
		return r.copyInsert(queued.insert.origin, "rejected-")
	}
	return queued.insert.origin
}

// writeBlocks calls next with the refused indexes. After a failure the run ends without it.
func (r *deliveryRun) writeBlocks(batch replay.Batch, indexes []int, shard *group, target replay.Destination, next func(refused []int)) {
	if indexes == nil {
		next(nil)
		return
	}
	var blocks []manifest.Block
	for _, index := range indexes {
		blocks = append(blocks, target.ConvertBlock(batch.Blocks[index]))
	}
	run := &insertRun{group: shard, decisions: insertion.New(blocks, r.plan.Version, true)}
	run.build = func(selections []insertion.Selection) (parts []builtPart) {
		for offset, selection := range selections {
			selection.Block = indexes[selection.Block]
			selections[offset], _ = replay.SelectQueuedRows(selection) // No queued insert expires.
		}
		for _, plan := range batch.PlanParts(selections) {
			parts = append(parts, r.buildPart(plan, indexes, target, selections[0].TableVersion))
		}
		return parts
	}
	var refused []int
	run.observe = func(a *attempt) {
		r.log("%s delivers %v to shard %d: outcome %d at %s %s", names[r.replica], a.reservation.Verdicts, shard.shard, a.reply.Outcome, a.reply.Position, a.reply.Message)
		for offset := 0; offset < len(indexes) && a.reply.Outcome == replication.Done; offset++ {
			result := run.decisions.GetResult(offset)
			if result.Kind == insertion.Conflict || result.Kind == insertion.Moved {
				refused = append(refused, indexes[offset])
				r.recordCoverage("rejected insert")
				continue
			}
			for _, queued := range r.listShares(batch, indexes[offset]) {
				shard.oracle.observeDelivery(queued, r.convertInsert(queued, target), result, a)
			}
		}
	}
	run.finish = func(reply replication.Reply) {
		if reply.Outcome != replication.Done {
			r.finish()
			return
		}
		r.enqueueEvent(r.owner, r.getLatency(), func() { next(refused) })
	}
	run.startAttempt()
}

func (r *deliveryRun) buildPart(plan *replay.Part, indexes []int, target replay.Destination, tableVersion uint64) (part builtPart) {
	for _, index := range plan.Blocks {
		part.blocks = append(part.blocks, slices.Index(indexes, index))
	}
	for index, source := range plan.Sources {
		for _, record := range r.contents[source] {
			if !plan.TakeInsert(index, record.block) {
				continue
			}
			r.oracle.checkDeliverable(record.share, tableVersion)
			converted := r.convertInsert(record.share, target)
			written := &share{
				key: converted.getKey(0, int(record.key.rowSet)), insert: converted, block: target.ConvertBlock(record.block), partition: target.ConvertPartition(record.partition),
				attemptID: r.random.Uint64(), rowCount: record.rowCount, version: tableVersion, builtAt: r.now,
			}
			if written.block.IsPositional = false; written.block != converted.getBlock() {
				r.fail("%s is delivered under another identity than its client has sent", record.share)
			}
			part.records = append(part.records, insertRecord{share: written, tableVersion: tableVersion})
		}
	}
	return part
}

func (r *deliveryRun) dequeue() {
	r.home.callLeader(&replication.Request{Read: &replication.Read{}}, func(_ *node, read replication.Reply) {
		if read.Outcome != replication.Done {
			r.finish()
			return
		}
		dequeue := manifest.Dequeue{Parts: r.plan.Parts, Deliveries: []manifest.Delivery{{Shard: r.home.shard, Position: read.Position}}}
		r.callLeader(&replication.Request{Dequeue: &replication.Dequeue{Dequeue: dequeue, PlannedAt: r.plan.Position}}, func(*node, replication.Reply) { r.finish() })
	})
}

// startTableRead reads each shard after its delay, as a query does. If the reports are not complete, it waits and reads again.
func (w *world) startTableRead(getDelay func(*group) time.Duration) {
	expected := slices.Clip(w.queued.acknowledged)
	w.readShards(getDelay, func(report *insertqueue.Report, snapshots map[*group]*model) {
		if report.IsComplete() {
			w.recordCoverage("complete read")
			w.checkTableRead(expected, snapshots)
			return
		}
		w.waitForDeliveries(report.Barriers, 20, func() {
			w.readShards(getDelay, func(_ *insertqueue.Report, snapshots map[*group]*model) {
				w.recordCoverage("repeated read")
				w.checkTableRead(expected, snapshots)
			})
		})
	})
}

// readShards calls finish if every shard answers.
func (w *world) readShards(getDelay func(*group) time.Duration, finish func(*insertqueue.Report, map[*group]*model)) {
	report, snapshots := &insertqueue.Report{}, map[*group]*model{}
	for _, g := range w.groups {
		read := func(_ *node, reply replication.Reply) {
			n := pick(w.random, g.nodes[g.clients.leader], pick(w.random, g.nodes[:]...))
			if reply.Outcome != replication.Done || !n.isRunning() {
				return
			}
			if index, err := n.machine.GetReadableIndex(); err == nil && index >= reply.Position.Index && n.machine.Manifest().Contains(reply.Position) {
				report.Add(n.machine.ReportQueue(g.shard, index))
				if snapshots[g] = n.applied.getAncestor(index).model; len(snapshots) == len(w.groups) {
					finish(report, snapshots)
				}
			}
		}
		w.schedule(getDelay(g), func() {
			g.callLeader(&replication.Request{Read: &replication.Read{}}, func(n *node, reply replication.Reply) { w.schedule(0, func() { read(n, reply) }) })
		})
	}
}

// waitForDeliveries calls finish if the shards of barriers deliver within pollCount reads.
func (w *world) waitForDeliveries(barriers map[int]manifest.Position, pollCount int, finish func()) {
	index := slices.IndexFunc(w.groups, func(g *group) bool { return barriers[g.shard] != manifest.Position{} })
	if index < 0 {
		finish()
		return
	}
	g := w.groups[index]
	g.callLeader(&replication.Request{Read: &replication.Read{ListsBacklogs: true}}, func(_ *node, reply replication.Reply) {
		if reply.Outcome == replication.Done && insertqueue.IsDelivered(barriers[g.shard], reply.Position, reply.Backlogs) {
			delete(barriers, g.shard)
		}
		if pollCount > 0 {
			w.schedule(deliveryRetryDelay, func() { w.waitForDeliveries(barriers, pollCount-1, finish) })
		}
	})
}
