package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

const (
	// maxPhaseDuration bounds each time for which a disaster only lets the clients run.
	maxPhaseDuration  = 2 * time.Second
	repeatConcurrency = 16
)

// activeDataLossFault is one occurrence of a DataLossKind. The clients keep running during it.
type activeDataLossFault struct {
	*localCluster
	fault   *activeFault
	record  DataLossFault
	replace func(DataLossFault)
	// replicas are the nodes of the shard in random order, and targets their connections.
	replicas   []*localcluster.Node
	targets    []*node
	firstBatch uint32 // Of the range that readBatches covers.
	// truncatedTable, if not empty, must have no rows after the recovery.
	truncatedTable string
}

// runDataLossFault damages one shard of a recovered cluster so that it needs an operator, follows the runbook, and
// injects other faults while the shard recovers.
func (c *localCluster) runDataLossFault(ctx context.Context) error {
	r := c.runner
	r.dataLossMutex.Lock()
	defer r.dataLossMutex.Unlock()
	kinds := []DataLossKind{AssumeLost, AssumeLostWrongly, FromParts, VoidMissing}
	kind := kinds[(r.options.Seed+c.dataLossFaultCount)%uint64(len(kinds))]
	c.dataLossFaultCount++
	d := &activeDataLossFault{localCluster: c, fault: r.createFault(string(kind)), firstBatch: uint32(max(0, r.countBatches()-readBatchCount))}
	defer d.fault.recordEnd()
	shard := chooseItem(d.fault.random, c.Nodes).Shard
	for _, replica := range d.fault.random.Perm(3) {
		d.replicas, d.targets = append(d.replicas, c.GetReplicas(shard)[replica]), append(d.targets, r.nodes[3*(shard-1)+replica])
	}
	if damaged := c.damagedNodes[shard]; damaged != nil { // Its journal can have a flipped bit.
		err := damaged.Erase()
		c.setFlippedJournal(damaged, false)
		if err := errors.Join(err, damaged.Launch(), c.finishRound(ctx)); err != nil {
			return err
		}
	}
	d.record = DataLossFault{Kind: kind, Shard: shard, Partition: d.fault.random.Uint32N(permanentPartitionCount),
		Start: r.getTime(), DamageTime: endOfTime, CommandTime: endOfTime, End: endOfTime}
	d.replace = appendRecord(&r.recorder, &r.history.DataLossFaults, d.record)
	d.fault.recordStart(fmt.Sprint(d.replicas[0].Name, " ", d.replicas[1].Name, " ", d.replicas[2].Name))
	inject := map[DataLossKind]func(context.Context) error{
		AssumeLostWrongly: d.loseHolder, AssumeLost: d.loseHolder, VoidMissing: d.loseParts, FromParts: d.loseJournals,
	}[kind]
	if err := inject(ctx); err != nil {
		return fmt.Errorf("%s: %w", kind, err)
	}
	return d.recoverUnderFaults(ctx)
}

// recordTime sets a field of d.record to the current time.
func (d *activeDataLossFault) recordTime(field *time.Duration) {
	*field = d.runner.getTime()
	d.replace(d.record)
}

func (d *activeDataLossFault) waitForClients(ctx context.Context) {
	wait.Sleep(ctx, drawDuration(d.fault.random, maxPhaseDuration))
}

