package history

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// checkViews returns the violations of the promises about the materialized view.
func checkViews(history *History) (violations []Violation) {
	report := func(promise Promise, format string, arguments ...any) {
		violations = append(violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
	attemptsByBatch := map[uint64][]Operation{}
	for _, insert := range history.ViewInserts {
		// Only the retry of a batch that can have been saved is refused for good.
		isCounted := insert.Code == errcode.BadArguments && slices.ContainsFunc(attemptsByBatch[insert.Batch], func(attempt Operation) bool { return attempt.Outcome != Refused })
		if isCounted { // That refusal promises what a success does.
			insert.Outcome = Succeeded
		}
		attemptsByBatch[insert.Batch] = append(attemptsByBatch[insert.Batch], insert.Operation)
		if insert.Code != 0 && !isCounted && insert.Code != errcode.NetworkError && !insert.HasRetryableStatus {
			report(ErrorsAreRetryable, "batch %d of the view: %s", insert.Batch, insert.Operation)
		}
	}
	// A void takes the rows of one partition of a batch, from the source or from the target.
	voidedCount := countVoidedRows(history, viewSourceName) + countVoidedRows(history, viewTargetName)
	for _, read := range history.ViewReads {
		if read.Outcome != Succeeded {
			continue
		}
		for _, batch := range read.Exact {
			if !slices.ContainsFunc(attemptsByBatch[batch], func(attempt Operation) bool { return attempt.Outcome != Refused && attempt.Start < read.End }) {
				report(RefusedIsAbsent, "the view has batch %d, whose attempts were refused: %s", batch, read.Operation)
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
		if slices.Sort(absent); len(absent)+len(read.Wrong) > voidedCount {
			report(ViewIsExact, "the view lacks the saved batches %v, and has other totals for %v: %s", absent, read.Wrong, read.Operation)
		}
	}
	return violations
}
