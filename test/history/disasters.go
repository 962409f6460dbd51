package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// maxPhaseDuration bounds each time for which a disaster only lets the clients run.
	maxPhaseDuration  = 2 * time.Second
	repeatConcurrency = 16
)

// activeDataLossFault is one occurrence of a scenario. The clients keep running during it.
type activeDataLossFault struct {
	operator
	fault   *activeFault
	record  DataLossFault
	replace func(DataLossFault)
	// replicas are the nodes of the shard in random order, and targets their connections. The first is the one that
	// lags, and the last the one that holds the newest inserts.
	replicas   []*localcluster.Node
	targets    []*node
	firstBatch uint32 // Of the range that readBatches covers.
	script     *forkScript
	// isRegistryKept says that the registry can have an epoch that only the lost disks had journaled.
	isRegistryKept bool
}

// runDataLossFault runs the next scenario in a random shard of a recovered cluster.
func (c *localCluster) runDataLossFault(ctx context.Context) error {
	r := c.runner
	r.dataLossMutex.Lock()
	defer r.dataLossMutex.Unlock()
	next := c.scenarios[(r.options.Seed+c.dataLossFaultCount)%uint64(len(c.scenarios))]
	c.dataLossFaultCount++
	shard := chooseItem(r.faultRandom, c.Nodes).Shard
	if damaged := c.damagedNodes[shard]; damaged != nil { // Its journal can have a flipped bit.
		err := damaged.Erase()
		c.setFlippedJournal(damaged, false)
		if err := errors.Join(err, damaged.Launch(), c.finishRound(ctx)); err != nil {
			return err
		}
	}
	return c.runScenario(ctx, next, shard)
}

// runScenario damages shard, follows the runbook, and injects other faults while the shard recovers.
func (c *localCluster) runScenario(ctx context.Context, selected scenario, shard int) error {
	r := c.runner
	d := &activeDataLossFault{fault: r.createFault(selected.name), firstBatch: uint32(max(0, r.countBatches()-readBatchCount))}
	defer d.fault.recordEnd()
	for _, replica := range d.fault.random.Perm(3) {
		d.replicas, d.targets = append(d.replicas, c.GetReplicas(shard)[replica]), append(d.targets, r.nodes[3*(shard-1)+replica])
	}
	d.operator = operator{c, d.fault.random, d.replicas[:2]}
	defer func(previous []*localcluster.Node) { c.replacedNodes = previous }(c.replacedNodes)
	c.replacedNodes = d.replicas[1:]
	var err error
	d.script, err = r.startForkScript(ctx, d.fault.random, d.targets[0])
	if err != nil {
		return err
	}
	d.record = DataLossFault{Kind: selected.kind, Shard: shard, HolderReturns: selected.holderReturns, Survivor: d.replicas[0].Name,
		Partition: d.fault.random.Uint32N(permanentPartitionCount), Start: r.getTime(), DamageTime: endOfTime, CommandTime: endOfTime, End: endOfTime}
	d.replace = appendRecord(&r.recorder, &r.history.DataLossFaults, d.record)
	d.fault.recordStart(fmt.Sprint(d.replicas[0].Name, " ", d.replicas[1].Name, " ", d.replicas[2].Name))
	if err := r.waitForDeliveries(ctx); err != nil { // Only later inserts are at risk.
		return err
	}
	if err := selected.inject(d, ctx); err != nil {
		return fmt.Errorf("%s: %w", selected.name, err)
	}
	if err := d.recoverUnderFaults(ctx); err != nil {
		return fmt.Errorf("after %s: %w", selected.name, err)
	}
	return nil
}

// recordTime sets a field of d.record to the current time, unless it is set.
func (d *activeDataLossFault) recordTime(field *time.Duration) {
	*field = min(*field, d.runner.getTime())
	d.replace(d.record)
}

func (d *activeDataLossFault) waitForClients(ctx context.Context) {
	wait.Sleep(ctx, drawDuration(d.fault.random, maxPhaseDuration))
}

func killNodes(nodes []*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

// killReplicas lets the clients run, and then ends the time in which inserts are at risk.
func (d *activeDataLossFault) killReplicas(ctx context.Context) {
	d.waitForClients(ctx)
	killNodes(d.replicas)
	d.recordTime(&d.record.DamageTime)
}

func startNodes(ctx context.Context, nodes []*localcluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.Launch())
	}
	for _, node := range nodes {
		err = errors.Join(err, node.Start(ctx))
	}
	return err
}

