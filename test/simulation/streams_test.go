package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

var streamNames = []string{"events/0", "events/1"}

// getRecordPartition returns the partition of the record at offset, or "" if the source has none there.
func getRecordPartition(offset uint64) string {
	return [...]string{"3", "3", "3", "2", "", "", "", "3", "1", "1", "1", "2", "3", "3", "3", "3"}[offset%16]
}

// producer sends one stream, with other boundaries in each attempt. Each stream has two, which know nothing of each other.
type producer struct {
	name string
	gap  schema.OffsetRange // What it takes to be unconsumed.
}

// createBatch returns the insert that has offsets in g. Equal offsets have one block ID, and so one number.
func (g *group) createBatch(offsets schema.StreamRange) *insert {
	if index := slices.IndexFunc(g.clients.inserts, func(i *insert) bool { return i.stream == offsets }); index >= 0 {
		return g.clients.inserts[index]
	}
	batch := g.createInsertInto()
	for offset := offsets.From; offset < offsets.To; offset++ {
		if partition := getRecordPartition(offset); partition != "" && !slices.Contains(batch.partitions, partition) {
			batch.partitions = append(batch.partitions, partition)
		}
	}
	if batch.stream = offsets; slices.Contains(batch.partitions, partitions[0]) && !g.profile.isScripted && g.chance(0.7) {
		batch.expiresAt = g.now + g.randomDuration(4*time.Second) - 2*time.Second
	}
	return batch
}

func (v *catalogVersion) getDefinition() *schema.Table {
	return v.state.FindTableByUUID(tableUUID).Definition
}

func (w *world) startStreams() {
	var producers []*producer
	for _, name := range slices.Concat(streamNames, streamNames) {
		producers = append(producers, &producer{name: name, gap: schema.OffsetRange{To: stream.Unbounded}})
	}
	w.repeatDuringFaults(pick(w.random, 40*time.Millisecond, 150*time.Millisecond), func() { w.sendBatches(producers) })
	w.repeatDuringFaults(500*time.Millisecond, func() { w.resumeProducer(pick(w.random, producers...)) })
	w.repeatDuringFaults(pick(w.random, 700*time.Millisecond, 3*time.Second), func() { w.pickNode().alterStreams(w.pickStreamCommand()) })
	w.repeatDuringFaults(300*time.Millisecond, func() { w.pickNode().bindStreams() })
}

// sendBatches combines the next batches of some producers, as a node does, and routes them by any copy of the catalog.
func (w *world) sendBatches(producers []*producer) {
	local := w.pickNode().disk.catalog
	if local == nil {
		return
	}
	var g *group
	var batches []*insert
	var senders []*producer
	for range pick(w.random, 1, 1, 2, 3) {
		p := pick(w.random, producers...)
		offsets := schema.StreamRange{Name: p.name, OffsetRange: schema.OffsetRange{From: p.gap.From, To: min(p.gap.From+1+w.random.Uint64N(5), p.gap.To)}}
		routed := w.groups[stream.FindShard(local.getDefinition(), p.name, offsets.From)-1]
		if offsets.IsEmpty() || g != nil && routed != g {
			continue
		}
		g, batches, senders = routed, append(batches, routed.createBatch(offsets)), append(senders, p)
		if w.chance(0.15) { // It does not wait for the answer.
			p.gap.From = offsets.To
		}
	}
	if g == nil {
		return
	}
	g.startInsertsWithResults(batches, local.version, w.random.IntN(2), func(reply replication.Reply, decisions *insertion.Insertion) {
		for index := 0; index < len(batches) && reply.Outcome == replication.Done; index++ {
			senders[index].handleResult(batches[index].stream.OffsetRange, decisions.GetResult(index))
		}
	})
}

func (p *producer) handleResult(offsets schema.OffsetRange, result insertion.Result) {
	switch {
	case result.Range.IsFinal():
		p.gap = result.Range.Gap
	case result.Kind != insertion.RefusedRange:
		p.gap.From = max(p.gap.From, offsets.To)
	}
	if p.gap.IsEmpty() {
		p.gap.To = stream.Unbounded
	}
}

// readSnapshots passes finish the snapshots of the shards that have answered within a second.
func (w *world) readSnapshots(finish func(map[int]*stream.Snapshot)) {
	snapshots, pendingCount := map[int]*stream.Snapshot{}, len(w.groups)
	complete := func() {
		if pendingCount >= 0 {
			pendingCount = -1
			finish(maps.Clone(snapshots))
		}
	}
	for _, g := range w.groups {
		acknowledged, completedVersion := g.oracle.acknowledged, g.oracle.completedVersion
		g.callLeader(&replication.Request{Read: &replication.Read{Streams: &stream.Selector{}}}, func(leader *node, reply replication.Reply) {
			if reply.Outcome == replication.Done {
				confirmed := leader.applied.getAncestor(reply.Position.Index)
				g.oracle.checkConfirmedRead(confirmed, acknowledged, completedVersion)
				g.oracle.checkSnapshot(confirmed, reply.Streams)
				snapshots[g.shard] = reply.Streams
			}
			if pendingCount--; pendingCount == 0 {
				complete()
			}
		})
	}
	w.schedule(time.Second, complete)
}

