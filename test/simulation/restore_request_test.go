package simulation

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// r3 does not learn that a leader has followed its request. It is correct to wait for a new command.
func TestExpectedFailureRestoreRequestOfIsolatedReplicaRepairsLaterWipe(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		runManualRestore(s, r1, r2, r3)
		s.waitForLeader(r1)
		s.waitForSync(r1, r2, r3)
		s.isolate(r3)
		s.runFor(electionTime)
		r3.commandRestore(replication.RestoreCommand{})
		s.runFor(commandLifetime + electionTime)
		s.wipeRegistry("")
		s.forceCampaign(r1)
		s.checkNoLeader()
		s.connectAll()
		s.waitForAnyLeader(r1, r2, r3)
	})
}
