package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

const (
	largeResultBytes = 1 << 20
	largeResultCount = 8
	// These bound fragment.BlockBytes.
	minimumBlockBytes = 32 << 10
	maximumBlockBytes = 2 << 20
)

// combination is what takes the results of the targets.
type combination struct {
	// aggregation merges the states of the targets. It is nil if they return rows, which go to a result of newConsumer.
	aggregation *operator.Aggregation
	mergeSlots  chan struct{} // Bounds the goroutines that merge states.
	exchange    *exchange     // Nil unless the targets can offer their states.
	newConsumer func() operator.Consumer
}

// distribution runs one fragment on every target and combines the results.
type distribution struct {
	*execution
	combination
	fragment     fragment
	data         map[string]plan.Data // The values of fragment.Data.
	shardIndexes []int                // The shards that have the source, from 0.
	// sharedReads is nil if no other read of the statement has to see the same state.
	sharedReads *tableReads
	// queueCheck can be nil. isWhole says that the targets are all shards, and no relays.
	queueCheck *queueCheck
	isWhole    bool
	// hasStaleShard says that an attempt of some target has opened a stale snapshot.
	hasStaleShard atomic.Bool
	// isStreamed says that rows are passed on as they arrive. Otherwise a target's result is held until it is complete.
	isStreamed bool
	// isRepeatable says that replicas with the same rows have the same result.
	isRepeatable     bool
	hasRelayedResult bool // Shards other than the targets have answered.
	// largeResultSlots bounds the attempts that hold more than largeResultBytes. The others wait to read on.
	largeResultSlots chan struct{}

	startTime time.Time
	// allStarted is closed when every target has opened a snapshot, so that staleness is known.
	allStarted                  chan struct{}
	targetCount                 int64
	startedCount, finishedCount atomic.Int64
	skippedCount                atomic.Int64
	finishedRows                atomic.Uint64 // The rows that the finished targets have read.
	medianDuration              atomic.Int64  // Nanoseconds until half of the targets had finished, or 0.
}

// newDistribution returns the distribution of steps over source, and the columns before a final aggregation.
func (x *execution) newDistribution(ctx context.Context, source plan.Source, steps []plan.Step) (*distribution, []column.Field, error) {
	d := &distribution{execution: x, fragment: fragment{Session: x.session, Source: source, Steps: steps}, data: map[string]plan.Data{}}
	if source.OmitsRejectedInserts {
		d.fragment.Session.Settings.ReadRejectedInserts = false
	}
	shardCount := x.config.Topology.GetShardCount()
	if table := source.Table; table != nil {
		if table.ShardCount > shardCount {
			return nil, nil, errcode.New(errcode.AllConnectionTriesFailed, "table %s has %d shards, but the configuration lists %d", table.Name, table.ShardCount, shardCount)
		}
		if shardCount = table.ShardCount; x.session.Settings.ReadRejectedInserts {
			if err := x.config.FormatVersion.Get().Require(clusterformat.Version4, "read_rejected_inserts"); err != nil {
				return nil, nil, err
			}
		}
	}
	for index := range shardCount {
		d.shardIndexes = append(d.shardIndexes, index)
	}
	for _, step := range steps {
		for _, name := range step.ListUsedNames() {
			if data, ok := x.environment.Data[name]; ok {
				d.data[name] = data
			}
		}
	}
	rowSteps, aggregate := splitAggregate(steps)
	fields, err := x.environment.CheckSteps(ctx, source.ListFields(), rowSteps)
	if err != nil {
		return nil, nil, err
	}
	if aggregate == nil {
		d.isRepeatable = source.Table != nil && plan.AreRepeatable(steps)
		d.isStreamed = len(steps) == 0 || steps[len(steps)-1].Sort == nil
		return d, fields, nil
	}
	// Only the coordinator computes totals, and their filter can use data that the shards do not get.
	partial := *aggregate
	partial.WithTotals, partial.TotalsFilter = false, plan.Expression{}
	d.fragment.Steps = append(slices.Clone(rowSteps), plan.Step{Aggregate: &partial})
	d.mergeSlots = make(chan struct{}, x.environment.ThreadCount)
	d.aggregation, err = x.environment.NewAggregation(aggregate, fields)
	return d, fields, err
}

