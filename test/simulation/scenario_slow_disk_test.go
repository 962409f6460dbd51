package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var slowDiskScenarios = []scenario{
	{name: "blocked-leader", adjustLimits: useQuickLeaderTransfer, run: runBlockedLeader},
	{name: "blocked-leader-and-slow-follower", run: runBlockedLeaderAndSlowFollower},
}

func useQuickLeaderTransfer(limits *replication.Limits) { limits.LeaderTransferDelay = 2 * time.Second }

// blockOnDisk keeps the node from handling events. Unlike a paused one, it stays reachable and says that it is blocked.
func (n *node) blockOnDisk(duration time.Duration) {
	p := n.process
	if p == nil {
		return
	}
	p.blockedUntil = max(p.blockedUntil, n.now+duration)
	n.log("%s waits for its disk until %s", names[n.replica], p.blockedUntil)
	for delay := replication.SlowDiskTime; delay < duration; delay += tickInterval {
		n.schedule(delay, func() {
			for _, envelope := range replication.CreateBlockedMessages(n.replica, p.id) {
				if n.process == p {
					n.sendMessage(envelope)
				}
			}
		})
	}
}

func runBlockedLeader(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	r1.blockOnDisk(2 * time.Second)
	r1.syncDelay = replication.SlowDiskTime // The replica stays in sync.
	s.runFor(replication.SlowDiskTime + 250*time.Millisecond)
	if !r2.acceptsWrites() && !r3.acceptsWrites() {
		s.fail("no follower has replaced the blocked leader")
	}
	s.runFor(2 * time.Second)
	for range 10 {
		s.saveNew("3")
		s.runFor(time.Second)
		if r1.machine.GetStatus().IsLeader {
			s.fail("the replica with the slow disk leads again")
		}
	}
	r1.syncDelay = 0
	for range 15 {
		s.saveNew("3")
		s.runFor(time.Second)
	}
	if !r1.acceptsWrites() {
		s.fail("the preferred replica does not lead after its disk has recovered")
	}
}

func runBlockedLeaderAndSlowFollower(s *script, r1, r2, r3 *node) {
	r3.syncDelay = time.Second
	s.saveNew("3")
	s.runFor(2 * time.Second)
	r1.blockOnDisk(1500 * time.Millisecond)
	r3.syncDelay = 0
	s.runFor(2 * time.Second)
	if !r1.acceptsWrites() || r2.acceptsWrites() {
		s.fail("the leader was replaced although a second disk is slow")
	}
}
