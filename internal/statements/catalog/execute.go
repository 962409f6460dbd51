package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// unavailableTimeout is how long a statement retries while the catalog commits nothing.
	unavailableTimeout = 8 * time.Second
	// contentionRoundTrips is how long it retries after conflicts, if the voters answer so slowly that this is longer.
	contentionRoundTrips = 100
)

// Execute runs a statement that ddl.Plan accepts. It returns when every group of the table has logged the statement, and two
// nodes of each of its shards have installed it. If a statement that fails can have an effect, its error is a permanent Unfinished.
func (c *Catalog) Execute(ctx context.Context, statement sql.Statement, sessionDatabase string) error {
	var entry ddl.Entry
	var planError error
	var planTime time.Time
	checkClient := func() error { return cmp.Or(ctx.Err(), clientconn.Check(ctx)) }
	isProposed, err := c.commit(ctx, checkClient, func(state *ddl.State, confirmed confirmation) (*ddl.Change, error) {
		planTime = time.Now()
		entry, planError = c.planStatement(state, statement, sessionDatabase)
		if entry.Change != nil && confirmed.Divergence != "" {
			return nil, errors.New(confirmed.Divergence)
		}
		if entry.Change == nil && planError == nil {
			return nil, errBarrierNeeded
		}
		if entry.Change != nil {
			if planError = c.checkLoggedGeneration(ctx, state, entry.Change); planError != nil {
				entry.Change = nil
			}
		}
		return entry.Change, nil
	})
	switch {
	case err != nil && isProposed:
		return newUnfinishedError("the statement may or may not take effect when the catalog is available again", entry.Change, err)
	case err != nil:
		return errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable, and the statement was not executed: %w", err)
	case planError != nil:
		return planError
	}
	if shards, err := c.finishStatement(ctx, entry); err != nil {
		outcome := fmt.Sprintf("the statement is in the catalog, but is pending in %s, where it will finish later", formatShards(shards))
		return newUnfinishedError(outcome, entry.Change, err)
	}
	c.recordStatementDuration(time.Since(planTime))
	return nil
}

func (c *Catalog) planStatement(state *ddl.State, statement sql.Statement, sessionDatabase string) (ddl.Entry, error) {
	request := ddl.Request{FormatVersion: c.config.FormatVersion, Statement: statement, Database: sessionDatabase, Topology: c.config.Topology}
	request.DescribeQuery, request.CheckProjection, request.CheckRollup = c.config.DescribeQuery, c.config.CheckProjection, c.config.CheckRollup
	request.UUID, request.UnixTime, request.ShardCount = c.generateTableUUID(state), time.Now().Unix(), c.config.Topology.GetShardCount()
	return ddl.Plan(state, request)
}

// CheckStatements returns the first error of statements, if they ran in their order on this node's copy. They may add operations only
// to tables that they create. See ddl.State.Apply.
func (c *Catalog) CheckStatements(statements []sql.Statement) error {
	state := c.GetState()
	for _, statement := range statements {
		entry, err := c.planStatement(state, statement, "")
		if err != nil {
			return err
		}
		if entry.Change != nil {
			state = state.Apply(entry.Change)
		}
	}
	return nil
}

// WaitForDDL returns the tables that selectTables finds in a confirmed catalog, once each of their shards has finished
// every statement that was proposed before the call and can take effect.
func (c *Catalog) WaitForDDL(ctx context.Context, selectTables func(*ddl.State) ([]*schema.Table, error)) ([]*schema.Table, error) {
	if _, err := c.commit(ctx, nil, func(*ddl.State, confirmation) (*ddl.Change, error) { return nil, errBarrierNeeded }); err != nil {
		return nil, errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable, so DDL can be pending: %w", err)
	}
	tables, err := selectTables(c.GetState())
	if err != nil {
		return nil, err
	}
	var entry ddl.Entry
	for _, table := range tables {
		entry.Awaited, entry.ShardCount = append(entry.Awaited, table.UUID), max(entry.ShardCount, table.ShardCount)
	}
	if shards, err := c.finishStatement(ctx, entry); err != nil {
		return nil, newUnfinishedError("DDL is pending in "+formatShards(shards), nil, err)
	}
	return tables, nil
}

