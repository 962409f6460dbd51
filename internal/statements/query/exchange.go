package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file is the coordinator's side of the exchange, which merges a large aggregation on many nodes.
//
// A replica with large states offers them instead of sending them. It becomes a holder: it divides them into buckets on
// its disk, under a lease. When every shard has finished, one reducer for each bucket reads it from all holders, merges it,
// and runs the next steps as a shard would. A failed reducer is replaced. A failed holder restarts the statement.
//
// Every wait has a timeout. The coordinator waits for a holder or a reducer as for any attempt. A reducer and a holder wait for
// each other for timing.progressTimeout, and a replica waits for the answer to its offer, or for a renewal, for timing.leaseTimeout.

const (
	// A replica offers its states if as much from each target would exceed one in offerShare bytes of the coordinator's limit.
	offerShare        = 4
	minimumOfferBytes = 1 << 20
	// There is a reducer for each one in reducerShare bytes of that limit, and at most one for each shard.
	reducerShare = 16
	// Sets are divided from this mean size of a group. Every reducer then returns a row for each group.
	minimumDividedGroupBytes = 4 << 10
)

// errExchanged ends the steps on the coordinator before their first row, because reducers have to merge the states.
var errExchanged = errors.New("the states are in an exchange")

// exchange collects the holders of one aggregation. It is safe for concurrent use.
type exchange struct {
	input exchangeInput // Its Layout, Holders and skippedTargets are guarded by mutex.

	mutex  sync.Mutex
	leases []*lease
}

// enableExchange lets the replicas offer the states of aggregate, whose input has the given fields, if that can help.
func (d *distribution) enableExchange(aggregate *plan.Aggregate, fields []column.Field) {
	minVersion := clusterformat.Version4
	if d.aggregation.DiffersInVersion4 {
		minVersion = clusterformat.Version5
	}
	if len(d.shardIndexes) > 1 && d.fragment.Source.Scope == plan.OneReplicaPerShard && !aggregate.WithTotals &&
		(len(aggregate.Keys) > 0 || d.aggregation.HasSets()) && d.config.FormatVersion.Get() >= minVersion {
		d.exchange = &exchange{input: exchangeInput{Aggregate: aggregate, Fields: fields, HostName: d.node.Name}}
	}
}

// acceptOffer tells the replica of a how to retain states of the given size. The first offer decides the layout for all.
// It calls that replica, so the timeouts of a must stay in force.
func (a *attempt) acceptOffer(size operator.StateSize) (_ retention, err error) {
	t := a.target
	a.mutex.Lock()
	a.hasWaited = true // A holder has more work than the median target.
	a.mutex.Unlock()
	defer a.recordActivity() // The heartbeats that arrive during the call are unread.
	if a.bucketLease, err = t.acquireLease(a.ctx, a.nodeName); err != nil {
		return retention{}, err
	}
	t.exchange.mutex.Lock()
	defer t.exchange.mutex.Unlock()
	input := &t.exchange.input
	if input.Layout.Count == 0 {
		reducerCount := size.SizeBytes * t.targetCount / (t.environment.Memory.GetLimitBytes() / reducerShare)
		input.Layout.Count = int(min(max(reducerCount, 2), int64(t.config.Topology.GetShardCount())))
		input.Layout.DividesSets = t.aggregation.HasSets() && (len(input.Aggregate.Keys) == 0 || size.SizeBytes >= minimumDividedGroupBytes*size.GroupCount)
	}
	return retention{LeaseID: a.bucketLease.id, Layout: input.Layout}, nil
}

// addHolder takes ownership of held.
func (e *exchange) addHolder(nodeName string, held *lease) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.input.Holders, e.leases = append(e.input.Holders, holder{NodeName: nodeName, LeaseID: held.id}), append(e.leases, held)
}

// addSkippedTarget keeps the reducers off the shard of targetName. e can be nil.
func (e *exchange) addSkippedTarget(targetName string) {
	if e == nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.input.skippedTargets = append(e.input.skippedTargets, targetName)
}

