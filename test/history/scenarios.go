package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

// partLossBatchCount is the number of batches that deleteNewestParts adds to those of the clients.
const partLossBatchCount = 12

// scenario is one disaster. inject returns when the operator has acted, and every node has been launched on its final disk.
type scenario struct {
	name          string
	kind          DataLossKind
	holderReturns bool
	inject        func(*activeDataLossFault, context.Context) error
}

func listScenarios() []scenario {
	return []scenario{
		{"holder lost", AssumeLost, false, (*activeDataLossFault).loseHolder},
		{"holder assumed lost twice", AssumeLost, true, (*activeDataLossFault).forkTwice},
		{"journals and registry lost", FromParts, false, (*activeDataLossFault).loseJournals},
		{"parts lost", VoidMissing, false, (*activeDataLossFault).loseParts},
		{"two disks unmounted", NoLoss, true, (*activeDataLossFault).unmountTwoDisks},
		{"matching rollback and holder assumed lost", AssumeLost, true, (*activeDataLossFault).rollBackDiskAndRegistry},
		{"shard down", NoLoss, true, (*activeDataLossFault).stopShard},
		{"journals lost", NoLoss, false, (*activeDataLossFault).loseJournals},
		{"holder assumed lost", AssumeLost, true, (*activeDataLossFault).loseHolder},
		{"parts voided without their holder", VoidMissing, true, (*activeDataLossFault).loseParts},
		{"matching rollback", NoLoss, true, (*activeDataLossFault).rollBackDiskAndRegistry},
		{"two disks unmounted and one assumed lost", AssumeLost, true, (*activeDataLossFault).unmountTwoDisks},
	}
}

// saveWithoutSurvivor brings the first replica in sync and calls stopSurvivor, which must leave only the other two
// running. It kills those after they have saved inserts and DDL.
func (d *activeDataLossFault) saveWithoutSurvivor(ctx context.Context, stopSurvivor func() error) error {
	r := d.runner
	names := []string{d.script.table}
	for _, source := range r.tables {
		names = append(names, source.name)
	}
	if r.hasStreams() {
		names = append(names, r.getStreamTable())
	}
	if r.kafka != nil {
		names = append(names, r.kafka.getTable())
	}
	for _, filled := range r.shortTables.filled {
		names = append(names, filled.name)
	}
	if d.abandonsDefinitions() {
		r.definitionMutex.Lock()
		defer r.definitionMutex.Unlock()
	}
	for _, name := range names {
		if err := r.waitUntil(ctx, func() error { return r.syncBesideHeldInserts(ctx, d.targets[0], name) }); err != nil {
			return err
		}
	}
	d.readBatches(ctx)
	if err := stopSurvivor(); err != nil {
		return err
	}
	defer d.killReplicas(ctx)
	if d.abandonsDefinitions() {
		d.script.dropBeforeAbandonment(ctx, d.targets[2])
	}
	return d.script.runSteps(ctx, d.targets[2], scriptPhase{hasInserts: true, hasDefinitions: !d.abandonsDefinitions(), isAtRisk: true})
}

func (d *activeDataLossFault) killSurvivor() error {
	d.replicas[0].Kill()
	return nil
}

// forkShard leaves the newest inserts on one stopped node, and restores without it.
func (d *activeDataLossFault) forkShard(ctx context.Context) error {
	err := d.saveWithoutSurvivor(ctx, d.killSurvivor)
	if err == nil && d.random.IntN(4) > 0 {
		err = d.deleteRegistry(ctx)
	} else {
		d.isRegistryKept = true
	}
	if err := errors.Join(err, d.replicas[1].Erase(), startNodes(ctx, d.replicas[:2])); err != nil {
		return err
	}
	d.checkShardWaits(ctx)
	return d.assumeHolderLost(ctx)
}

func (d *activeDataLossFault) loseHolder(ctx context.Context) error {
	if err := d.forkShard(ctx); err != nil {
		return err
	}
	if d.record.HolderReturns {
		return d.rejoinReplica(ctx, 2)
	}
	return errors.Join(d.replicas[2].Erase(), d.replicas[2].Launch())
}

// forkTwice replaces the holder's disk after a fork, and returns the original only after a second fork.
func (d *activeDataLossFault) forkTwice(ctx context.Context) error {
	holder := d.replicas[2]
	if err := d.forkShard(ctx); err != nil {
		return err
	}
	if err := errors.Join(unmountDisk(holder), d.finishRecovery(ctx)); err != nil {
		return err
	}
	if err := d.runScenario(ctx, scenario{"second fork", AssumeLost, true, (*activeDataLossFault).loseHolder}, d.record.Shard); err != nil {
		return err
	}
	return errors.Join(d.script.runSteps(ctx, d.targets[0], scriptPhase{hasInserts: true, hasDefinitions: true}),
		restoreDiskCopy(holder), d.rejoinReplica(ctx, 2))
}