// distribute runs shardSteps over source on all of its targets, and returns the result of coordinatorSteps on their combined
// output. If input is not nil, the targets are its reducers.
func (x *execution) distribute(ctx context.Context, source plan.Source, input *exchangeInput, shardSteps, coordinatorSteps []plan.Step) (operator.Stream, error) {
	d, fields, err := x.newDistribution(ctx, source, shardSteps)
	if err != nil {
		return operator.Stream{}, err
	}
	x.mutex.Lock()
	if d.fragment.Exchange = input; input == nil {
		x.unreadDistributions = append(x.unreadDistributions, d)
	}
	if source.Table != nil && !source.OmitsRejectedInserts { // The other reads of the statement see other rows.
		d.sharedReads = x.findSharedReads(source.Table.UUID)
	}
	x.mutex.Unlock()
	combined := operator.Stream{Fields: fields, Run: func(ctx context.Context, newConsumer func() operator.Consumer) error {
		d.newConsumer = newConsumer
		return d.run(ctx)
	}}
	if d.aggregation != nil {
		last := shardSteps[len(shardSteps)-1]
		d.enableExchange(last.Aggregate, fields)
		combined = d.aggregation.NewResultStream(d.collectStates).Select(last.Output)
	}
	output, err := x.environment.Apply(combined, coordinatorSteps)
	return d.addReducers(output, combined.Fields, coordinatorSteps), err
}

// appendData lists data in f.Data, and appends its block to buffer unless a cache has that.
func (f *fragment) appendData(buffer []byte, name string, data plan.Data) []byte {
	header, start := dataHeader{Name: name, Kind: data.Kind, Dictionary: data.Dictionary}, len(buffer)
	if !header.isCached() {
		buffer = nativeblock.Append(buffer, data.Fields, data.Block, nativeblock.Options{})
		header.Block = blockHeader{RowCount: data.Block.RowCount, SizeBytes: len(buffer) - start}
	}
	f.Data = append(slices.Clip(f.Data), header)
	return buffer
}

// probeUnreadSources marks the result stale if a read that has not begun, in a later branch of a UNION, would do so now.
func (x *execution) probeUnreadSources(ctx context.Context) error {
	type sourceKey struct {
		name  sql.TableName
		scope plan.Scope
	}
	isProbed := map[sourceKey]bool{}
	var probes []*distribution
	x.mutex.Lock()
	for _, d := range x.unreadDistributions {
		key := sourceKey{d.fragment.getTableName(), d.fragment.Source.Scope}
		if !isProbed[key] {
			isProbed[key] = true
			withoutRows := fragment{Session: x.session, Source: d.fragment.Source, Steps: []plan.Step{{Limit: &plan.Limit{}}}}
			probes = append(probes, &distribution{execution: x, fragment: withoutRows, shardIndexes: d.shardIndexes, isStreamed: true})
		}
	}
	x.mutex.Unlock()
	return operator.RunWorkers(ctx, len(probes), func(ctx context.Context, index int) error {
		// The read reports any other failure itself, unless a LIMIT makes it unnecessary.
		if err := probes[index].run(ctx); isQueuedInsertsError(err) {
			return err
		}
		return ctx.Err()
	})
}

func (d *distribution) run(ctx context.Context) error {
	d.mutex.Lock()
	d.unreadDistributions = slices.DeleteFunc(d.unreadDistributions, func(other *distribution) bool { return other == d })
	d.mutex.Unlock()
	if err := d.waitForOwnQueue(ctx); err != nil {
		return err
	}
	if source := d.fragment.Source; source.Table != nil && source.Scope == plan.ThisNode && d.node.Shard > source.Table.ShardCount {
		source.Scope = plan.OneReplicaPerShard // No group of this node can tell that it has missed ADD SHARDS.
		return d.checkVersion(ctx, source, 0)
	}
	d.queueCheck, d.isWhole = d.newQueueCheck(), !d.canUseRelays()
	var targets []*target
	var err error
	if d.isWhole {
		targets = d.listTargets()
	} else {
		targets, err = d.readThroughRelays(ctx)
	}
	if err == nil && (d.isWhole || targets != nil) {
		err = d.runTargets(ctx, targets)
	}
	if err != nil {
		return err
	}
	return d.checkQueue()
}

