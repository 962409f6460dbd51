package history

import (
	"testing"
	"time"
)

func TestCheckDeletesFindsEachViolation(t *testing.T) {
	succeed := func(start time.Duration) Operation {
		return Operation{Start: start, End: start + 1, Outcome: Succeeded}
	}
	// The batches 1 and 9 have the same user. Batch 1 precedes the delete and is retried after it, 9 follows it, and 3 is refused.
	inserts := []ViewInsert{{succeed(1), 1}, {succeed(1), 2}, {Operation{Start: 1, End: 2, Outcome: Refused}, 3}, {succeed(5), 1}, {succeed(5), 9}}
	deleted, whole := func(batch uint64) DeletableRows { return DeletableRows{batch, 2, 0, 0} }, func(batch uint64) DeletableRows { return DeletableRows{batch, 2, 2, 0} }
	for _, test := range []struct {
		outcome  Outcome
		answers  [][]DeletableRows
		expected Promise
	}{
		{Succeeded, [][]DeletableRows{{deleted(1), whole(2), whole(9)}}, ""},
		{Succeeded, [][]DeletableRows{{whole(1), whole(2), whole(9)}}, DeletedIsAbsent},
		{Succeeded, [][]DeletableRows{{deleted(1), deleted(2), whole(9)}}, DeleteSparesOthers},
		{Succeeded, [][]DeletableRows{{deleted(1), whole(2), deleted(9)}}, DeleteSparesOthers},
		{Succeeded, [][]DeletableRows{{whole(2), whole(9)}}, DeleteSparesOthers},
		{Succeeded, [][]DeletableRows{{{1, 2, 1, 0}, whole(2), whole(9)}}, InsertIsAtomic},
		{Succeeded, [][]DeletableRows{{deleted(1), whole(2), whole(3), whole(9)}}, RefusedIsAbsent},
		{Refused, [][]DeletableRows{{deleted(1), whole(2), whole(9)}}, DeleteSparesOthers},
		{Unknown, [][]DeletableRows{{whole(1), whole(2), whole(9)}, {deleted(1), whole(2), deleted(9)}}, ""},
		{Unknown, [][]DeletableRows{{deleted(1), whole(2), whole(9)}, {whole(1), whole(2), whole(9)}}, DeletedIsAbsent},
	} {
		history := History{DeletableInserts: inserts, Statements: []Statement{{Operation: Operation{Start: 3, End: 4, Outcome: test.outcome}, Kind: DeleteUser, User: getDeletableUser(1)}}}
		for index, rows := range test.answers {
			history.DeletableReads = append(history.DeletableReads, DeletableRead{Operation: succeed(time.Duration(7 + 2*index)), Rows: rows})
		}
		var actual Promise
		for _, violation := range checkDeletes(&history) {
			actual += violation.Promise
		}
		if actual != test.expected {
			t.Errorf("after a delete with the outcome %s, %+v violates %q, expected %q", test.outcome, test.answers, actual, test.expected)
		}
	}
}