// collectStates runs the fragment. If a replica has become a holder, so does this node, and it returns errExchanged.
func (d *distribution) collectStates(ctx context.Context) error {
	if err := d.run(ctx); err != nil || d.exchange == nil || d.exchange.leases == nil {
		return err
	}
	held, err := d.acquireLease(ctx, d.node.Name)
	if err != nil {
		return err
	}
	d.exchange.addHolder(d.node.Name, held)
	if err := d.retainStates(ctx, d.aggregation, retention{LeaseID: held.id, Layout: d.exchange.input.Layout}); err != nil {
		return err
	}
	return errExchanged
}

// addReducers returns output, which is laterSteps on the groups of d, such that it continues on reducers after errExchanged.
func (d *distribution) addReducers(output operator.Stream, groupFields []column.Field, laterSteps []plan.Step) operator.Stream {
	if d.exchange == nil {
		return output
	}
	result := operator.Stream{Fields: output.Fields, Run: func(ctx context.Context, newConsumer func() operator.Consumer) (err error) {
		defer func() {
			for _, held := range d.exchange.leases {
				held.release()
			}
		}()
		if err := output.Run(ctx, newConsumer); !errors.Is(err, errExchanged) {
			return err
		}
		if output, err = d.buildReducers(ctx, groupFields, laterSteps); err != nil {
			return err
		}
		return output.Run(ctx, newConsumer)
	}}
	if output.GetTotals != nil {
		result.GetTotals = func() (*column.Block, error) { return output.FindTotals() }
	}
	return result
}

func (d *distribution) buildReducers(ctx context.Context, groupFields []column.Field, laterSteps []plan.Step) (operator.Stream, error) {
	input := &d.exchange.input
	source := plan.Source{Virtual: new(d.fragment.getTableName()), Scope: plan.OneReplicaPerShard}
	source.Columns = column.MapSlice(groupFields, func(field column.Field) plan.SourceColumn { return plan.SourceColumn{Field: field} })
	if !input.Layout.DividesSets {
		// A limit on the reducers would hide rows from one that counts them all.
		count := slices.IndexFunc(append(slices.Clone(laterSteps), plan.Step{ReadsAllRows: true}), func(step plan.Step) bool { return step.ReadsAllRows })
		reducerSteps, coordinatorSteps := plan.Split(laterSteps[:count])
		return d.distribute(ctx, source, input, reducerSteps, slices.Concat(coordinatorSteps, laterSteps[count:]))
	}
	sizes, err := d.environment.NewAggregation(input.Aggregate, input.Fields)
	if err == nil {
		err = sizes.AddSetSizes()
	}
	if err != nil {
		return operator.Stream{}, err
	}
	reducers := &distribution{execution: d.execution, fragment: fragment{Session: d.session, Source: source, Exchange: input}}
	reducers.aggregation, reducers.mergeSlots = sizes, d.mergeSlots
	groups := sizes.NewResultStream(reducers.run).Select(column.MapSlice(groupFields, func(field column.Field) string { return field.Name }))
	return d.environment.Apply(groups, laterSteps)
}

// listReducers returns a target for each bucket. Any node can merge one. Its candidates are the replicas of two shards that the
// statement has not skipped, and then a holder, which the statement needs anyway.
func (d *distribution) listReducers() []*target {
	input := d.fragment.Exchange
	var shards [][]string // The first is that of this node.
	allShards := d.config.Topology.ListShards()
	for offset := range allShards {
		if index := (d.node.Shard - 1 + offset) % len(allShards); offset == 0 || !slices.Contains(input.skippedTargets, formatShardTarget(index)) {
			shards = append(shards, d.orderReplicas(allShards[index]))
		}
	}
	targets := make([]*target, input.Layout.Count)
	for bucket := range targets {
		var nodeNames []string
		for _, nodeName := range slices.Concat(shards[bucket%len(shards)], shards[(bucket+1)%len(shards)], []string{input.Holders[bucket%len(input.Holders)].NodeName}) {
			if !slices.Contains(nodeNames, nodeName) {
				nodeNames = append(nodeNames, nodeName)
			}
		}
		name := fmt.Sprintf("bucket %d", bucket+1)
		targets[bucket] = d.newTarget(name, name, nodeNames...)
		targets[bucket].bucket = bucket
	}
	return targets
}
