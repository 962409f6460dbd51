package replication

import "time"

// requestOrder tells a candidate whether every restore request among its votes precedes the damage to the registry. Such a
// request has outlived its command on a replica that has heard of no leader since, and authorizes nothing.
//
// Both fields are times of the candidate's monotonic clock. A delayed vote therefore keeps a request, and never drops one.
type requestOrder struct {
	requestedAt time.Duration // No request is later.
	intactAt    time.Duration // A leader has found the registry intact then or later. It is 0 if none has.
}

// addVote takes a vote that was sent between startedAt and receivedAt.
func (o *requestOrder) addVote(vote *Vote, startedAt, receivedAt time.Duration) {
	if vote.Command != nil {
		o.requestedAt = max(o.requestedAt, receivedAt-vote.RequestAge)
	}
	if vote.VerificationAge != 0 {
		o.intactAt = max(o.intactAt, startedAt-vote.VerificationAge)
	}
}

// describeRequest returns a Vote with only the fields that requestOrder reads.
func (g *Group) describeRequest() *Vote {
	e := &g.election
	vote := &Vote{Command: e.getCommand()}
	if vote.Command != nil && e.command == nil {
		vote.RequestAge = g.clock.Elapsed - e.commandEndedAt
	}
	if e.registryIntactAt != 0 {
		vote.VerificationAge = g.clock.Elapsed - e.registryIntactAt
	}
	return vote
}

// dropObsoleteRequests follows the last vote of a campaign.
func (g *Group) dropObsoleteRequests() {
	if c := g.candidacy; c.requests.requestedAt < c.requests.intactAt {
		c.command, g.election.isRestoreRequested = nil, false
	}
}