// unmountTwoDisks starts a lagging replica beside two empty disks. Their originals return one at a time, because
// new inserts can be on only the two replacements.
func (d *activeDataLossFault) unmountTwoDisks(ctx context.Context) error {
	d.record.LosesJournals = true
	err := d.saveWithoutSurvivor(ctx, d.killSurvivor)
	isWiped := d.record.Kind == AssumeLost || d.random.IntN(2) == 0
	if isWiped {
		err = errors.Join(err, d.deleteRegistry(ctx))
	}
	if err := errors.Join(err, unmountDisk(d.replicas[1]), unmountDisk(d.replicas[2]), startNodes(ctx, d.replicas)); err != nil {
		return err
	}
	if isWiped {
		d.checkShardWaits(ctx)
	} else {
		wait.Sleep(ctx, electionDuration)
	}
	if d.record.Kind == AssumeLost {
		if err := d.assumeHolderLost(ctx); err != nil {
			return err
		}
	}
	d.readBatches(ctx)
	if err := errors.Join(restoreDiskCopy(d.replicas[2]), d.rejoinReplica(ctx, 2), d.finishRecovery(ctx)); err != nil {
		return err
	}
	return errors.Join(restoreDiskCopy(d.replicas[1]), d.rejoinReplica(ctx, 1))
}

// rollBackDiskAndRegistry returns one disk and the registry to the moment at which the lagging replica stopped,
// while the only newer replica is down.
func (d *activeDataLossFault) rollBackDiskAndRegistry(ctx context.Context) error {
	var rollBackRegistry func() error
	if err := d.saveWithoutSurvivor(ctx, func() (err error) {
		if err := d.runner.waitUntil(ctx, func() error { return d.runner.checkRaftTerms(ctx) }); err != nil {
			return err
		}
		killNodes(d.replicas)
		rollBackRegistry, err = d.saveRegistry(ctx)
		// A restart of two replicas with an untouched registry, at the Raft term of its stamp, needs no operator.
		return errors.Join(err, copyDisk(d.replicas[1]), startNodes(ctx, d.replicas[1:]))
	}); err != nil {
		return err
	}
	d.runner.beginRegistryOutage()
	if err := errors.Join(restoreDiskCopy(d.replicas[1]), rollBackRegistry(), startNodes(ctx, d.replicas[:2])); err != nil {
		return err
	}
	d.checkShardWaits(ctx)
	if d.record.Kind == AssumeLost {
		return errors.Join(d.assumeHolderLost(ctx), d.rejoinReplica(ctx, 2))
	}
	return d.replicas[2].Launch()
}

// saveRegistry returns a function that restores a snapshot, or copies the keys back with or without a wipe.
func (d *activeDataLossFault) saveRegistry(ctx context.Context) (rollBack func() error, err error) {
	r, random := d.runner, d.random
	if random.IntN(2) == 0 {
		r.logEvent("%s: save a snapshot", d.fault.record.Kind)
		path := filepath.Join(d.Directory, "snapshot-matching.db")
		return func() error { return d.RestoreSnapshot(ctx, path) }, r.waitUntil(ctx, func() error { return d.SaveSnapshot(ctx, path) })
	}
	r.logEvent("%s: copy the keys", d.fault.record.Kind)
	var old *clientv3.GetResponse
	rollBack = func() (err error) {
		if random.IntN(2) == 0 {
			err = d.deleteRegistry(ctx)
		}
		return errors.Join(err, r.waitUntil(ctx, func() error { return r.writeKeys(ctx, random, old) }))
	}
	return rollBack, r.waitUntil(ctx, func() (err error) {
		old, err = r.readKeys(ctx, r.getRegistryPrefix())
		return err
	})
}

// stopShard requires that the other shards work without this one. With three shards, that includes a new table.
func (d *activeDataLossFault) stopShard(ctx context.Context) error {
	r := d.runner
	d.killReplicas(ctx)
	others := slices.DeleteFunc(slices.Clone(r.nodes), func(other *node) bool { return other.Shard == d.record.Shard })
	destination := chooseItem(d.random, r.tables)
	created := &table{name: d.script.table + "_created"}
	if len(others) >= 2*len(d.replicas) {
		destination = created
		creation := Statement{Kind: Definition, Text: "CREATE TABLE " + created.name + " " + tableDefinition}
		_ = r.executeWhileRefused(ctx, chooseItem(d.random, others), creation) // It stays pending in the stopped shard.
	}
	for _, other := range others {
		if err := r.waitUntil(ctx, func() error { return r.sendProbe(ctx, other, destination).getError() }); err != nil {
			r.addFailure(ShardsAreIndependent, "insert into %s without shard %d: %v", destination.name, d.record.Shard, err)
			break
		}
	}
	if len(others) > 0 && r.queueTables != nil {
		r.checkQueueing(ctx, d.random, chooseItem(d.random, others), d.record.Shard)
	}
	wait.Sleep(ctx, electionDuration)
	return errors.Join(startNodes(ctx, d.replicas),
		r.executeUntilSuccess(ctx, d.targets[0], Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + created.name}))
}

