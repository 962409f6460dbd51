//go:build pending_port

package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// attempt is one commit of one or more inserts.
type attempt struct {
	commit       *replication.Commit
	insertShares [][]share // Parallel to the inserts.
	partShares   [][]share // Parallel to the parts of commit.
}

func (w *world) attemptInsert(i *insert, finish func(isDone bool)) {
	w.attemptInserts([]*insert{i}, finish)
}

// attemptInserts follows shard.Client: reserve, stage on all replicas, and commit once two have the parts.
func (w *world) attemptInserts(inserts []*insert, finish func(isDone bool)) {
	startedAt, reserve := w.now, &replication.Reserve{TableVersion: 1}
	for _, i := range inserts {
		reserve.Blocks = append(reserve.Blocks, i.block)
	}
	w.callLeader(&replication.Request{Reserve: reserve}, func(leader *node, reservation replication.Reply) {
		if reservation.Outcome != replication.Done {
			finish(false)
			return
		}
		a := w.buildAttempt(inserts, reservation)
		send := func() {
			leader.submit(&replication.Request{Commit: a.commit}, func(reply replication.Reply) {
				for index, i := range inserts {
					shares, verdict := a.insertShares[index], reservation.Verdicts[index]
					w.log("insert %x %v to %s: outcome %d at %s, verdict %v %s", i.block.ID[:2], shares, names[leader.replica], reply.Outcome, reply.Position, verdict, reply.Message)
					w.oracle.observeOutcome(i, shares, verdict.Kind == manifest.ConflictBlock, reply, startedAt)
				}
				finish(reply.Outcome == replication.Done)
			})
		}
		if len(a.partShares) == 0 {
			send()
			return
		}
		w.stage(a, send, func() {
			// Most writers that fail give their ticket back. One that dies does not.
			if w.chance(0.98) {
				leader.submit(&replication.Request{Release: &reservation.Ticket}, func(replication.Reply) {})
			}
			finish(false)
		})
	})
}

func (w *world) buildAttempt(inserts []*insert, reservation replication.Reply) *attempt {
	a := &attempt{commit: &replication.Commit{Ticket: reservation.Ticket}, insertShares: make([][]share, len(inserts))}
	for insertIndex, i := range inserts {
		verdict := reservation.Verdicts[insertIndex]
		inserted := manifest.InsertedBlock{ID: i.block.ID, ContentHash: i.block.ContentHash, PartitionCount: i.block.PartitionCount}
		for index, partition := range i.partitions {
			if verdict.Kind != manifest.NewBlock && verdict.Kind != manifest.PartialBlock || slices.Contains(verdict.SavedPartitions, partition) {
				continue
			}
			s, dropFloor := share{block: i.block, partition: partition, attemptID: w.random.Uint64(), rowCount: 1 + w.random.Uint64N(9)}, uint64(0)
			if i.salvaged != nil {
				s, dropFloor = i.salvaged[index], i.dropFloors[index]
				w.recordCoverage("replay")
			}
			inserted.Parts, a.insertShares[insertIndex] = append(inserted.Parts, a.addShare(s, dropFloor)), append(a.insertShares[insertIndex], s)
		}
		if inserted.Parts != nil {
			a.commit.Insert.Blocks = append(a.commit.Insert.Blocks, inserted)
		}
	}
	for index, part := range a.commit.Insert.Parts {
		if w.oracle.partShares[part.AttemptIDSum] = a.partShares[index]; len(a.partShares[index]) > 1 {
			w.recordCoverage("combined part")
		}
	}
	return a
}

// addShare adds s to the part of its partition, and returns the index of that part. dropFloor is 0 except in a replay.
func (a *attempt) addShare(s share, dropFloor uint64) int {
	commit := a.commit
	index := slices.IndexFunc(commit.Insert.Parts, func(part manifest.NewPart) bool { return part.Partition == s.partition })
	if index < 0 {
		index, a.partShares = len(a.partShares), append(a.partShares, nil)
		commit.Insert.Parts = append(commit.Insert.Parts, manifest.NewPart{Partition: s.partition, SizeBytes: 1000})
		if dropFloor != 0 {
			commit.DropFloors = append(commit.DropFloors, dropFloor)
		}
	}
	part := &commit.Insert.Parts[index]
	part.RowCount, part.AttemptIDSum, a.partShares[index] = part.RowCount+s.rowCount, part.AttemptIDSum+s.attemptID, append(a.partShares[index], s)
	if dropFloor != 0 {
		commit.DropFloors[index] = min(commit.DropFloors[index], dropFloor)
	}
	return index
}

func (w *world) stage(a *attempt, succeed, fail func()) {
	successCount := 0
	isFinished := false
	for _, n := range w.nodes {
		p, parts := n.process, a.commit.Insert.Parts
		if w.chance(w.lossRate) {
			parts = parts[:w.random.IntN(len(parts))] // The transfer is cut short.
		}
		n.postStep(stagingStep, p, w.getLatency(), func() {
			for index, part := range parts {
				staged := inventory.StagedFile{
					Ticket: a.commit.Ticket, Partition: part.Partition, RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, BlockID: a.partShares[index][0].block.ID,
				}
				n.disk.createFile(staged.FileName(), a.partShares[index])
				p.machine.AddStagedFile(staged)
			}
			if len(parts) < len(a.partShares) {
				return
			}
			if successCount++; successCount == 2 && !isFinished {
				isFinished = true
				w.schedule(0, succeed)
			}
		})
	}
	w.schedule(time.Second, func() {
		if !isFinished {
			isFinished = true
			fail()
		}
	})
}
