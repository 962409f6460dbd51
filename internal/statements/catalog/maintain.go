package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/catalog/migration"
)

const (
	// checkInterval is the mean time between two checks of the witness and the other voters by one voter.
	checkInterval = 2 * time.Second
	// sweepInterval is the mean time between two searches for keys of dropped tables in the whole cluster.
	sweepInterval = time.Minute
)

var errNotVerified = errors.New("no round has verified this process")

// maintainCatalog runs on the nodes that can vote.
func (c *Catalog) maintainCatalog() {
	for isActive := true; isActive; isActive = c.sleepWithJitter(c.ctx, checkInterval) {
		_ = c.retry(c.ctx, c.scaleDelay(250*time.Millisecond), c.checkAndRepair) // It fails only when the catalog closes.
	}
}

func (c *Catalog) checkAndRepair(ctx context.Context) error {
	o, err := c.observe(ctx, c.listCandidates(), consensus.Voters.HasVerifiedWriteQuorum)
	if err != nil {
		return err
	}
	c.isBlocked.Store(o.CheckWritable() != nil || o.CheckDivergence() != nil)
	c.sendMissedEntries(ctx, o)
	if len(o.History) == 0 {
		// The first entry needs reports of all shards, which one node collects.
		if len(o.Reports) == 0 || o.Reports[0].Node != c.node.Name {
			return errNotStarted
		}
		o, err = c.observe(ctx, c.config.Topology.ListNodes(), waitForAllReports)
	}
	if err == nil {
		err = c.repair(ctx, o)
	}
	if err == nil && !c.acceptor.Load().IsVerified {
		return errNotVerified
	}
	return err
}

// repair runs the round that o calls for, if any.
func (c *Catalog) repair(ctx context.Context, o consensus.Observation) (err error) {
	p := &proposer{Catalog: c, observation: o}
	switch decision := consensus.Decide(o); {
	case decision.Err != nil:
		return decision.Err
	case len(o.History) == 0:
		p.proposal, err = c.planFirstEntry(ctx, o)
	case decision.Undecided != nil && o.CheckWritable() == nil:
		return c.decideEntry(ctx, decision.Undecided)
	case !c.acceptor.Load().IsVerified:
		err = c.checkDisk()
	case o.PlanVoters() != nil && o.CheckWritable() == nil:
		entry := c.newEntry(o.History, &ddl.Change{Summary: fmt.Sprintf("(shards %v become the voters)", o.PlanVoters())})
		entry.Voters = o.PlanVoters()
		p.proposal = consensus.EncodeEntry(entry)
	}
	if err == nil {
		err = p.run(ctx)
	}
	if err == nil && p.isProposed {
		c.notifyNodes(ctx, p.proposal.Head, false)
	}
	return err
}

// checkDisk keeps a node that cannot store a vote from interrupting the rounds of the others.
func (c *Catalog) checkDisk() error {
	_, err := c.updateAcceptor(func(acceptor consensus.Acceptor) (consensus.Acceptor, error) { return acceptor, nil })
	return errors.Join(err, c.persistHistory())
}

// newEntry returns the entry that follows history and keeps its generation and voters.
func (c *Catalog) newEntry(history consensus.History, change *ddl.Change) consensus.Entry {
	head := history.GetHead()
	if change.FormatVersion != 0 {
		change.DigestKey = c.environment.generateUUID()
	}
	return consensus.Entry{
		Parent: head, ID: c.environment.generateID(), Generation: head.Generation, Voters: history.GetVoters(), Change: change.Encode(),
	}
}

// sweepRegistry deletes the keys of dropped tables, which a rollback of the registry brings back.
func (c *Catalog) sweepRegistry() {
	for {
		select {
		case <-c.sweepRequests:
		case <-c.ctx.Done():
			return
		}
		_ = c.retry(c.ctx, callTimeout, c.deleteDroppedKeys) // It fails only when the catalog closes.
	}
}

// requestSweeps covers keys that return without damage to the witness.
func (c *Catalog) requestSweeps() {
	for c.sleepWithJitter(c.ctx, sweepInterval*time.Duration(len(c.listCandidates()))) {
		c.requestSweep()
	}
}

func (c *Catalog) requestSweep() {
	select {
	case c.sweepRequests <- struct{}{}:
	default:
	}
}

func (c *Catalog) deleteDroppedKeys(ctx context.Context) error {
	uuids, err := c.config.Registry.ListTables(ctx)
	local := c.current.Load()
	if slices.ContainsFunc(uuids, local.state.IsDropped) {
		// The drop in a diverged copy can be of a table that the other nodes still use.
		if _, err := c.confirmWithRetries(ctx); err != nil {
			return err
		}
		local = c.current.Load()
	}
	for _, uuid := range uuids {
		if local.state.IsDropped(uuid) || migration.IsObsoleteGroup(local.history, uuid) {
			err = errors.Join(err, c.config.Registry.DeleteTable(ctx, uuid))
		}
	}
	return err
}
