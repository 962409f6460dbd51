package simulation

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// r1 and r2 forget that a leader has followed the request of r3. It is correct to wait for a new command.
func TestExpectedFailureRestoreRequestSurvivesRestartOfPeers(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		runManualRestore(s, r1, r2, r3)
		s.waitForLeader(r1)
		s.waitForSync(r1, r2, r3)
		s.isolate(r3)
		s.runFor(electionTime)
		r3.commandRestore(replication.RestoreCommand{})
		s.runFor(commandLifetime + electionTime)
		r1.crash()
		r2.crash()
		s.wipeRegistry("")
		r1.start()
		r2.start()
		s.connectAll()
		s.waitForAnyLeader(r1, r2, r3)
	})
}
