package simulation

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// replayer offers the inserts of files to their owners, at exactly the table version at which it was created.
type replayer struct {
	*node
	owner              *process
	version            uint64
	shards             manifest.ShardLayout
	contents           map[string][]insertRecord // By file name.
	files, conflicting []*replay.File
	isAnswered         map[manifest.Block]bool
	answeringGroups    []*group
}

func (n *node) createReplayer(contents map[string][]insertRecord) replayer {
	state := n.machine.Manifest()
	return replayer{
		node: n, owner: n.process, version: state.Version, shards: state.Placement.Shards, contents: contents, isAnswered: map[manifest.Block]bool{},
	}
}

func (r *replayer) readInserts(stored namedFile) *replay.File {
	file := stored.readInserts()
	file.CompleteRoutingIDs(r.shard, r.shards)
	return file
}

// replayBatch calls finish unless the process ends first.
func (r *replayer) replayBatch(batch replay.Batch, proposedOwner *group, finish func(isDone bool)) {
	run := &insertRun{world: r.world, blocks: batch.Blocks, shards: r.shards, tableVersion: r.version, isVersionExact: true, observeRefusal: func(*hop) {}}
	run.isCanceled = func() bool { return r.process != r.owner }
	run.build = func(selections []insertion.Selection) []builtPart { return r.buildParts(batch.PlanParts(selections)) }
	run.observe = func(a *attempt) { r.observeReplay(batch, a) }
	run.finish = func(replication.Reply) {
		isDone := !slices.ContainsFunc(batch.Blocks, func(block manifest.Block) bool { return !r.isAnswered[block] })
		r.enqueueEvent(r.owner, r.getLatency(), func() { finish(isDone) })
	}
	run.start(proposedOwner)
}

func (r *replayer) observeReplay(batch replay.Batch, a *attempt) {
	r.log("%s replays %v in shard %d: outcome %d at %s %s",
		names[r.replica], a.reservation.Verdicts, a.hop.shard, a.reply.Outcome, a.reply.Position, a.reply.Message)
	if a.reply.Outcome != replication.Done {
		return
	}
	if !slices.Contains(r.answeringGroups, a.hop.group) {
		r.answeringGroups = append(r.answeringGroups, a.hop.group)
	}
	for index, result := range a.hop.iterateResults {
		if !isAnswer(result) {
			continue
		}
		r.isAnswered[batch.Blocks[index]] = true
		if result.Kind == insertion.Conflict {
			r.conflicting = append(r.conflicting, batch.Sources[index]...)
		}
		for _, replayed := range r.listShares(batch.Blocks[index]) {
			a.hop.oracle.checkReplay(replayed, result, a.getGeneration(index), a)
		}
	}
}

// listShares returns every share that the answer for block settles, whether or not its file has supplied the rows.
func (r *replayer) listShares(block manifest.Block) (shares []*share) {
	for _, file := range r.files {
		if !slices.ContainsFunc(file.Inserts, func(insert replay.Insert) bool { return insert.Block.ID == block.ID && insert.Block == block }) {
			continue
		}
		for _, record := range r.contents[file.Name] {
			recorded := *record.block
			recorded.RoutingID = block.RoutingID
			if recorded == block && !slices.Contains(shares, record.share) {
				shares = append(shares, record.share)
			}
		}
	}
	return shares
}

func (r *replayer) buildParts(plans []*replay.Part) (parts []builtPart) {
	for _, plan := range plans {
		r.recordCoverage("replay")
		part := builtPart{blocks: plan.Blocks}
		for index, source := range plan.Sources {
			for _, record := range r.contents[source.Name] {
				if plan.TakeInsert(index, *record.block) {
					rewritten := plan.GetRecord(record.block.ID)
					part.records = append(part.records, insertRecord{share: record.share, block: &rewritten.Block, tableVersion: rewritten.TableVersion})
				}
			}
		}
		parts = append(parts, part)
	}
	return parts
}