func (d *distribution) runTargets(ctx context.Context, targets []*target) error {
	var encodedData []byte
	for name, data := range d.data {
		encodedData = d.fragment.appendData(encodedData, name, data)
	}
	getSharedFields := sync.OnceValues(d.fragment.encodeSharedFields)
	d.largeResultSlots = make(chan struct{}, largeResultCount)
	// The coordinator holds a block of each target at once.
	targetBytes := d.environment.Memory.GetLimitBytes() / int64(len(targets)+1)
	d.fragment.BlockBytes = int(min(max(targetBytes/16, minimumBlockBytes), maximumBlockBytes))
	if d.exchange != nil && d.environment.Memory.HasDiskSpace() {
		d.fragment.OfferBytes = max(targetBytes/offerShare, minimumOfferBytes)
	}
	d.startTime, d.allStarted, d.targetCount = time.Now(), make(chan struct{}), int64(len(targets))
	return operator.RunWorkers(ctx, len(targets), func(ctx context.Context, index int) error {
		t := targets[index]
		t.encodedData, t.getSharedFields = encodedData, getSharedFields
		err := t.run(ctx)
		d.finishedRows.Add(t.readRows)
		if d.finishedCount.Add(1) == (d.targetCount+1)/2 {
			d.medianDuration.Store(int64(time.Since(d.startTime)))
		}
		if err != nil && t.canReadDirectly(ctx, err) {
			return nil
		}
		return err
	})
}

// listTargets returns the shards, the nodes of clusterAllReplicas or the reducers, that each contribute their rows once.
func (d *distribution) listTargets() []*target {
	if d.fragment.Exchange != nil {
		return d.listReducers()
	}
	var targets []*target
	for _, index := range d.shardIndexes {
		switch scope := d.fragment.Source.Scope; {
		case scope == plan.OneReplicaPerShard:
			targets = append(targets, d.newShardTarget(index))
		case scope == plan.AllReplicas:
			for _, node := range d.config.Topology.ListShards()[index] {
				targets = append(targets, d.newTarget(formatNodeTarget(node.Name), formatShardTarget(index), node.Name))
			}
		case d.node.Shard == index+1:
			targets = append(targets, d.newTarget(formatNodeTarget(d.node.Name), formatShardTarget(index), d.node.Name))
		}
	}
	return targets
}

func (d *distribution) newShardTarget(index int) *target {
	name := formatShardTarget(index)
	t := d.newTarget(name, name, d.orderReplicas(d.config.Topology.ListShards()[index])...)
	t.allowRedirect()
	return t
}

func formatShardTarget(index int) string { return fmt.Sprintf("shard %d", index+1) }

func formatNodeTarget(nodeName string) string { return "node " + nodeName }

// orderReplicas starts at the replica with the index of this node. That is this node for its own shard, and
// spreads the coordinators evenly while each keeps using the same warm caches. Suspected nodes come last.
func (e *Executor) orderReplicas(replicas [topology.ReplicaCount]topology.Node) []string {
	var healthy, suspected []string
	for offset := range replicas {
		name := replicas[(e.node.Replica+offset)%len(replicas)].Name
		if e.isSuspected(name) {
			suspected = append(suspected, name)
		} else {
			healthy = append(healthy, name)
		}
	}
	return append(healthy, suspected...)
}

// isSuspected reports whether nodeName is another node that has recently failed to answer.
func (e *Executor) isSuspected(nodeName string) bool {
	since, ok := e.unresponsiveSince.Load(nodeName)
	return nodeName != e.node.Name && (ok && time.Since(since.(time.Time)) < e.timing.suspicionPeriod || e.config.PeerClient.IsSuspected(nodeName))
}

// mergeStates merges one block of a target's complete result.
func (d *distribution) mergeStates(block *column.Block) error {
	d.mergeSlots <- struct{}{}
	defer func() { <-d.mergeSlots }()
	startTime := time.Now()
	defer func() { d.task.AddOverhead(time.Since(startTime)) }()
	return d.aggregation.MergeStates(block)
}
