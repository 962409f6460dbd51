package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// checkInterval is the mean time between two checks of the witness and the other voters by one voter.
	checkInterval = 2 * time.Second
	// migrationTimeout is how long after its start a node postpones the migration for absent nodes, whose copies can be newer.
	migrationTimeout = 10 * time.Second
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
		err = p.run()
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

func (c *Catalog) planFirstEntry(ctx context.Context, o consensus.Observation) (*consensus.Entry, error) {
	change, legacyVersion, err := c.fetchFirstChange(ctx, o)
	if err != nil {
		return nil, err
	}
	isAwaited := func(node topology.Node) bool {
		return o.FindReport(node.Name) == nil && !slices.Contains(o.AssumedLost, node.Name)
	}
	if legacyVersion > 0 && slices.ContainsFunc(c.config.Topology.ListNodes(), isAwaited) && time.Since(c.startTime) < migrationTimeout {
		return nil, errNotStarted
	}
	if legacyVersion == 0 { // A new cluster has no release to roll back to.
		change.FormatVersion = clusterformat.Current
	}
	entry := c.newEntry(nil, change)
	entry.Voters, entry.LegacyVersion = consensus.GetDefaultVoters(len(c.config.Topology.Shards)), legacyVersion
	return consensus.EncodeEntry(entry), nil
}

// fetchFirstChange returns the newest catalog of format 1 among the reporters, or else an empty change.
func (c *Catalog) fetchFirstChange(ctx context.Context, o consensus.Observation) (change *ddl.Change, legacyVersion uint64, err error) {
	newest := slices.MaxFunc(o.Reports, func(a, b consensus.Report) int {
		return cmp.Compare(a.Position.LegacyVersion, b.Position.LegacyVersion)
	})
	if newest.Position.LegacyVersion == 0 {
		return &ddl.Change{Summary: "(the empty catalog)"}, 0, nil
	}
	response, err := c.environment.fetch(ctx, newest.Node, &fetchRequest{Node: c.node.Name, WithLegacy: true})
	if err != nil {
		return nil, 0, err
	}
	if response.Position != newest.Position {
		return nil, 0, consensus.ErrConflict
	}
	change, err = ddl.DecodeChange(response.Legacy)
	return change, response.Position.LegacyVersion, err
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
	isMigrated := len(local.history) > 0 && local.history[0].LegacyVersion > 0
	for _, uuid := range uuids {
		if local.state.IsDropped(uuid) || uuid == manifest.LegacyCatalogUUID && isMigrated {
			err = errors.Join(err, c.config.Registry.DeleteTable(ctx, uuid))
		}
	}
	return err
}
