package catalog

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

func (c *Catalog) handleReport(context.Context, *struct{}) (*consensus.Report, error) {
	// The acceptor is read first, so that the base of its vote is not after the head.
	return c.buildReport(*c.acceptor.Load()), nil
}

func (c *Catalog) buildReport(acceptor consensus.Acceptor) *consensus.Report {
	report := &consensus.Report{
		Node: c.node.Name, Shard: c.node.Shard, Position: c.current.Load().getPosition(), Acceptor: acceptor,
		ShardCount: c.config.Topology.GetShardCount(), HasTables: c.hasTables, DivergedNodes: c.listDivergedNodes(),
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
		err = c.files.writeVote(acceptor.Record)
	}
	if err == nil {
		c.acceptor.Store(&acceptor)
	}
	return acceptor, err
}