// finishStatement returns the shards in which a committed statement is still pending when ctx ends.
func (c *Catalog) finishStatement(ctx context.Context, entry ddl.Entry) (pendingShards []int, cause error) {
	local := c.current.Load()
	var unpublishedShards []int
	var publishError error
	published := make(chan struct{})
	go func() {
		defer close(published)
		unpublishedShards, publishError = c.publish(ctx, local.history.GetHead(), entry.ShardCount)
	}()
	groups := listGroups(local.state, entry.Awaited)
	pendingShards, cause = c.waitForGroups(ctx, local.state, groups)
	<-published
	switch {
	case cause != nil:
		return pendingShards, cause
	case publishError == nil && local.state.PlanStartedShards(groups) != nil:
		return c.publish(ctx, c.current.Load().history.GetHead(), entry.ShardCount)
	}
	return unpublishedShards, publishError
}

func newUnfinishedError(outcome string, change *ddl.Change, cause error) error {
	if change == nil { // The statement only waits for an earlier one.
		return errcode.New(errcode.Unfinished, "%s: %w", outcome, cause)
	}
	advice := ""
	if change.RemovesRows() {
		advice = ", and do not reload the rows before SYSTEM SYNC REPLICA ON CLUSTER has succeeded: until a shard has finished, the statement also removes new rows there"
	}
	return errcode.NewPermanent(errcode.Unfinished, "%s; do not repeat it%s: %w", outcome, advice, cause)
}

func formatShards(shards []int) string {
	numbers := strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ", ")
	if len(shards) == 1 {
		return "shard " + numbers
	}
	return "shards " + numbers
}

// generateTableUUID returns a UUID whose preferred leaders are the replicas that the fewest tables of state prefer.
func (c *Catalog) generateTableUUID(state *ddl.State) string {
	getLeader := func(tableUUID string) int { return manifest.GroupID{Table: tableUUID, Shard: 1}.GetPreferredLeader() }
	var tableCounts [topology.ReplicaCount]int
	for _, table := range state.ListStoredTables() {
		tableCounts[getLeader(table.UUID)]++
	}
	for {
		if tableUUID := c.environment.generateUUID(); tableCounts[getLeader(tableUUID)] == slices.Min(tableCounts[:]) {
			return tableUUID
		}
	}
}

// planFunction returns the change for a confirmed catalog, or nil. Its error is errBarrierNeeded, or a reason to try again.
type planFunction func(*ddl.State, confirmation) (*ddl.Change, error)

// errBarrierNeeded says that there is no change, provided that no earlier proposal can still be committed.
var errBarrierNeeded = errors.New("an earlier statement can be undecided")

// commit appends the change that plan returns, at most once. After an error, isProposed says whether that can still happen.
func (c *Catalog) commit(ctx context.Context, checkClient func() error, plan planFunction) (isProposed bool, err error) {
	t := &transaction{Catalog: c, checkClient: checkClient, plan: plan}
	t.takeTicket(ctx)
	return t.run(ctx)
}

// run is commit for a transaction that has its ticket.
func (t *transaction) run(ctx context.Context) (isProposed bool, err error) {
	for {
		if err := t.commitSlot.acquire(ctx, t); err != nil {
			return false, fmt.Errorf("wait for other DDL: %w", err)
		}
		isPreempted, err := t.runInSlot(ctx)
		if t.commitSlot.release(t); !isPreempted {
			return t.proposed != nil, err
		}
	}
}

