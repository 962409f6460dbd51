package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// forcedEpochMargin, in milliseconds, is the number of elections that an abandoned branch is assumed to have had at most.
const forcedEpochMargin = time.Minute

// chooseEpoch returns an epoch above all that the candidate knows of. After a flag it must also exceed those of the lost
// replicas, for which it relies on the clock. So no other election may follow a single clock that is fast.
func (g *Group) chooseEpoch(decision Decision) manifest.Epoch {
	c := g.candidacy
	highest := max(c.image.HighestEpoch, g.state.Promised)
	var peerTime time.Time
	for replica, vote := range c.votes {
		if vote == nil {
			continue
		}
		highest = max(highest, vote.Promised, vote.Last.Epoch, vote.NewestFile.Epoch)
		if replica != g.config.Replica && vote.UnixTime > peerTime.Unix() {
			peerTime = time.Unix(vote.UnixTime, 0)
		}
	}
	epochMillis := min(g.clock.Wall.UnixMilli(), peerTime.Add(time.Second).UnixMilli())
	if decision.Start.AssumedLost != 0 || decision.Source == FromParts {
		epochMillis = max(g.clock.Wall.UnixMilli(), peerTime.UnixMilli())
		if margin := forcedEpochMargin.Milliseconds(); highest.GetCounter() > epochMillis+margin { // The clock orders nothing.
			epochMillis = highest.GetCounter() + margin
		}
	}
	return manifest.NextEpoch(highest, time.UnixMilli(epochMillis), g.config.Replica, g.config.Random())
}
