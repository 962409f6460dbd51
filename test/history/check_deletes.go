package history

import (
	"fmt"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// deletableBatch has the operations that concern one batch of the table that receives deletes.
type deletableBatch struct {
	history *History
	// attempts and deletes omit those that were refused.
	attempts, deletes []Operation
	// isUnfiltered says that the operator has replayed the batch without its deletes.
	isUnfiltered bool
	// firstReadAfterDelete ended first among the reads that had only the permanent rows.
	firstReadAfterDelete *Operation
}

// findAcknowledgement returns the successful attempt that ended first.
func (b *deletableBatch) findAcknowledgement() (first Operation, isFound bool) {
	for _, attempt := range b.attempts {
		if attempt.Outcome == Succeeded && (!isFound || attempt.End < first.End) {
			first, isFound = attempt, true
		}
	}
	return first, isFound
}

// mayBeInsertedAgain reports whether a forced restore before read can have given up the batch, and a retry has stored it after removal began.
func (b *deletableBatch) mayBeInsertedAgain(removal, read Operation) bool {
	return b.isUnfiltered || slices.ContainsFunc(b.attempts, func(attempt Operation) bool { return mayBeUndone(b.history, attempt, read) }) &&
		slices.ContainsFunc(b.attempts, func(attempt Operation) bool { return attempt.getLatestEffect() > removal.Start })
}

// findRemoval returns an operation before read that has removed the deletable rows, or has shown that they were removed.
func (b *deletableBatch) findRemoval(read Operation) (removal Operation, isFound bool) {
	if acknowledgement, isSaved := b.findAcknowledgement(); isSaved {
		for _, removal := range b.deletes {
			if removal.Outcome == Succeeded && acknowledgement.End < removal.Start && removal.End < read.Start && !b.mayBeInsertedAgain(removal, read) {
				return removal, true
			}
		}
	}
	if first := b.firstReadAfterDelete; first != nil && first.End < read.Start && !b.mayBeInsertedAgain(Operation{}, read) {
		return *first, true
	}
	return removal, false
}

// mayBeDeleted reports whether a delete can have followed an attempt, and preceded read.
func (b *deletableBatch) mayBeDeleted(read Operation) bool {
	return slices.ContainsFunc(b.deletes, func(removal Operation) bool {
		return removal.Start < read.End && slices.ContainsFunc(b.attempts, func(attempt Operation) bool { return attempt.Start < removal.getLatestEffect() })
	})
}

// checkRows returns the violation of an answer that has rows of the batch, with an empty promise if there is none.
func (b *deletableBatch) checkRows(rows DeletableRows, read Operation) Violation {
	evidence := fmt.Sprintf("%+v in %s", rows, read)
	switch {
	case !slices.ContainsFunc(b.attempts, func(attempt Operation) bool { return attempt.Start < read.End }):
		return Violation{RefusedIsAbsent, evidence}
	case rows.WrongCount > 0 || rows.PermanentCount == 0 || rows.PermanentCount > deletePartitionCount || rows.DeletableCount != 0 && rows.DeletableCount != rows.PermanentCount:
		return Violation{InsertIsAtomic, evidence}
	case rows.DeletableCount == 0 && !b.mayBeDeleted(read):
		return Violation{DeleteSparesOthers, evidence}
	case rows.DeletableCount > 0:
		if removal, isFound := b.findRemoval(read); isFound {
			return Violation{DeletedIsAbsent, fmt.Sprintf("%s, after %s", evidence, removal)}
		}
	}
	return Violation{}
}

func indexDeletableBatches(history *History) map[uint64]*deletableBatch {
	deletesByUser := map[uint64][]Operation{}
	for _, statement := range history.Statements {
		if statement.Kind == DeleteUser && statement.Outcome != Refused {
			deletesByUser[statement.User] = append(deletesByUser[statement.User], statement.Operation)
		}
	}
	batches := map[uint64]*deletableBatch{}
	getBatch := func(id uint64) *deletableBatch {
		if batches[id] == nil {
			batches[id] = &deletableBatch{history: history, deletes: deletesByUser[getDeletableUser(id)], isUnfiltered: slices.Contains(history.UnfilteredBatches, id)}
		}
		return batches[id]
	}
	for _, insert := range history.DeletableInserts {
		if batch := getBatch(insert.Batch); insert.Outcome != Refused {
			batch.attempts = append(batch.attempts, insert.Operation)
		}
	}
	for index, read := range history.DeletableReads {
		for _, rows := range read.Rows {
			if batch := getBatch(rows.Batch); rows.DeletableCount == 0 && (batch.firstReadAfterDelete == nil || read.End < batch.firstReadAfterDelete.End) {
				batch.firstReadAfterDelete = &history.DeletableReads[index].Operation
			}
		}
	}
	return batches
}

// checkDeletes returns the violations of the promises about the table that receives deletes, at most one for each batch.
func checkDeletes(history *History) (violations []Violation) {
	for _, insert := range history.DeletableInserts {
		if insert.Code != 0 && insert.Code != errcode.NetworkError && !insert.HasRetryableStatus {
			violations = append(violations, Violation{ErrorsAreRetryable, fmt.Sprintf("deletable batch %d: %s", insert.Batch, insert.Operation)})
		}
	}
	batches, isReported := indexDeletableBatches(history), map[uint64]bool{}
	ids := slices.Sorted(maps.Keys(batches))
	for _, read := range history.DeletableReads {
		if read.Outcome != Succeeded {
			continue
		}
		permanentCounts := map[uint64]uint64{}
		for _, rows := range read.Rows {
			permanentCounts[rows.Batch] = rows.PermanentCount
			if violation := batches[rows.Batch].checkRows(rows, read.Operation); violation.Promise != "" && !isReported[rows.Batch] {
				violations, isReported[rows.Batch] = append(violations, violation), true
			}
		}
		var incomplete []uint64
		var losses []rowLoss
		firstIndex, _ := slices.BinarySearch(ids, read.FirstBatch)
		for _, id := range ids[firstIndex:] {
			acknowledgement, isSaved := batches[id].findAcknowledgement()
			isRequired := isSaved && acknowledgement.End < read.Start && !mayBeUndone(history, acknowledgement, read.Operation)
			if count := permanentCounts[id]; count < deletePartitionCount && (count > 0 || isRequired) {
				incomplete, losses = append(incomplete, id), append(losses, rowLoss{attempts: batches[id].attempts, rowCount: int(deletePartitionCount - count)})
			}
		}
		if !areVoided(history, losses, read.End, deleteTableName) {
			violations = append(violations, Violation{DeleteSparesOthers, fmt.Sprintf("the batches %v lack permanent rows in %s", incomplete, read.Operation)})
		}
	}
	return violations
}