// killReplicas ends the time in which inserts are at risk.
func (d *activeDataLossFault) killReplicas() {
	for _, replica := range d.replicas {
		replica.Kill()
	}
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

// loseHolder leaves the newest inserts on one stopped node, and restores without it.
func (d *activeDataLossFault) loseHolder(ctx context.Context) error {
	r, random := d.runner, d.fault.random
	lagging, erased, holder := d.replicas[0], d.replicas[1], d.replicas[2]
	d.truncatedTable = fmt.Sprintf("%s.truncated_%d", r.database, d.dataLossFaultCount)
	if err := r.executeUntilSuccess(ctx, r.nodes[0], Statement{Kind: Definition, Text: "CREATE TABLE IF NOT EXISTS " + d.truncatedTable + " " + tableDefinition}); err != nil {
		return err
	}
	names := []string{d.truncatedTable}
	for _, source := range r.tables {
		names = append(names, source.name)
	}
	for _, filled := range r.shortTables.filled {
		names = append(names, filled.name)
	}
	allowDefinitions := func() {}
	isOnlyShard := len(r.nodes) == len(d.replicas)
	if isOnlyShard { // No other shard keeps the catalog, so the operator has to give up DDL.
		r.definitionMutex.Lock()
		allowDefinitions = sync.OnceFunc(r.definitionMutex.Unlock)
		defer allowDefinitions()
	}
	for _, name := range names {
		if err := r.executeUntilSuccess(ctx, d.targets[0], Statement{Kind: Maintenance, Text: "SYSTEM SYNC REPLICA " + name}); err != nil {
			return err
		}
	}
	lagging.Kill()
	// The adopted history never has this partition, so only a tombstone for the whole table can keep it dropped.
	truncated := r.addBatch(Batch{Table: d.truncatedTable, Shard: d.record.Shard}, []uint32{0}, 3)
	if err := r.waitUntil(ctx, func() error { return r.sendInsert(ctx, d.targets[2], truncated, binaryFormat).getError() }); err != nil {
		return err
	}
	d.waitForClients(ctx)
	d.killReplicas()
	allowDefinitions()
	if random.IntN(4) > 0 {
		if err := r.deleteKeys(ctx, r.getRegistryPrefix()); err != nil {
			return err
		}
	}
	if err := errors.Join(erased.Erase(), startNodes(ctx, d.replicas[:2])); err != nil {
		return err
	}
	d.checkShardWaits(ctx)
	var err error
	switch {
	case isOnlyShard:
		err = d.runRestore(ctx, "--assume-lost", holder.Name, "--abandon-ddl")
		for _, source := range r.tables {
			resumption := Statement{Kind: Definition, Table: source.name, Text: "ALTER TABLE " + source.name + " MODIFY TTL expiry_time"}
			err = errors.Join(err, r.executeUntilSuccess(ctx, d.targets[0], resumption))
		}
	case random.IntN(2) == 0:
		err = d.runRestore(ctx, "--assume-lost", holder.Name)
	default:
		err = r.waitUntil(ctx, func() error {
			_, err := r.sendStatement(ctx, d.targets[random.IntN(2)], Statement{Kind: Restore, Text: "SYSTEM DROP REPLICA '" + holder.Name + "'"})
			if errcode.Is(err, errcode.NoReplicaHasPart) { // Writes have resumed.
				return nil
			}
			return err
		})
		for _, other := range r.nodes { // SYSTEM DROP REPLICA restores only the shard of holder.
			if other.Shard != d.record.Shard && other.Replica == 0 && r.cluster.Restore == config.RestoreManual {
				err = errors.Join(err, r.executeUntilSuccess(ctx, other, Statement{Kind: Restore, Text: "SYSTEM RESTORE REPLICA " + d.truncatedTable}))
			}
		}
	}
	if err := errors.Join(err, r.executeUntilSuccess(ctx, d.targets[0], Statement{Kind: DropPartition, Table: d.truncatedTable, Text: "TRUNCATE TABLE " + d.truncatedTable})); err != nil {
		return err
	}
	if d.record.Kind == AssumeLost { // The adopted history can have entries whose rows only the holder had.
		return errors.Join(holder.Erase(), holder.Start(ctx), d.runRestore(ctx, "--void-missing"))
	}
	d.readBatches(ctx)
	d.waitForClients(ctx)
	return holder.Launch()
}

// loseParts deletes the newest parts of one partition of each table from every disk. Half of the time one node
// keeps them, but returns only after they were given up.
func (d *activeDataLossFault) loseParts(ctx context.Context) error {
	r, partition := d.runner, fmt.Sprint(d.record.Partition)
	lastBlocks := map[string]uint64{} // By table UUID.
	for _, source := range r.tables {
		var results [3]string
		for index, text := range []string{"SYSTEM SYNC REPLICA %s", "SELECT uuid FROM system.tables WHERE database || '.' || name = '%s'",
			"SELECT max(max_block_number) FROM system.parts WHERE database || '.' || table = '%s'"} {
			var err error
			if results[index], err = r.queryUntilSuccess(ctx, d.targets[0], Statement{Kind: Maintenance, Text: fmt.Sprintf(text, source.name)}); err != nil {
				return err
			}
		}
		lastBlock, err := strconv.ParseUint(results[2], 10, 64)
		if err != nil {
			return err
		}
		lastBlocks[results[1]] = lastBlock
	}
	d.waitForClients(ctx)
	d.killReplicas()
	damaged := d.replicas[:2+d.fault.random.IntN(2)]
	var err error
	for _, replica := range damaged {
		for uuid, lastBlock := range lastBlocks {
			for _, path := range listFiles(filepath.Join(replica.DataDirectory, "tables", uuid), ".part") {
				if file, isPart := inventory.ParseFileName(filepath.Base(path)); isPart && file.Partition == partition && file.Min > lastBlock {
					err = errors.Join(err, os.Remove(path))
				}
			}
		}
	}
	if err := errors.Join(err, startNodes(ctx, damaged)); err != nil {
		return err
	}
	d.waitForClients(ctx)
	d.recordTime(&d.record.CommandTime)
	if err := d.runRestore(ctx, "--void-missing"); err != nil {
		return err
	}
	d.readBatches(ctx)
	d.waitForClients(ctx)
	return d.replicas[2].Launch()
}

// loseJournals deletes the registry and the journals of the shard. Half of the time one replica is behind.
func (d *activeDataLossFault) loseJournals(ctx context.Context) error {
	if d.fault.random.IntN(2) == 0 {
		d.replicas[0].Kill()
	}
	d.waitForClients(ctx)
	d.killReplicas()
	err := d.runner.deleteKeys(ctx, d.runner.getRegistryPrefix())
	for _, replica := range d.replicas {
		err = errors.Join(err, os.RemoveAll(filepath.Join(replica.DataDirectory, "journal")))
	}
	if err := errors.Join(err, startNodes(ctx, d.replicas)); err != nil {
		return err
	}
	d.checkShardWaits(ctx)
	return d.runRestore(ctx, "--from-parts")
}

// checkShardWaits requires that the shard saves nothing without the operator, whose command must follow.
func (d *activeDataLossFault) checkShardWaits(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxPhaseDuration)
	defer cancel()
	for ctx.Err() == nil {
		if probe := d.runner.sendProbe(ctx, d.targets[0], chooseItem(d.fault.random, d.runner.tables)); probe.Outcome == Succeeded {
			d.runner.addFailure(ShardWaits, "before %s: %s", d.record.Kind, probe)
			break
		}
		wait.Sleep(ctx, 100*time.Millisecond)
	}
	d.recordTime(&d.record.CommandTime)
}

