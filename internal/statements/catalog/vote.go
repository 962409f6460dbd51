package catalog

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

type reportRequest struct {
	// KnownBallot is that of a vote whose entry the caller has. A migrated catalog would otherwise fill every report with megabytes.
	KnownBallot consensus.Ballot `cbor:"1,keyasint,omitzero"`
}

// requestReport returns the complete report of a node, and records its ticket and its started groups.
func (c *Catalog) requestReport(ctx context.Context, nodeName string) (*consensus.Report, error) {
	request, known := &reportRequest{}, c.acceptor.Load().Record.Vote
	if len(known.Entry) > 0 {
		request.KnownBallot = known.Ballot
	}
	report, err := c.environment.report(ctx, nodeName, request)
	if err != nil {
		return nil, err
	}
	if report.OmitsKnownEntry {
		report.Acceptor.Record.Vote.Entry, report.OmitsKnownEntry = known.Entry, false
	}
	c.queue.recordTicket(ticket{report.TicketNumber, nodeName})
	c.unrecordedStarts.recordReport(report)
	return report, nil
}

func (c *Catalog) handleReport(_ context.Context, request *reportRequest) (*consensus.Report, error) {
	// The acceptor is read first, so that the base of its vote is not after the head.
	report := c.buildReport(*c.acceptor.Load())
	if vote := &report.Acceptor.Record.Vote; len(vote.Entry) > 0 && vote.Ballot == request.KnownBallot { // A ballot has only one entry.
		vote.Entry, report.OmitsKnownEntry = nil, true
	}
	return report, nil
}

func (c *Catalog) buildReport(acceptor consensus.Acceptor) *consensus.Report {
	report := &consensus.Report{
		Node: c.node.Name, Shard: c.node.Shard, Position: c.current.Load().getPosition(), Acceptor: acceptor,
		ShardCount: c.config.Topology.GetShardCount(), HasTables: c.hasTables, DivergedNodes: c.listDivergedNodes(),
		TicketNumber: c.queue.getPublishedNumber(), StartedGroups: c.unrecordedStarts.listOwn(),
		IsIsolated: c.config.IsIsolated != nil && c.config.IsIsolated(),
	}
	if acceptor.Record.Vote.Base != report.Position.Head {
		report.Acceptor.Record.Vote.Entry = nil // Its index is decided.
	}
	c.describeRounds(report)
	if err := c.getInstallError(); err != nil {
		report.InstallError = err.Error()
	}
	if err := c.formatError.Load(); err != nil {
		report.InstallError = (*err).Error()
	}
	return report
}

func (c *Catalog) handlePrepare(_ context.Context, request *consensus.PrepareRequest) (*consensus.Report, error) {
	acceptor, err := c.updateAcceptor(func(acceptor consensus.Acceptor) (consensus.Acceptor, error) { return acceptor.Prepare(*request) })
	if err != nil {
		return nil, err
	}
	c.lastPromise.Store(&promise{ballot: request.Ballot, proposer: request.Source, head: c.current.Load().history.GetHead(), time: time.Now()})
	return c.buildReport(acceptor), nil
}

func (c *Catalog) handleAccept(ctx context.Context, request *consensus.AcceptRequest) (*struct{}, error) {
	if err := c.fetchThrough(ctx, request.Source, request.Vote.Base); err != nil {
		return nil, err
	}
	if err := c.persistHistory(); err != nil {
		return nil, err
	}
	_, err := c.updateAcceptor(func(acceptor consensus.Acceptor) (consensus.Acceptor, error) { return acceptor.Accept(*request) })
	return &struct{}{}, err
}

// updateAcceptor makes the result of update durable, and then visible.
func (c *Catalog) updateAcceptor(update func(consensus.Acceptor) (consensus.Acceptor, error)) (consensus.Acceptor, error) {
	c.acceptorMutex.Lock()
	defer c.acceptorMutex.Unlock()
	acceptor, err := update(*c.acceptor.Load())
	if err == nil {
		startTime := time.Now()
		err = c.files.writeVote(acceptor.Record)
		c.voteWriteDuration.Store(int64(time.Since(startTime)))
	}
	if err == nil {
		c.acceptor.Store(&acceptor)
	}
	return acceptor, err
}
