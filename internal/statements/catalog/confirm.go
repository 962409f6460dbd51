package catalog

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

const (
	// lookupTimeout bounds the wait of a lookup that needs a confirmed catalog.
	lookupTimeout = 3 * time.Second
	// proposerTimeout is how long a node leaves an undecided entry to its proposer, before it asks whether that round still runs.
	proposerTimeout = 250 * time.Millisecond
	// voterHedgeDelay is how long a node that cannot vote waits for one voter before it also asks another. It grows with the cluster.
	voterHedgeDelay = 250 * time.Millisecond
)

var errNotStarted = errors.New("the nodes have not yet agreed on the first entry of the catalog")

// confirmation is the result of a linearizable read.
type confirmation struct {
	Head consensus.Head `cbor:"1,keyasint"`
	// Divergence describes another history that some node or the witness has, if one is known.
	Divergence string `cbor:"2,keyasint,omitempty"`
}

// confirm installs every entry that was committed before the call.
func (c *Catalog) confirm(ctx context.Context) (confirmation, error) {
	return c.confirmations.waitForRun(ctx)
}

func (c *Catalog) runConfirmations() {
	run := c.confirmWithQuorum
	if !c.isCandidate() {
		run = c.confirmThroughVoter
	}
	var notBefore time.Time
	c.confirmations.serveRuns(func() (confirmation, error) {
		if delay := time.Until(notBefore); delay > 0 {
			wait.Sleep(c.ctx, delay)
		}
		ctx, cancel := context.WithTimeout(c.ctx, attemptTimeout)
		defer cancel()
		result, err := run(ctx)
		if err == nil {
			c.markConfirmed()
		} else if !c.isCandidate() { // The next run connects to another voter.
			notBefore = time.Now().Add(c.scaleDelay(0)/2 + c.environment.generateJitter(c.scaleDelay(0)))
		}
		return result, err
	})
}

func (c *Catalog) confirmWithQuorum(ctx context.Context) (confirmation, error) {
	for {
		o, err := c.collectReports(ctx, c.listCandidates(), consensus.Voters.HasVerifiedReadQuorum)
		if err != nil {
			return confirmation{}, err
		}
		if !o.History.GetVoters().HasVerifiedReadQuorum(o.Reports) || c.isContradictedByWitness.Load() {
			o.Witness = c.readWitness(ctx)
		}
		decision := consensus.Decide(o)
		switch {
		case decision.Err != nil:
			return confirmation{}, decision.Err
		case len(o.History) == 0:
			return confirmation{}, errNotStarted
		case decision.Undecided != nil:
			if err := c.decideEntry(ctx, decision.Undecided); err != nil {
				return confirmation{}, err
			}
			// No later entry was committed before the observation, unless other voters have decided it.
			if history := c.current.Load().history; len(history) <= len(o.History) || history.ChangesVoters(history[len(o.History)]) {
				continue
			}
		}
		result := confirmation{Head: c.current.Load().history.GetHead()}
		if err := o.CheckDivergence(); err != nil {
			result.Divergence = err.Error()
		}
		return result, nil
	}
}

// decideEntry waits until the index of entry is committed, and runs a round if that takes too long.
func (c *Catalog) decideEntry(ctx context.Context, entry *consensus.Entry) error {
	if local := c.current.Load(); local.history.GetHead() == entry.Parent {
		select {
		case <-local.replaced:
		case <-time.After(proposerTimeout + c.environment.generateJitter(proposerTimeout)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if c.current.Load().history.GetHead() != entry.Parent {
		return nil
	}
	o, err := c.observe(ctx, c.listCandidates(), consensus.Voters.HasVerifiedWriteQuorum)
	if err != nil || o.History.GetHead() != entry.Parent {
		return err
	}
	// The witness alone can have the empty vote that supersedes entry. A confirmation does not read that, so the voters must get one too.
	o.IsBarrier = true
	if err := (&proposer{Catalog: c, observation: o}).run(ctx); c.current.Load().history.GetHead() == entry.Parent {
		return err
	}
	return nil
}

// confirmThroughVoter keeps the load on the voters independent of the size of the cluster. It asks a further voter after each
// voterHedgeDelay without an answer, and afterwards uses the one that has answered.
func (c *Catalog) confirmThroughVoter(ctx context.Context) (confirmation, error) {
	type reply struct {
		voterIndex int64
		result     confirmation
		err        error
	}
	candidates, nextIndex := c.listCandidates(), c.voterIndex.Load()
	replies := make(chan reply, len(candidates))
	for callCount := 1; ; callCount++ {
		go func(index int64) {
			result, err := c.requestConfirmation(candidates[index%int64(len(candidates))].Name)
			replies <- reply{index, result, err}
		}(nextIndex)
		nextIndex += voterStep
		var hedgeTimer <-chan time.Time
		if callCount < len(candidates) {
			hedgeTimer = time.After(c.scaleDelay(voterHedgeDelay))
		}
		select {
		case first := <-replies:
			if first.err == nil {
				nextIndex = first.voterIndex
			}
			c.voterIndex.Store(nextIndex)
			return first.result, first.err
		case <-hedgeTimer:
		case <-ctx.Done():
			return confirmation{}, ctx.Err()
		}
	}
}

// requestConfirmation can outlast the confirmation that has started it.
func (c *Catalog) requestConfirmation(nodeName string) (confirmation, error) {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	response, err := c.environment.confirm(ctx, nodeName, &struct{}{})
	if err != nil {
		return confirmation{}, err
	}
	return *response, c.fetchThrough(ctx, nodeName, response.Head)
}

func (c *Catalog) handleConfirm(ctx context.Context, _ *struct{}) (*confirmation, error) {
	result, err := c.confirm(ctx)
	return &result, err
}

func (c *Catalog) confirmWithRetries(ctx context.Context) (result confirmation, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	err = c.retry(ctx, c.scaleDelay(100*time.Millisecond), func(ctx context.Context) error {
		result, err = c.confirm(ctx)
		return err
	})
	return result, err
}

// confirmTable is the linearizable read of the groups of this node.
func (c *Catalog) confirmTable(ctx context.Context, tableUUID string) (*manifest.Table, error) {
	result, err := c.confirmWithRetries(ctx)
	if err != nil {
		return nil, errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable: %w", err)
	}
	table := c.GetState().FindTableByUUID(tableUUID)
	if table == nil {
		return nil, errcode.New(errcode.UnknownTable, "the catalog has no table with the UUID %s", tableUUID)
	}
	groupTable := table.BuildGroupTable(c.node.Shard)
	groupTable.IsTTLSuspended = groupTable.IsTTLSuspended || result.Divergence != ""
	return groupTable, nil
}
