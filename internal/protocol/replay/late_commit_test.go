package replay_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

func TestOnlyRowsThatWereNeverAcknowledgedCommitLate(t *testing.T) {
	for name, test := range map[string]struct {
		summary     manifest.Summary
		ticketEpoch manifest.Epoch
		expected    bool
	}{
		"wipe":                   {manifest.Summary{}, 20, true},
		"earlier forced restore": {manifest.Summary{ForcedIn: 20, VoidedAt: 9}, 20, true},
		"later forced restore":   {manifest.Summary{ForcedIn: 30}, 20, false},
		"restore from parts":     {manifest.Summary{RebuiltIn: 30}, 20, false},
		"void in its epoch":      {manifest.Summary{VoidedAt: 11}, 20, false},
		"other branch":           {manifest.Summary{}, 25, false},
	} {
		state := manifest.New()
		state.Summary, state.Epochs = test.summary, []manifest.Position{{Epoch: 10, Index: 1}, {Epoch: 20, Index: 10}, {Epoch: 30, Index: 20}}
		staged := inventory.StagedFile{Ticket: manifest.Ticket{Epoch: test.ticketEpoch, Sequence: 1}, Partition: "a", RowCount: 1}
		if actual := replay.IsLateCommit(state, staged.FileName()); actual != test.expected {
			t.Errorf("%s: IsLateCommit returned %t, expected %t", name, actual, test.expected)
		}
	}
}
