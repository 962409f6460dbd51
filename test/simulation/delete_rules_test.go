package simulation

import (
	"regexp"
	"testing"
)

// deleteMutations have no scenario. TestDeleteSchedules must find each.
var deleteMutations = []mutation{
	{rule: "delete-outdates-tickets", edits: []edit{{"protocol/reservation/commit.go", "return o.ChangesRows(partition)", "return o.AffectsRows(partition)"}}},
	{rule: "delete-makes-equal-insert-ambiguous", edits: []edit{{"protocol/manifest/change.go", "m.DeletedAt = index", "_ = index"}}},
	{rule: "inventory-prefers-applied-delete", edits: []edit{{"protocol/inventory/file.go", "cmp.Compare(b.DeleteVersion, a.DeleteVersion)", "cmp.Compare(a.DeleteVersion, b.DeleteVersion)"}}},
	{rule: "old-file-gets-finished-deletes", edits: []edit{{"protocol/deletion/deletion.go", "catalog.Deletes[:finishedCount], logged.Pending", "logged.Pending"}}},
}

func TestMutationsAreDetectedByDeleteSchedules(t *testing.T) {
	if !*runsMutations {
		t.Skip("requires -mutations")
	}
	for _, m := range deleteMutations {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			output, _ := runOnOneCore(t, buildSimulator(t, ".", m.edits), "-test.run", "^TestDeleteSchedules$", "-schedules=8000", "-max-failures=1") // The output decides.
			violations := regexp.MustCompile(`violation with -first-seed .*`).FindAllString(output, -1)
			if violations == nil {
				t.Fatalf("no schedule has a violation:\n%s", output)
			}
			t.Log(violations[0])
		})
	}
}