func (d *activeDataLossFault) deleteRegistry(ctx context.Context) error {
	r := d.runner
	r.beginRegistryOutage()
	r.logEvent("%s: wipe the registry", d.fault.record.Kind)
	return r.waitUntil(ctx, func() error { return r.deleteKeys(ctx, r.getRegistryPrefix()) })
}

// readBatches reads every batch that the disaster can have affected. Check judges the replies.
func (d *activeDataLossFault) readBatches(ctx context.Context) {
	_ = d.runner.visitReplicas(d.targets[:1], func(target *node, source *table) error {
		return d.runner.sendRead(ctx, target, Read{Table: source.name, FirstBatch: d.firstBatch, LastBatch: math.MaxUint32, Shard: target.Shard}).getError()
	})
}

// waitForUnmarkedReads resolves the held inserts until the shard, whose replicas have all rejoined, marks no result as stale,
// and is in sync.
func (d *activeDataLossFault) waitForUnmarkedReads(ctx context.Context) error {
	return d.runner.waitUntil(ctx, func() error {
		if err := d.resolveHeldInserts(ctx); err != nil {
			return err
		}
		return d.runner.visitReplicas(d.targets[:1], func(target *node, source *table) error {
			read := d.runner.sendRead(ctx, target, Read{Table: source.name, FirstBatch: d.firstBatch, LastBatch: math.MaxUint32, Shard: target.Shard})
			if read.IsStale {
				return fmt.Errorf("the result stays marked although no insert is held: %s", describeRead(&read))
			}
			_, err := d.runner.sendStatement(ctx, target, Statement{Kind: Maintenance, Table: source.name, Text: "SYSTEM SYNC REPLICA " + source.name})
			return errors.Join(err, read.getError())
		})
	})
}

// recoverUnderFaults damages no further disk, because rows can be on only one.
func (d *activeDataLossFault) recoverUnderFaults(ctx context.Context) error {
	d.sparesDisks = true
	d.runner.injectFaults(ctx, drawDuration(d.fault.random, 2*maxPhaseDuration))
	d.sparesDisks = false
	restoreCount := len(d.record.Restores)
	if err := d.finishRecovery(ctx); err != nil {
		return err
	}
	defer d.startSupervisor(ctx)()
	if err := d.waitForUnmarkedReads(ctx); err != nil {
		return err
	}
	d.recordTime(&d.record.End)
	for _, restore := range d.record.Restores[restoreCount:] {
		// The holder lacks only the parts that its TTL has dropped.
		if voided := restore.Actual.VoidedPartitions; d.record.HolderReturns && len(voided) > 0 && slices.Min(voided) < firstExpiringPartition {
			d.runner.addFailure(ReportIsTrue, "rows of the running node %s were given up: %+v", d.replicas[2].Name, restore)
		}
	}
	d.readBatches(ctx)
	isLossPermanent := (d.record.Kind == AssumeLost || d.record.Kind == VoidMissing) && !d.record.HolderReturns
	if isLossPermanent {
		if err := d.repeatLostBatches(ctx); err != nil {
			return err
		}
		d.readBatches(ctx)
	}
	return d.script.finishScript(ctx, d.targets, isLossPermanent, d.resolveHeldInserts)
}

// repeatLostBatches sends the saved batches that were at risk again, as their source would.
func (d *activeDataLossFault) repeatLostBatches(ctx context.Context) error {
	history := d.runner.copyHistory()
	var repeats errgroup.Group
	repeats.SetLimit(repeatConcurrency)
	for _, insert := range history.Inserts {
		batch := history.Batches[insert.Batch]
		if insert.Outcome != Succeeded || !d.record.isAtRisk(insert.Operation) || batch.SkipsDeduplication || batch.Column != "" ||
			batch.Shard != 0 && batch.Shard != d.record.Shard {
			continue
		}
		w := &writer{runner: d.runner, random: rand.New(rand.NewPCG(d.fault.random.Uint64(), 0))}
		repeats.Go(func() error { return w.repeatUntilSaved(ctx, batch) })
	}
	return repeats.Wait()
}