// runInSlot repeats the attempts of t. isPreempted says that it has proposed nothing, and an earlier transaction of this node waits.
func (t *transaction) runInSlot(ctx context.Context) (isPreempted bool, _ error) {
	for progressTime := time.Now(); ; {
		earlier := t.current.Load()
		retryContext, cancel := context.WithTimeout(ctx, unavailableTimeout+t.getWitnessDelay())
		err := t.retry(retryContext, 200*time.Millisecond, func(ctx context.Context) (err error) {
			isPreempted, err = t.attemptInOrder(ctx)
			return err
		})
		cancel()
		if t.current.Load() != earlier {
			progressTime = time.Now()
		}
		isContended := errors.Is(err, consensus.ErrConflict) && time.Since(progressTime) < contentionRoundTrips*t.getReportDuration()
		if err == nil || ctx.Err() != nil || t.current.Load() == earlier && !isContended {
			return isPreempted, err
		}
	}
}

// transaction holds the state of commit between its attempts.
type transaction struct {
	*Catalog
	checkClient func() error
	plan        planFunction
	ticket      ticket
	// localNumber orders the waiters of commitSlot. Unlike ticket, it ignores barriers and failed attempts, because a
	// transaction that has released the slot would not notice the entry that makes it unnecessary.
	localNumber int64
	timeout     time.Duration // The time until deadline at the start.
	deadline    time.Time     // Of the caller. Zero if it has none.
	// Only takeCompletionTicket sets these. promotionIndex is 0 after the promotion.
	isUnnecessary  func() bool
	promotionIndex uint64
	// proposed can be committed by any round. The change is not planned again until another entry has taken its index.
	proposed   *consensus.Entry
	failedCopy *localCopy // The copy on which an attempt has last failed by itself.
	// barrierHead is the first confirmed head that needed a barrier. No earlier proposal has a later parent.
	barrierHead consensus.Head
}

func (t *transaction) attemptCommit(ctx context.Context) error {
	proposal := t.proposed
	if proposal == nil {
		if t.isUnnecessary != nil && t.isUnnecessary() {
			return nil
		}
		confirmed, err := t.confirm(ctx)
		if err != nil {
			return err
		}
		local := t.current.Load()
		change, err := t.plan(local.state, confirmed)
		if errors.Is(err, errBarrierNeeded) {
			return t.runBarrier(ctx, local.history.GetHead())
		}
		if change == nil || err != nil {
			return err
		}
		local.state.AddStartedShards(change, t.unrecordedStarts.listAll(local.history))
		proposal = consensus.EncodeEntry(t.newEntry(local.history, change))
	}
	o, err := t.observeInOrder(ctx)
	if errors.Is(err, errWaitedInQueue) {
		return err
	}
	if err == nil {
		p := &proposer{Catalog: t.Catalog, observation: o, proposal: proposal, checkClient: t.checkClient}
		err = p.run(ctx)
		if p.isProposed {
			t.proposed = proposal
		}
	}
	switch history := t.current.Load().history; {
	case history.Contains(proposal.Head):
		return nil
	case history.Excludes(consensus.Position{Head: proposal.Head}):
		// A forced generation can have given up the entry after some shards had applied it.
		if head := history.GetHead(); head.Origin == proposal.Head.Origin && head.Generation == proposal.Generation {
			t.proposed = nil
		}
		return consensus.ErrConflict
	}
	return cmp.Or(err, consensus.ErrConflict)
}

// runBarrier returns nil once no proposal from before the transaction can follow the confirmed head. A confirmation does not show
// that: a proposal can be in the witness alone, on its way there, or on a node that does not answer.
func (t *transaction) runBarrier(ctx context.Context, head consensus.Head) error {
	if t.barrierHead == (consensus.Head{}) {
		t.barrierHead = head
		t.deferBarrier()
	} else if t.barrierHead != head {
		return nil
	}
	o, err := t.observeInOrder(ctx)
	if err == nil && o.History.GetHead() == head {
		o.IsBarrier = true
		err = (&proposer{Catalog: t.Catalog, observation: o}).run(ctx)
	}
	if t.current.Load().history.GetHead() != head {
		return cmp.Or(err, consensus.ErrConflict)
	}
	return err
}