// readLastBlocks returns, by table UUID, a block number that is at least that of every insert acknowledged before
// the call. target has all rows up to it.
func (r *runner) readLastBlocks(ctx context.Context, target *node) (map[string]uint64, error) {
	lastBlocks := map[string]uint64{}
	for _, source := range r.tables {
		var results [4]string
		for index, text := range []string{"SYSTEM SYNC REPLICA %s", "SELECT uuid FROM system.tables WHERE database || '.' || name = '%s'",
			"SELECT max(max_block_number) FROM system.parts WHERE database || '.' || table = '%s'", "SYSTEM SYNC REPLICA %s"} {
			result, err := r.queryUntilSuccess(ctx, target, Statement{Kind: Maintenance, Text: fmt.Sprintf(text, source.name)})
			if err != nil {
				return nil, err
			}
			results[index] = result
		}
		lastBlock, err := strconv.ParseUint(results[2], 10, 64)
		if err != nil {
			return nil, err
		}
		lastBlocks[results[1]] = lastBlock
	}
	return lastBlocks, nil
}

// deleteNewestParts kills the replicas, and deletes the newest parts of one partition of each table from damaged.
// Before that, the last replica has all their rows.
func (d *activeDataLossFault) deleteNewestParts(ctx context.Context, damaged []*localcluster.Node) error {
	keptBlocks, keptError := d.runner.readLastBlocks(ctx, d.targets[0])
	for range partLossBatchCount {
		batch := Batch{Table: chooseItem(d.random, d.runner.tables).name, Token: createToken(d.random), Shard: d.record.Shard}
		partitions := []uint32{d.record.Partition, d.random.Uint32N(permanentPartitionCount)}
		(&writer{runner: d.runner, random: d.random}).saveBatch(ctx, d.runner.addBatch(batch, partitions, 1+d.random.IntN(2000)))
	}
	d.waitForClients(ctx)
	heldBlocks, err := d.runner.readLastBlocks(ctx, d.targets[2])
	killNodes(d.replicas)
	d.recordTime(&d.record.DamageTime)
	for _, replica := range damaged {
		for uuid, keptBlock := range keptBlocks {
			for _, path := range listFiles(filepath.Join(replica.DataDirectory, "tables", uuid), ".part") {
				file, isPart := inventory.ParseFileName(filepath.Base(path))
				if isPart && file.Partition == fmt.Sprint(d.record.Partition) && file.Min > keptBlock && file.Max <= heldBlocks[uuid] {
					err = errors.Join(err, os.Remove(path))
				}
			}
		}
	}
	return errors.Join(keptError, err)
}

// loseParts gives up parts that were deleted from every disk, or from all but that of a stopped node.
func (d *activeDataLossFault) loseParts(ctx context.Context) error {
	r, damaged := d.runner, d.replicas
	if d.record.HolderReturns {
		damaged = damaged[:2]
	}
	if err := errors.Join(d.deleteNewestParts(ctx, damaged), startNodes(ctx, damaged)); err != nil {
		return err
	}
	d.waitForClients(ctx)
	if err := d.restoreAfterDryRun(ctx, voidMissingFlag); err != nil {
		return err
	}
	err := r.visitReplicas(d.targets[:1], func(target *node, source *table) error { // These reads show the exact loss.
		request := Read{Table: source.name, LastBatch: math.MaxUint32, Shard: target.Shard, IsSequential: true}
		return r.waitUntil(ctx, func() error {
			err := r.sendRead(ctx, target, request).getError()
			// No discard is possible without the holder. Check judges the marked result of a default read like an unmarked one.
			isRefusedForQueue := err != nil && strings.Contains(err.Error(), "can have given up queued inserts") // A table with a queue reports them so.
			request.IsSequential = request.IsSequential && !isRefusedForHeldInserts(err) && !isRefusedForQueue
			return err
		})
	})
	d.waitForClients(ctx)
	return errors.Join(err, d.replicas[2].Launch())
}

// loseJournals deletes the journals of the shard, and for FromParts the registry. Half of the time one replica is behind.
func (d *activeDataLossFault) loseJournals(ctx context.Context) error {
	d.record.LosesJournals = true
	if d.random.IntN(2) == 0 {
		d.replicas[0].Kill()
	}
	err := d.script.runSteps(ctx, d.targets[2], scriptPhase{hasInserts: true, hasDefinitions: true})
	d.killReplicas(ctx)
	if d.record.Kind == FromParts {
		err = errors.Join(err, d.deleteRegistry(ctx))
	}
	for _, replica := range d.replicas {
		err = errors.Join(err, os.RemoveAll(filepath.Join(replica.DataDirectory, "journal")))
	}
	if err := errors.Join(err, startNodes(ctx, d.replicas)); err != nil {
		return err
	}
	d.checkShardWaits(ctx)
	return d.restoreFromParts(ctx)
}