func (d *activeDataLossFault) runRestore(ctx context.Context, flags ...string) error {
	return d.repeatRestoreCommand(ctx, d.fault.random, d.replicas[:2], flags...)
}

// repeatRestoreCommand runs `lodestone restore` until it has restored every shard. Only --assume-lost may leave parts missing.
func (c *localCluster) repeatRestoreCommand(ctx context.Context, random *rand.Rand, nodes []*localcluster.Node, flags ...string) error {
	return c.runner.waitUntil(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		arguments := append([]string{"restore", "--json", "--config", c.ConfigPath, "--address", chooseItem(random, nodes).Name}, flags...)
		output, err := exec.CommandContext(ctx, nodes[0].Command[0], arguments...).Output()
		var summary struct {
			Groups          []struct{ Error string }
			VoidedPartCount int `json:"voided_part_count"`
		}
		if parseError := json.Unmarshal(output, &summary); parseError != nil {
			return errors.Join(err, parseError)
		}
		c.runner.logEvent("restore %v gave up %d parts; error: %v", flags, summary.VoidedPartCount, err)
		for _, group := range summary.Groups {
			if group.Error != "" && (flags[0] != "--assume-lost" || !strings.Contains(group.Error, "writes have resumed")) {
				return fmt.Errorf("restore %v: %s", flags, group.Error)
			}
		}
		return nil
	})
}

