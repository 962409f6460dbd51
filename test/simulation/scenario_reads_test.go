package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// Without r3 and the registry, r1 and r2 cannot tell whether a second process of either has started an epoch with r3.
func runReadWithoutThirdReplica(s *script, r1, _, r3 *node) {
	checkRead := func(expected replication.Outcome, witnesses string) {
		if reply := s.call(&replication.Request{Read: &replication.Read{}}); reply.Outcome != expected {
			s.fail("a read with %s has outcome %d, expected %d", witnesses, reply.Outcome, expected)
		}
	}
	s.saveNew("3")
	reports := s.holdMessages(r3, r1, nil)
	checkRead(replication.Done, "r2 and the registry")
	s.registry.downUntil[r1.replica] = s.now + 2*time.Second
	checkRead(replication.Refused, "only r2")
	reports.release()
	checkRead(replication.Done, "r2 and r3")
}
