package catalog

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

const (
	// roundPollInterval is the least time between two requests to the proposer of a running round.
	roundPollInterval       = 20 * time.Millisecond
	maximumBackoffDoublings = 3
)

// promise describes the round to which this node has last made a promise.
type promise struct {
	ballot   consensus.Ballot
	proposer string         // Empty if that node runs 76083bc.
	head     consensus.Head // Of this node, at that time.
	time     time.Time
}

// describeRounds sets the Proposer and the RunningBallot of report. No round that is older than attemptTimeout delays another.
func (c *Catalog) describeRounds(report *consensus.Report) {
	if ballot := c.runningBallot.Load(); ballot != nil {
		report.RunningBallot = *ballot
	}
	last, record := c.lastPromise.Load(), report.Acceptor.Record
	isFinished := record.Vote.Ballot == record.Promised && len(record.Vote.Entry) == 0
	if last != nil && last.ballot == record.Promised && last.head == report.Position.Head && !isFinished && time.Since(last.time) < attemptTimeout {
		report.Proposer = last.proposer
	}
}

// waitForRunningRounds waits for the rounds that have the promises in o, and reports whether one has made o obsolete.
// A higher ballot would abort them. No timeout can tell a slow round from a dead proposer, so it asks the proposers.
func (c *Catalog) waitForRunningRounds(ctx context.Context, o consensus.Observation) (isObsolete bool) {
	var ballots []consensus.Ballot
	for _, report := range o.Reports {
		if ballot := report.Acceptor.Record.Promised; report.Proposer != "" && !slices.Contains(ballots, ballot) {
			if ballots = append(ballots, ballot); c.waitForRound(ctx, report.Proposer, ballot, o.History.GetHead()) {
				return true
			}
		}
	}
	return false
}

// waitForRound reports whether the named node was still running the round with ballot, or an entry has followed head.
func (c *Catalog) waitForRound(ctx context.Context, nodeName string, ballot consensus.Ballot, head consensus.Head) (isObsolete bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for ; ; isObsolete = true {
		local := c.current.Load()
		if local.history.GetHead() != head {
			return true
		}
		switch report := c.requestProposerReport(ctx, nodeName); {
		case report == nil:
			return isObsolete || ctx.Err() != nil
		case report.Position.Head.Index > head.Index:
			return c.fetch(ctx, nodeName) == nil || isObsolete
		case report.RunningBallot != ballot:
			return isObsolete
		}
		if !c.waitForNextPoll(ctx, local) {
			return true
		}
	}
}

// waitForNextPoll returns false if local is replaced first, or ctx ends.
func (c *Catalog) waitForNextPoll(ctx context.Context, local *localCopy) bool {
	select {
	case <-time.After(roundPollInterval + c.environment.generateJitter(roundPollInterval+c.getReportDuration())):
		return true
	case <-local.replaced:
	case <-ctx.Done():
	}
	return false
}

// backOff sleeps after a conflict, unless an entry is committed first. The other round needs about roundDuration too, whatever
// the speed of the disks. Rounds that begin together can split the promises so that all fail, so the limit doubles with each conflict.
func (p *proposer) backOff(ctx context.Context, roundDuration time.Duration) {
	limit := 4 * roundDuration
	if !p.observation.IsRestore {
		limit <<= min(p.conflictCount.Add(1)-1, maximumBackoffDoublings)
	}
	limit = min(limit, reportTimeout+32*p.getReportDuration())
	if local := p.current.Load(); local.history.GetHead() == p.observation.History.GetHead() {
		select {
		case <-time.After(p.environment.generateJitter(time.Millisecond + limit)):
			return
		case <-ctx.Done():
			return
		case <-local.replaced:
		}
	}
	p.conflictCount.Store(0)
}

// getReportDuration returns the round trip to a quorum of the voters, as this node has last measured it.
func (c *Catalog) getReportDuration() time.Duration { return time.Duration(c.reportDuration.Load()) }

func (c *Catalog) getProposerTimeout() time.Duration {
	return proposerTimeout + 4*c.getReportDuration()
}

func (p *proposer) markRoundEnded() { p.runningBallot.CompareAndSwap(&p.ballot, nil) }

// requestProposerReport returns nil if the node takes much longer to answer than the voters did.
func (c *Catalog) requestProposerReport(ctx context.Context, nodeName string) *consensus.Report {
	ctx, cancel := context.WithTimeout(ctx, c.getProposerTimeout())
	defer cancel()
	reports, _ := c.gatherReports(ctx, 1, reportTimeout, func(ctx context.Context, _ int) (*consensus.Report, error) {
		return c.requestReport(ctx, nodeName)
	}, func([]consensus.Report) bool { return false })
	if len(reports) == 0 {
		return nil
	}
	return &reports[0]
}
