package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// checkViews returns the violations of the promises about the materialized view.
func checkViews(history *History) []Violation {
	// A void takes the rows of one partition of a batch from the source, or its one row from the target.
	return checkCountedBatches(history, ViewIsExact, "the view", history.ViewInserts, history.ViewReads, 1, viewSourceName, viewTargetName)
}

// checkGrowth returns the violations of the promises about the tables that get more shards.
func checkGrowth(history *History) []Violation {
	var tableNames []string
	for index := range growingTableCount {
		tableNames = append(tableNames, fmt.Sprint(growingTablePrefix, index))
	}
	return checkCountedBatches(history, TokenOutlivesGrowth, "a growing table", history.GrowthInserts, history.GrowthReads, viewBatchRows, tableNames...)
}

// isForgottenBatchRefusal reports whether the source has refused rows that are dropped or expire, after a loss of journals. That promises nothing.
func isForgottenBatchRefusal(history *History, insert ViewInsert) bool {
	return insert.Code == errcode.BadArguments && strings.Contains(insert.Message, "`restore --from-parts` has lost the record") && canBeForgotten(history, insert, insert.End)
}

// canBeForgotten reports whether the source can have lost the records of batches like that of insert by decisionTime.
func canBeForgotten(history *History, insert ViewInsert, decisionTime time.Duration) bool {
	isDropped, isExpired := insert.Batch%3 == 1, insert.Batch%3 == 2 // See viewSourceDefinition.
	return slices.ContainsFunc(history.DataLossFaults, func(fault DataLossFault) bool {
		hasLostIndex := fault.Kind == FromParts && fault.CommandTime < decisionTime || fault.Kind != FromParts && fault.LosesJournals && fault.Start < decisionTime
		return hasLostIndex && (isExpired || isDropped && canLastDropPrecede(history, fault, insert.Start))
	})
}

// canLastDropPrecede reports whether the source has had a drop, and the last one before end can precede the restore of fault.
func canLastDropPrecede(history *History, fault DataLossFault, end time.Duration) (hasEarlierDrop bool) {
	for _, drop := range history.Statements {
		switch {
		case !strings.HasSuffix(drop.Text, viewSourceDrop):
		case drop.Start < fault.End:
			hasEarlierDrop = hasEarlierDrop || drop.Outcome != Refused
		case drop.Outcome == Succeeded && drop.End < end:
			return false
		}
	}
	return hasEarlierDrop
}

// checkCountedBatches reports under promise each read that doubles a row, or lacks rows of a saved batch that no void of tableNames explains.
// A void takes at least minVoidedRows of a batch.
func checkCountedBatches(history *History, promise Promise, subject string, inserts []ViewInsert, reads []ViewRead, minVoidedRows int, tableNames ...string) (violations []Violation) {
	report := func(promise Promise, format string, arguments ...any) {
		violations = append(violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
	attemptsByBatch := map[uint64][]Operation{}
	for _, insert := range inserts {
		// Any other final refusal is of the retry of a batch that can have been saved.
		isForgotten := promise == ViewIsExact && isForgottenBatchRefusal(history, insert)
		isCounted := promise == ViewIsExact && !isForgotten && insert.Code == errcode.BadArguments && slices.ContainsFunc(attemptsByBatch[insert.Batch], func(attempt Operation) bool { return attempt.Outcome != Refused })
		if isCounted { // That refusal promises what a success does.
			insert.Outcome = Succeeded
		}
		attemptsByBatch[insert.Batch] = append(attemptsByBatch[insert.Batch], insert.Operation)
		if insert.Code != 0 && !isCounted && !isForgotten && insert.Code != errcode.NetworkError && !insert.HasRetryableStatus {
			report(ErrorsAreRetryable, "batch %d of %s: %s", insert.Batch, subject, insert.Operation)
		}
	}
	for _, read := range reads {
		if read.Outcome != Succeeded {
			continue
		}
		if read.Doubled != nil {
			report(promise, "%s has doubled rows of the batches %v: %s", subject, read.Doubled, read.Operation)
		}
		for _, batch := range read.Exact {
			if !slices.ContainsFunc(attemptsByBatch[batch], func(attempt Operation) bool { return attempt.Outcome != Refused && attempt.Start < read.End }) {
				report(RefusedIsAbsent, "%s has batch %d, whose attempts were refused: %s", subject, batch, read.Operation)
			}
		}
		var absent []uint64
		for batch, attempts := range attemptsByBatch {
			_, isPresent := slices.BinarySearch(read.Exact, batch)
			if batch >= read.FirstBatch && !isPresent && !slices.Contains(read.Wrong, batch) && slices.ContainsFunc(attempts, func(attempt Operation) bool {
				return attempt.Outcome == Succeeded && attempt.End < read.Start && !mayBeUndone(history, attempt, read.Operation)
			}) {
				absent = append(absent, batch)
			}
		}
		var losses []rowLoss
		for _, batch := range slices.Concat(absent, read.Wrong) {
			losses = append(losses, rowLoss{attempts: attemptsByBatch[batch], rowCount: minVoidedRows})
		}
		if slices.Sort(absent); !areVoided(history, losses, read.End, tableNames...) {
			report(promise, "%s lacks the saved batches %v, and has other totals for %v: %s", subject, absent, read.Wrong, read.Operation)
		}
	}
	return violations
}
