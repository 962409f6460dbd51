package recovery

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

func TestLoggedCopyOnAnotherReplicaProvesThatInsertWasNotRefused(t *testing.T) {
	command := Command{IsSelected: func(HeldInsert) bool { return true }}
	staged := HeldInsert{Reason: "unlogged,expired", CanReplay: true, Shares: []HeldShare{{PartitionID: "a"}, {PartitionID: "b"}}}
	for _, test := range []struct {
		other    HeldInsert
		expected replay.ReasonList
	}{
		{HeldInsert{Reason: "retried,incomplete", CanReplay: true}, "retried,incomplete,expired"},
		{HeldInsert{Reason: "unlogged,incomplete", CanReplay: true}, "unlogged,expired"},
		{HeldInsert{Reason: "detached"}, "unlogged,expired"}, // That reason is listed alone, also for a staged file.
	} {
		test.other.Shares = staged.Shares[:1]
		merged, err := command.mergeAnswers([]replicaAnswer{{inserts: []HeldInsert{test.other}}, {inserts: []HeldInsert{staged}}})
		require.NoError(t, err)
		if len(merged) != 1 || merged[0].Reason != test.expected {
			t.Errorf("with a copy held as %q: inserts %+v, expected one held as %q", test.other.Reason, merged, test.expected)
		}
	}
}