// readBatches reads every batch that the disaster can have affected. Check judges the replies.
func (d *activeDataLossFault) readBatches(ctx context.Context) {
	for _, source := range d.runner.tables {
		d.runner.sendRead(ctx, d.targets[0], Read{Table: source.name, FirstBatch: d.firstBatch, LastBatch: math.MaxUint32, Shard: d.record.Shard})
	}
}

// recoverUnderFaults damages no further disk, because rows can be on only one.
func (d *activeDataLossFault) recoverUnderFaults(ctx context.Context) error {
	r := d.runner
	d.sparesDisks = true
	r.injectFaults(ctx, drawDuration(d.fault.random, 2*maxPhaseDuration))
	d.sparesDisks = false
	var err error
	// The holder's TTL can have dropped a part that the adopted history expects. In manual mode, no other command
	// restores truncatedTable.
	if d.truncatedTable != "" {
		stopSupervisor := d.startSupervisor(ctx)
		err = d.runRestore(ctx, "--void-missing")
		stopSupervisor()
	}
	if err := errors.Join(err, d.finishRound(ctx)); err != nil {
		return fmt.Errorf("after %s: %w", d.record.Kind, err)
	}
	defer d.startSupervisor(ctx)()
	d.readBatches(ctx)
	switch d.record.Kind {
	case AssumeLost, VoidMissing:
		err = d.repeatLostBatches(ctx)
	case FromParts:
		err = d.repeatDrops(ctx)
	}
	d.recordTime(&d.record.End)
	d.readBatches(ctx)
	if err != nil || d.truncatedTable == "" {
		return err
	}
	return errors.Join(r.waitUntil(ctx, func() error {
		return r.sendRead(ctx, d.targets[2], Read{Table: d.truncatedTable, FirstBatch: d.firstBatch, LastBatch: math.MaxUint32, IsSequential: true}).getError()
	}), r.executeUntilSuccess(ctx, r.nodes[0], Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + d.truncatedTable}))
}

// repeatLostBatches sends the saved batches that were at risk again, as their source would.
func (d *activeDataLossFault) repeatLostBatches(ctx context.Context) error {
	history := d.runner.copyHistory()
	var repeats errgroup.Group
	repeats.SetLimit(repeatConcurrency)
	for _, insert := range history.Inserts {
		batch := history.Batches[insert.Batch]
		if insert.Outcome != Succeeded || !d.record.isAtRisk(insert.Operation) || batch.SkipsDeduplication || batch.Column != "" || batch.Table == d.truncatedTable ||
			batch.Shard != 0 && batch.Shard != d.record.Shard {
			continue
		}
		w := &writer{runner: d.runner, random: rand.New(rand.NewPCG(d.fault.random.Uint64(), 0))}
		repeats.Go(func() error { return w.repeatUntilSaved(ctx, batch) })
	}
	return repeats.Wait()
}

// repeatDrops drops every partition of the shard that can have been dropped before.
func (d *activeDataLossFault) repeatDrops(ctx context.Context) error {
	r := d.runner
	return r.visitReplicas(d.targets[:1], func(target *node, source *table) error {
		partitions, err := r.queryUntilSuccess(ctx, target, Statement{Kind: Maintenance, Text: fmt.Sprintf(`SELECT DISTINCT partition_key FROM %s
			WHERE partition_key BETWEEN %d AND %d SETTINGS read_scope = 'replica', select_sequential_consistency = 1`, source.name, permanentPartitionCount, firstExpiringPartition-1)})
		for text := range strings.FieldsSeq(partitions) {
			partition, parseError := strconv.ParseUint(text, 10, 32)
			err = errors.Join(err, parseError, r.executeUntilSuccess(ctx, target, source.buildDrop(uint32(partition))))
		}
		return err
	})
}
