package history

import (
	"testing"
	"time"
)

func succeedAt(start time.Duration) Operation {
	return Operation{Start: start, End: start + 1, Outcome: Succeeded}
}

// buildVoidAt returns a disaster from start to start+9. Inserts that begin before start+6 are at risk, and its command runs at start+7.
func buildVoidAt(start time.Duration, tableName string, rowCount uint64, partitions ...uint32) DataLossFault {
	return DataLossFault{Kind: VoidMissing, Start: start, DamageTime: start + 6, CommandTime: start + 7, End: start + 9,
		Restores: []TableRestore{{Table: "d." + tableName, Actual: RestoreResult{VoidedRowCount: rowCount, VoidedPartitions: partitions}}}}
}

func TestVoidExplainsOnlyRowsOfItsDisaster(t *testing.T) {
	enclosing := DataLossFault{Kind: AssumeLost, Start: 40, DamageTime: 45, End: 70}
	history := History{DataLossFaults: []DataLossFault{buildVoidAt(10, "t", 2), buildVoidAt(20, "t", 5), buildVoidAt(30, "u", 9), enclosing, buildVoidAt(50, "t", 1)}}
	lose := func(rowCount int, starts ...time.Duration) (loss rowLoss) {
		for _, start := range starts {
			loss.attempts = append(loss.attempts, succeedAt(start))
		}
		loss.rowCount = rowCount
		return loss
	}
	for name, test := range map[string]struct {
		losses     []rowLoss
		isAccepted bool
	}{
		"exact":                     {[]rowLoss{lose(2, 11), lose(5, 21)}, true},
		"count of another disaster": {[]rowLoss{lose(2, 11), lose(1, 12)}, false},
		"at risk twice":             {[]rowLoss{lose(2, 11), lose(5, 12, 21)}, true},
		"more than both":            {[]rowLoss{lose(2, 11), lose(6, 12, 21)}, false},
		"never at risk":             {[]rowLoss{lose(1, 1)}, false},
		"count of another table":    {[]rowLoss{lose(1, 31)}, false},
		"salvaged and voided":       {[]rowLoss{lose(1, 41)}, true},
	} {
		if isAccepted := areVoided(&history, test.losses, 100, "t"); isAccepted != test.isAccepted {
			t.Errorf("%s: accepted: %t, expected %t", name, isAccepted, test.isAccepted)
		}
	}
}

func TestVoidBoundsRowsThatReplacementLacks(t *testing.T) {
	history := History{Replacements: []Replacement{{succeedAt(1), 1}, {succeedAt(11), 2}}, DataLossFaults: []DataLossFault{buildVoidAt(10, replacedTablePrefix+"0", 2)}}
	for read, expectedCount := range map[ReplacedRead]int{{succeedAt(20), 2, 2, 2, 2}: 0, {succeedAt(20), 1, 1, 2, 2}: 1, {succeedAt(20), 4, 4, 1, 1}: 1} {
		if history.ReplacedReads = []ReplacedRead{read}; len(checkReplacements(&history)) != expectedCount {
			t.Errorf("%+v has the violations %v, expected %d", read, checkReplacements(&history), expectedCount)
		}
	}
}

// Each pair of voids explains its own loss, and all four have enough rows, but the first three do not.
func TestVoidsExplainEachUnionOfLosses(t *testing.T) {
	history := History{DataLossFaults: []DataLossFault{buildVoidAt(10, "t", 1), buildVoidAt(20, "t", 1), buildVoidAt(30, "t", 1), buildVoidAt(40, "t", 9)}}
	for firstCount, isExpected := range map[int]bool{1: true, 2: false} {
		losses := []rowLoss{{attempts: []Operation{succeedAt(21), succeedAt(31)}, rowCount: firstCount}, {attempts: []Operation{succeedAt(11), succeedAt(21)}, rowCount: 2}}
		if isAccepted := areVoided(&history, losses, 100, "t"); isAccepted != isExpected {
			t.Errorf("%d rows in the first loss: accepted: %t, expected %t", firstCount, isAccepted, isExpected)
		}
	}
}
