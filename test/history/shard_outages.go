package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// chooseQuorum returns two or all three replicas of one shard.
func (c *localCluster) chooseQuorum(random *rand.Rand) []*localcluster.Process {
	replicas := listProcesses(c.GetReplicas(chooseItem(random, c.Nodes).Shard))
	if spared := random.IntN(2 * len(replicas)); spared < len(replicas) {
		return slices.Delete(replicas, spared, spared+1)
	}
	return replicas
}

// isolateShard holds back the requests that one shard gets from the others, or its replies. It keeps its leader, so
// grants and commits arrive late or take effect without an answer.
func (c *localCluster) isolateShard(ctx context.Context, fault *activeFault) error {
	shard, direction := chooseItem(fault.random, c.Nodes).Shard, chooseItem(fault.random, []int{requestDirection, replyDirection})
	fault.recordStart(fmt.Sprintf("shard %d, direction %d", shard, direction))
	for _, link := range c.links {
		if target := c.FindNode(link.target); target != nil && target.Shard == shard && c.FindNode(link.source).Shard != shard {
			link.addBlockCount(direction, 1)
			defer link.addBlockCount(direction, -1)
		}
	}
	fault.waitForEnd(ctx)
	return nil
}

func (d *activeDataLossFault) stopShard(ctx context.Context) error {
	d.killReplicas(ctx)
	return d.useOtherShards(ctx, func() error { return startNodes(ctx, d.replicas) })
}

func (d *activeDataLossFault) stopQuorum(ctx context.Context) error {
	killNodes(d.replicas[:2])
	return d.useOtherShards(ctx, func() error {
		d.checkRoutedInserts(ctx, d.targets[2:], chooseItem(d.random, d.runner.tables))
		return startNodes(ctx, d.replicas)
	})
}

func (d *activeDataLossFault) freezeShard(ctx context.Context) error {
	signalReplicas := func(signal func(*localcluster.Process) error) (err error) {
		for _, replica := range d.replicas {
			err = errors.Join(err, signal(replica.Process))
		}
		return err
	}
	defer d.runner.beginRegistryOutage()() // A paused node's request to etcd times out.
	if err := signalReplicas((*localcluster.Process).Pause); err != nil {
		return err
	}
	return d.useOtherShards(ctx, func() error { return signalReplicas((*localcluster.Process).Resume) })
}

// useOtherShards requires that the other shards work without this one, and then calls endOutage. With three shards, that
// includes a new table, and drops, detaches and column changes while inserts are pending.
func (d *activeDataLossFault) useOtherShards(ctx context.Context, endOutage func() error) error {
	r := d.runner
	others := slices.DeleteFunc(slices.Clone(r.nodes), func(other *node) bool { return other.Shard == d.record.Shard })
	hasCatalog := len(others) >= 2*len(d.replicas)
	destination := chooseItem(d.random, r.tables)
	created := &table{name: d.script.table + "_created"}
	if hasCatalog {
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
	d.checkRoutedInserts(ctx, others, destination)
	d.script.isRouted, d.script.lacksShard = true, true
	err := d.script.runSteps(ctx, chooseItem(d.random, others), scriptPhase{hasInserts: true})
	err = errors.Join(err, d.script.runSteps(ctx, chooseItem(d.random, others), scriptPhase{hasInserts: true, hasDefinitions: hasCatalog}))
	d.script.lacksShard = false
	wait.Sleep(ctx, electionDuration)
	return errors.Join(err, endOutage(),
		r.executeUntilSuccess(ctx, d.targets[0], Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + created.name}),
		// Each shard logs DDL in order, so this completes that of the script.
		r.executeUntilSuccess(ctx, d.targets[0], Statement{Kind: Definition, Text: "ALTER TABLE " + d.script.table + " MODIFY COMMENT 'returned'"}))
}

// checkRoutedInserts requires that each of targets saves inserts that name no shard, whatever their homes are.
func (d *activeDataLossFault) checkRoutedInserts(ctx context.Context, targets []*node, destination *table) {
	const insertCount = 12
	r := d.runner
	for index := range insertCount {
		batch := r.addBatch(Batch{Table: destination.name, Token: createToken(d.random)}, []uint32{0}, 1)
		err := r.waitUntil(ctx, func() error { return r.sendInsert(ctx, targets[index%len(targets)], batch, textFormats[0]).getError() })
		if err != nil {
			r.addFailure(ShardsAreIndependent, "batch %d without shard %d: %v", batch.ID, d.record.Shard, err)
			return
		}
	}
}

// flushTables returns when every insert into tableNames that was pending before the call is stored by its owner.
func (r *runner) flushTables(ctx context.Context, tableNames []string) (err error) {
	for _, name := range tableNames {
		err = errors.Join(err, r.executeUntilSuccess(ctx, r.nodes[0],
			Statement{Kind: Maintenance, Text: "SELECT count() FROM " + name + " SETTINGS select_sequential_consistency = 1"}))
	}
	return err
}

// checkNoPendingFiles does not rely on what a flush reports.
func (c *localCluster) checkNoPendingFiles(ctx context.Context) error {
	r := c.runner
	tableUUIDs, err := r.queryUntilSuccess(ctx, r.nodes[0], Statement{Kind: Maintenance,
		Text: "SELECT uuid FROM system.tables WHERE database = '" + r.database + "' AND name LIKE 'table%'"})
	return errors.Join(err, r.waitUntil(ctx, func() error {
		for _, node := range c.Nodes {
			for uuid := range strings.FieldsSeq(tableUUIDs) {
				for _, path := range listFiles(filepath.Join(node.DataDirectory, "tables", uuid), ".part") {
					if strings.HasPrefix(filepath.Base(path), pendingPrefix) {
						return fmt.Errorf("the pending part %s remains", path)
					}
				}
			}
		}
		return nil
	}))
}

// pendingPrefix begins the partition ID of pending inserts.
const pendingPrefix = "~"
