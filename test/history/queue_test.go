package history

import (
	"math"
	"testing"
)

func (e *example) addQueuedInsert() {
	e.Batches[0].Token, e.Batches[0].RequestsQueue = "token", true
	e.addInsert(Succeeded).IsQueued = true
}

// addQueuedConflict adds a saved insert, and a queued one that reuses its token. The rejected rows are those of rejectedBatches.
func (e *example) addQueuedConflict(rejectedBatches ...uint32) {
	e.Batches[0].Token, e.Batches[0].RequestsQueue = "token", true
	e.Batches = append(e.Batches, Batch{ID: 1, Table: "t", Token: "token", RequestsQueue: true, Defect: TokenConflict, Fragments: buildFragments(1, []uint32{0}, 10)})
	e.addInsert(Succeeded)
	conflict := e.addInsert(Succeeded)
	conflict.Batch, conflict.IsQueued = 1, true
	e.addRead(0, 1)
	read := Read{Operation: e.createOperation(Succeeded, 0), Table: "t", LastBatch: math.MaxUint32, IsRejected: true}
	for _, batch := range rejectedBatches {
		read.Fragments = append(read.Fragments, e.Batches[batch].Fragments...)
	}
	e.RejectedReads = append(e.RejectedReads, read)
}

func TestCheckJudgesQueuedInserts(t *testing.T) {
	requireNoViolations(t, map[string]func(*example){
		"rejected conflict": func(e *example) { e.addQueuedConflict(1) },
	})
	requireViolations(t, []violationCase{
		{"absent from the table", SavedIsPresent, func(e *example) { e.addQueuedInsert(); e.addRead(); e.addRead(0, 1) }},
		{"absent from its shard", SavedIsPresent, func(e *example) { e.addQueuedInsert(); e.addRead().Shard = 1; e.addRead(0, 1).Shard = 1 }},
		{"queued by default", QueueIsRequested, func(e *example) { e.addQueuedInsert(); e.addRead(0, 1); e.Batches[0].RequestsQueue = false }},
		{"native conflict acknowledged by default", BadDataIsRejected, func(e *example) {
			e.addQueuedConflict(1)
			e.Batches[1].RequestsQueue, e.Inserts[1].IsQueued, e.Inserts[1].IsNative, e.RejectedReads = false, false, true, nil
			e.Reads[0].LastBatch = 0
		}},
		{"lost conflict", ConflictIsKept, func(e *example) { e.addQueuedConflict() }},
		{"rejected without a conflict", ConflictIsKept, func(e *example) {
			e.addQueuedConflict(1, 0)
			e.RejectedReads[0].Fragments = e.RejectedReads[0].Fragments[:2]
		}},
	})
}