// resumeProducer plays a restart of p, which then reads where to resume.
func (w *world) resumeProducer(p *producer) {
	w.readSnapshots(func(snapshots map[int]*stream.Snapshot) {
		if len(snapshots) == len(w.groups) {
			progress := stream.GetProgress(w.catalog.committed.getDefinition().GetStreamCatalog(), p.name, snapshots)
			p.gap = progress.FindGap(0)
		}
	})
}

const resumeStreams = "RESUME STREAMS"

func (w *world) pickStreamCommand() string {
	name := sql.QuoteString(pick(w.random, streamNames...))
	switch {
	case w.chance(0.05):
		return fmt.Sprintf("SKIP STREAM %s TO OFFSET %d", name, w.random.IntN(40))
	case w.chance(0.4) || len(w.groups) == 1:
		return resumeStreams
	}
	return "MOVE STREAM " + name + " TO SHARD " + strconv.Itoa(1+w.random.IntN(len(w.groups)))
}

// commitAfterDelay lets the snapshots of a plan become old.
func (n *node) commitAfterDelay(plan func(*catalogVersion, map[int]*stream.Snapshot) *ddl.Change) {
	owner := n.process
	n.readSnapshots(func(snapshots map[int]*stream.Snapshot) {
		delay := n.getLatency()
		if n.hasFaults && n.chance(0.1) {
			delay = n.getFaultDuration()
		}
		n.enqueueEvent(owner, delay, func() {
			n.commitCatalogChange(func(v *catalogVersion) *catalogVersion {
				if change := plan(v, snapshots); change != nil && !n.isIdle {
					return v.applyStreamChange(change)
				}
				return nil
			})
		})
	})
}

func (v *catalogVersion) applyStreamChange(change *ddl.Change) *catalogVersion {
	next := v.applyChange(change)
	described := statement{version: next.version}
	if slices.ContainsFunc(change.Streams.Operations, func(o stream.Operation) bool { return o.Kind == stream.Resume }) {
		described.effect = resumesStreams
	}
	next.statements = append(slices.Clip(v.statements), described)
	return next
}

// alterStreams tries once to run a command of ALTER TABLE. A refusal has no effect.
func (n *node) alterStreams(command string) {
	n.commitAfterDelay(func(v *catalogVersion, snapshots map[int]*stream.Snapshot) *ddl.Change {
		entry, _ := ddl.Plan(v.state, ddl.Request{Statement: mustSucceed(sql.Parse("ALTER TABLE t " + command)), StreamSnapshots: snapshots})
		return entry.Change
	})
}

func (n *node) bindStreams() {
	if local := n.disk.catalog; local != nil && stream.ListReleased(local.getDefinition().Streams) != nil {
		n.commitAfterDelay(func(v *catalogVersion, snapshots map[int]*stream.Snapshot) *ddl.Change {
			return v.state.PlanStreamBinds(tableUUID, snapshots, clusterformat.Current)
		})
	}
}

// drainStreams plays the operator who resumes paused streams, and a consumer on each shard, until the offsets that any
// producer has sent are closed.
func (w *world) drainStreams() {
	var endOffset uint64
	for _, g := range w.groups {
		for _, i := range g.clients.inserts {
			endOffset = max(endOffset, i.stream.To)
		}
	}
	if endOffset == 0 {
		return
	}
	w.waitUntil(w.now+recoveryTimeout, func(g *group) string {
		leader := g.nodes[g.clients.leader]
		g.callLeader(&replication.Request{}, func(*node, replication.Reply) {})
		snapshot, definition := leader.machine.DescribeStreams(stream.Selector{}), w.catalog.committed.getDefinition()
		switch {
		case snapshot == nil || snapshot.Version != definition.Version:
			return "the leader does not describe the streams"
		case snapshot.Pause != manifest.NotPaused || leader.machine.GetStreamShard().ListMisplaced() != nil:
			leader.alterStreams(resumeStreams)
			return "the streams need RESUME STREAMS"
		case stream.ListReleased(definition.Streams) != nil:
			leader.bindStreams()
			return "a handover does not end"
		}
		var batches []*insert
		for _, name := range streamNames {
			for _, gap := range stream.NewView(definition, g.shard, snapshot).ListGaps(name) {
				if gap.To = min(gap.To, endOffset); !gap.IsEmpty() {
					batches = append(batches, g.createBatch(schema.StreamRange{Name: name, OffsetRange: gap}))
				}
			}
		}
		if batches == nil {
			return ""
		}
		g.startInserts(batches, definition.Version, 2, ignoreReply)
		return fmt.Sprintf("%s are not consumed", batches[0].stream)
	})
	w.checkStreams(endOffset)
}
