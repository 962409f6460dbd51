package history

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestCheckViewsFindsEachViolation(t *testing.T) {
	inserts := []ViewInsert{
		{Operation{Start: 1, End: 2, Outcome: Succeeded}, 1}, {Operation{Start: 1, End: 2, Outcome: Refused}, 2}, {Operation{Start: 1, End: 9, Outcome: Succeeded}, 3},
	}
	for _, test := range []struct {
		read     ViewRead
		expected Promise
	}{
		{ViewRead{Exact: []uint64{1}}, ""},
		{ViewRead{Exact: []uint64{1, 3}}, ""},
		{ViewRead{FirstBatch: 2}, ""},
		{ViewRead{}, ViewIsExact},
		{ViewRead{Exact: []uint64{1}, Wrong: []uint64{3}}, ViewIsExact},
		{ViewRead{Exact: []uint64{1, 2}}, RefusedIsAbsent},
	} {
		test.read.Operation = Operation{Start: 3, End: 4, Outcome: Succeeded}
		var actual Promise
		for _, violation := range checkViews(&History{ViewInserts: inserts, ViewReads: []ViewRead{test.read}}) {
			actual += violation.Promise
		}
		growthViolations := checkGrowth(&History{GrowthInserts: inserts, GrowthReads: []ViewRead{test.read}})
		if (growthViolations == nil) != (test.expected == "") {
			t.Errorf("%+v of a growing table violates %v, expected the counterpart of %q", test.read, growthViolations, test.expected)
		}
		if actual != test.expected {
			t.Errorf("%+v violates %q, expected %q", test.read, actual, test.expected)
		}
	}
}

func TestVoidExcusesOnlyAbsentRowsOfLaterReads(t *testing.T) {
	history := History{
		GrowthInserts:  []ViewInsert{{succeedAt(11), 1}, {succeedAt(1), 2}},
		DataLossFaults: []DataLossFault{buildVoidAt(10, growingTablePrefix+"0", viewBatchRows)},
	}
	earlier, later := succeedAt(13), succeedAt(20)
	for _, test := range []struct {
		read          ViewRead
		expectedCount int
	}{
		{ViewRead{Operation: later, Exact: []uint64{2}}, 0},
		{ViewRead{Operation: later, Exact: []uint64{1}}, 1},
		{ViewRead{Operation: earlier, Exact: []uint64{2}}, 1},
		{ViewRead{Operation: later, Exact: []uint64{2}, Wrong: []uint64{1}, Doubled: []uint64{1}}, 1},
	} {
		history.GrowthReads = []ViewRead{test.read}
		if violations := checkGrowth(&history); len(violations) != test.expectedCount {
			t.Errorf("%+v has the violations %v, expected %d", test.read, violations, test.expectedCount)
		}
	}
}

func TestForgottenRowsNeedExpiryOrDropBeforeLossOfJournals(t *testing.T) {
	const permanentBatch, droppedBatch, expiringBatch = 3, 4, 5
	for name, test := range map[string]struct {
		batch        uint64
		refusalStart time.Duration
		dropStarts   []time.Duration
		isAccepted   bool
	}{
		"expired":            {expiringBatch, 50, nil, true},
		"before the command": {expiringBatch, 15, nil, false},
		"permanent":          {permanentBatch, 50, []time.Duration{5}, false},
		"dropped":            {droppedBatch, 50, []time.Duration{5, 60}, true},
		"never dropped":      {droppedBatch, 50, nil, false},
		"dropped again":      {droppedBatch, 50, []time.Duration{5, 40}, false},
	} {
		refusal := Operation{Start: test.refusalStart, End: test.refusalStart + 1, Outcome: Refused, Code: errcode.BadArguments,
			Message: "`restore --from-parts` has lost the record"}
		history := History{
			ViewInserts:    []ViewInsert{{refusal, test.batch}},
			DataLossFaults: []DataLossFault{{Kind: FromParts, Start: 10, CommandTime: 20, End: 30}},
		}
		for _, start := range test.dropStarts {
			drop := Statement{Operation: Operation{Start: start, End: start + 1, Outcome: Succeeded}, Text: "ALTER TABLE d." + viewSourceDrop}
			history.Statements = append(history.Statements, drop)
		}
		if violations := checkViews(&history); (violations == nil) != test.isAccepted {
			t.Errorf("%s: violations %v, expected acceptance: %t", name, violations, test.isAccepted)
		}
	}
}

func TestLossOfJournalsExcusesNoQueuedBatch(t *testing.T) {
	for batch := range uint64(3) { // A permanent, a dropped and an expiring one.
		insert := ViewInsert{succeedAt(35), batch}
		insert.IsQueued = true
		history := History{
			Statements:     []Statement{{Operation: succeedAt(1), Text: "ALTER TABLE d." + viewSourceDrop}},
			DataLossFaults: []DataLossFault{{Kind: NoLoss, LosesJournals: true, Start: 10, CommandTime: 20, End: 30}},
			ViewInserts:    []ViewInsert{insert},
			ViewReads:      []ViewRead{{Operation: succeedAt(60)}},
		}
		if violations := checkViews(&history); len(violations) != 1 {
			t.Errorf("the view lacks batch %d: violations %v, expected 1", batch, violations)
		}
	}
}
