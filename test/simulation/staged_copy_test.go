package simulation

import "testing"

// It is correct that the group keeps the block. See journal/LOSS-72.md.
func TestExpectedFailureStagedFileOfRefusedReplayIsLastCopy(t *testing.T) {
	const expected = "shard 1: the group lacks the saved block 2 (row set 0, content 0, generation 0) in partition 3 at version 1"
	if failure := newSchedule(1010114634).run(); failure != expected {
		t.Errorf("violation %q, expected %q", failure, expected)
	}
}
