package query

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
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

// distribution runs one fragment on every target and combines the results.
type distribution struct {
	*execution
	fragment fragment
	data     map[string]plan.Data // The values of fragment.Data.
	// sharedReads is nil if no other read of the statement has to see the same state.
	sharedReads *tableReads
	// aggregation merges the states of the targets. It is nil if they return rows.
	aggregation *operator.Aggregation
	// isStreamed says that rows are passed on as they arrive. Otherwise a target's result is held until it is complete.
	isStreamed bool
	// isRepeatable says that replicas with the same rows have the same result.
	isRepeatable bool
	newConsumer  func() operator.Consumer
	mergeSlots   chan struct{} // Bounds the goroutines that merge states.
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

// distribute returns the combined output of steps over source on all of its targets.
func (x *execution) distribute(ctx context.Context, source plan.Source, steps []plan.Step) (operator.Stream, error) {
	d := &distribution{execution: x, fragment: fragment{Session: x.session, Source: source, Steps: steps}, data: map[string]plan.Data{}}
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
		return operator.Stream{}, err
	}
	x.mutex.Lock()
	x.unreadDistributions = append(x.unreadDistributions, d)
	if source.Table != nil {
		d.sharedReads = x.findSharedReads(source.Table.UUID)
	}
	x.mutex.Unlock()
	if aggregate == nil {
		d.isRepeatable = source.Table != nil && plan.AreRepeatable(steps)
		d.isStreamed = len(steps) == 0 || steps[len(steps)-1].Sort == nil
		return operator.Stream{Fields: fields, Run: func(ctx context.Context, newConsumer func() operator.Consumer) error {
			d.newConsumer = newConsumer
			return d.run(ctx)
		}}, nil
	}
	// Only the coordinator computes totals, and their filter can use data that the shards do not get.
	partial := *aggregate
	partial.WithTotals, partial.TotalsFilter = false, plan.Expression{}
	d.fragment.Steps = append(slices.Clone(rowSteps), plan.Step{Aggregate: &partial})
	if d.aggregation, err = x.environment.NewAggregation(aggregate, fields); err != nil {
		return operator.Stream{}, err
	}
	d.mergeSlots = make(chan struct{}, x.environment.ThreadCount)
	return d.aggregation.NewResultStream(d.run).Select(steps[len(steps)-1].Output), nil
}

// appendData lists data in f.Data, and appends its block to buffer.
func (f *fragment) appendData(buffer []byte, name string, data plan.Data) []byte {
	start := len(buffer)
	buffer = nativeblock.Append(buffer, data.Fields, data.Block, nativeblock.Options{})
	header := blockHeader{RowCount: data.Block.RowCount, SizeBytes: len(buffer) - start}
	f.Data = append(slices.Clip(f.Data), dataHeader{Name: name, Kind: data.Kind, Block: header})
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
			probes = append(probes, &distribution{execution: x, fragment: withoutRows, isStreamed: true})
		}
	}
	x.mutex.Unlock()
	return operator.RunWorkers(ctx, len(probes), func(ctx context.Context, index int) error {
		_ = probes[index].run(ctx) // The read reports its own failure, unless a LIMIT makes it unnecessary.
		return ctx.Err()
	})
}

func (d *distribution) run(ctx context.Context) error {
	d.mutex.Lock()
	d.unreadDistributions = slices.DeleteFunc(d.unreadDistributions, func(other *distribution) bool { return other == d })
	d.mutex.Unlock()
	var encodedData []byte
	for name, data := range d.data {
		encodedData = d.fragment.appendData(encodedData, name, data)
	}
	d.largeResultSlots = make(chan struct{}, largeResultCount)
	targets, err := d.listTargets()
	if err != nil {
		return err
	}
	// The coordinator holds a block of each target at once.
	d.fragment.BlockBytes = int(min(max(d.environment.Memory.GetLimitBytes()/16/int64(len(targets)+1), minimumBlockBytes), maximumBlockBytes))
	d.startTime, d.allStarted, d.targetCount = time.Now(), make(chan struct{}), int64(len(targets))
	return operator.RunWorkers(ctx, len(targets), func(ctx context.Context, index int) error {
		targets[index].encodedData = encodedData
		err := targets[index].run(ctx)
		d.finishedRows.Add(targets[index].readRows)
		if d.finishedCount.Add(1) == (d.targetCount+1)/2 {
			d.medianDuration.Store(int64(time.Since(d.startTime)))
		}
		return err
	})
}

// listTargets returns the shards, or for clusterAllReplicas the nodes, that each contribute their rows once.
func (d *distribution) listTargets() ([]*target, error) {
	source, shards := d.fragment.Source, d.config.Topology.Shards
	if table := source.Table; table != nil {
		if table.ShardCount > len(shards) {
			return nil, errcode.New(errcode.AllConnectionTriesFailed, "table %s has %d shards, but the configuration lists %d", table.Name, table.ShardCount, len(shards))
		}
		shards = shards[:table.ShardCount]
	}
	var targets []*target
	for index, replicas := range shards {
		switch shardName := fmt.Sprintf("shard %d", index+1); {
		case source.Scope == plan.OneReplicaPerShard:
			targets = append(targets, d.newTarget(shardName, shardName, d.orderReplicas(replicas)...))
		case source.Scope == plan.AllReplicas:
			for _, node := range replicas {
				targets = append(targets, d.newTarget(formatNodeTarget(node.Name), shardName, node.Name))
			}
		case d.node.Shard == index+1:
			targets = append(targets, d.newTarget(formatNodeTarget(d.node.Name), shardName, d.node.Name))
		}
	}
	return targets, nil
}

func formatNodeTarget(nodeName string) string { return "node " + nodeName }

// orderReplicas starts at the replica with the index of this node. That is this node for its own shard, and
// spreads the coordinators evenly while each keeps using the same warm caches. Suspected nodes come last.
func (e *Executor) orderReplicas(replicas [topology.ReplicaCount]topology.Node) []string {
	var healthy, suspected []string
	for offset := range replicas {
		name := replicas[(e.node.Replica+offset)%len(replicas)].Name
		if name != e.node.Name && (e.isRecentlyUnresponsive(name) || e.config.PeerClient.IsSuspected(name)) {
			suspected = append(suspected, name)
		} else {
			healthy = append(healthy, name)
		}
	}
	return append(healthy, suspected...)
}

func (e *Executor) isRecentlyUnresponsive(nodeName string) bool {
	since, ok := e.unresponsiveSince.Load(nodeName)
	return ok && time.Since(since.(time.Time)) < e.timing.suspicionPeriod
}

// mergeStates merges one block of a target's complete result.
func (d *distribution) mergeStates(block *column.Block) error {
	d.mergeSlots <- struct{}{}
	defer func() { <-d.mergeSlots }()
	return d.aggregation.MergeStates(block)
}
