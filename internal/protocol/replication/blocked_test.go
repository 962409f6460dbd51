package replication

import (
	"testing"
	"time"
)

func TestDelayOfBlockedGroup(t *testing.T) {
	const jitter = 10 * time.Second
	for name, test := range map[string]struct {
		event     func(*Group)
		isDelayed bool
	}{
		"expired hint of another campaign": {(*Group).forgetLeader, true},
		"change of the peers":              {(*Group).handlePeerChange, false},
		"command":                          {func(g *Group) { g.SetRestoreCommand(&RestoreCommand{}) }, false},
	} {
		g := New(Config{MaxBlockedJitter: 2 * jitter, Random: func() uint64 { return uint64(jitter) }}, Disk{}, Clock{})
		g.candidacy, g.election.blockingReason = &candidacy{}, "the registry is missing"
		g.abandonBlockedCandidacy()
		test.event(g)
		if actual := g.election.notBefore; test.isDelayed && actual < blockedRetryDelay+jitter || !test.isDelayed && actual > 2*rankDelay {
			t.Errorf("%s: the next campaign starts after %v, expected a delay: %t", name, actual, test.isDelayed)
		}
	}
}
