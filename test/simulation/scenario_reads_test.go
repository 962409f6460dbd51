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

// r3 applies a statement while it lacks an earlier insert, and then restarts.
func runDropAfterMissingInsert(s *script, r1, r2, r3 *node) {
	s.saveNew("1")
	for _, operation := range []string{"DETACH", "ATTACH", "DROP"} {
		s.waitForSync(r1, r2, r3)
		r3.crash()
		s.saveNew("3")
		s.execute("ALTER TABLE t " + operation + " PARTITION 1")
		for range 30 {
			s.saveNew("3")
		}
		fetches := s.holdMatching(func(next step) bool { return next.kind == fetchStep })
		for range 2 {
			r3.start()
			s.waitFor("r3 has applied the statement", func() bool { return r3.machine.GetStatus().IsCaughtUp })
			s.runFor(deliveryTime)
			if index, err := r3.machine.GetReadableIndex(); err == nil {
				s.fail("r3 serves index %d after a later %s", index, operation)
			}
			r3.crash()
		}
		fetches.release()
		r3.start()
	}
}
