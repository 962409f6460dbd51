package history

import "testing"

func TestCheckReplacementsFindsEachViolation(t *testing.T) {
	replacements := []Replacement{{Operation{Start: 1, End: 2, Outcome: Succeeded}, 1}, {Operation{Start: 5, End: 8, Outcome: Succeeded}, 2}, {Operation{Start: 9, End: 10, Outcome: Refused}, 1}}
	during, after := Operation{Start: 6, End: 7, Outcome: Succeeded}, Operation{Start: 11, End: 12, Outcome: Succeeded}
	for read, expectedCount := range map[ReplacedRead]int{
		{during, 4, 4, 1, 1}: 0, {during, 4, 4, 2, 2}: 0, {after, 4, 4, 2, 2}: 0,
		{during, 4, 4, 1, 2}: 1, {during, 2, 2, 2, 2}: 1, {during, 0, 0, 0, 0}: 1, {during, 8, 4, 2, 2}: 1, {after, 4, 4, 1, 1}: 1,
	} {
		if violations := checkReplacements(&History{Replacements: replacements, ReplacedReads: []ReplacedRead{read}}); len(violations) != expectedCount {
			t.Errorf("%+v has the violations %v, expected %d", read, violations, expectedCount)
		}
	}
}
