package replication

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

func TestOneWrongClockDoesNotChooseEpoch(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	future, past := now.Add(24*time.Hour), now.Add(-24*time.Hour)
	futureEpoch, forced := manifest.NextEpoch(0, future, 0, 0), Decision{Start: manifest.EpochStart{AssumedLost: 4}}
	for name, test := range map[string]struct {
		ownTime, expected time.Time
		vote              Report
		decision          Decision
	}{
		"fast candidate":          {future, now.Add(time.Second), Report{UnixTime: now.Unix()}, Decision{}},
		"fast voter":              {now, now, Report{UnixTime: future.Unix()}, Decision{}},
		"slow candidate, flag":    {past, now, Report{UnixTime: now.Unix()}, forced},
		"future promise, flag":    {now, future.Add(forcedEpochMargin), Report{UnixTime: now.Unix(), Promised: futureEpoch}, forced},
		"future file, from parts": {now, future.Add(forcedEpochMargin), Report{NewestFile: manifest.Position{Epoch: futureEpoch}}, Decision{Source: FromParts}},
	} {
		g := New(Config{Random: func() uint64 { return 0 }}, Disk{}, Clock{Wall: test.ownTime})
		g.candidacy = &candidacy{image: &registry.Image{}, votes: [replicaCount]*Report{new(g.GetVoteReport()), &test.vote}}
		if actual := g.chooseEpoch(test.decision).GetCounter(); actual != test.expected.UnixMilli() {
			t.Errorf("%s: counter %d, expected %d", name, actual, test.expected.UnixMilli())
		}
	}
}

func TestLateAppendOfResignedEpochNamesNoLeader(t *testing.T) {
	g := New(Config{}, Disk{}, Clock{})
	g.Receive(Message{From: 1, Process: 1, Resign: &Resign{Successor: -1, Epoch: 1}})
	for epoch := manifest.Epoch(1); epoch <= 2; epoch++ {
		g.Receive(Message{From: 1, Process: 1, Append: &Append{Start: manifest.Position{Epoch: epoch, Index: 1}}})
		if hasLeader := g.hasWorkingLeader(); hasLeader != (epoch == 2) {
			t.Errorf("after an append of epoch %s, the replica has a leader: %t", epoch, hasLeader)
		}
	}
}
