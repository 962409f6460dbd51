package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Fork gives up the newest rows of the first shard by a forced restore. The consumers read their offsets again, and the only
// replica that has them returns after Options.FaultDuration, with files to salvage.
const Fork Fault = "fork"

func (d *kafkaDrill) forkShard(ctx context.Context) error {
	shard, options := d.shards[0], d.options
	lagging, erased, holder := shard.Nodes[0], shard.Nodes[1], shard.Nodes[2]
	findNode := d.target.Processes.FindNode
	if err := d.syncReplicas(ctx, options.getTable()); err != nil {
		return err
	}
	findNode(lagging.Name).Kill()
	if err := d.waitForNewRows(ctx, holder); err != nil {
		return err
	}
	registryPath, err := shard.query(ctx, options.Timeout, "SELECT registry_path "+selectTable("replicas", options))
	if err != nil {
		return err
	}
	findNode(holder.Name).Kill()
	if err := errors.Join(findNode(erased.Name).Erase(), wipePrefix(ctx, d.target.Registry, registryPath)); err != nil {
		return err
	}
	d.reporter.addEvent(EventLoss, "%s is down, %s is erased, and the registry is wiped; %s lacks the newest rows", holder.Name, erased.Name, lagging.Name)
	if err := errors.Join(findNode(erased.Name).Launch(), findNode(lagging.Name).Start(ctx), findNode(erased.Name).Start(ctx)); err != nil {
		return err
	}
	if _, err := shard.query(ctx, options.Timeout, fmt.Sprintf("SYSTEM DROP REPLICA '%s'", holder.Name)); err != nil {
		return err
	}
	endTime := time.Now().Add(options.FaultDuration)
	d.reporter.addInterval(EventFault, endTime, fmt.Sprintf("%s: the shard continues without %s, for %s", Fork, holder.Name, options.FaultDuration))
	if err := errors.Join(sleepUntil(ctx, endTime), findNode(holder.Name).Start(ctx)); err != nil {
		return err
	}
	return d.waitForSalvage(ctx, holder)
}

// waitForSalvage waits until holder has no file left to salvage, and none that needs an operator.
func (d *kafkaDrill) waitForSalvage(ctx context.Context, holder *Node) error {
	// A batch is held, and the statement refused, until the consumers have read all of its offsets again.
	var syncError error
	if err := waitUntil(ctx, d.options.Timeout, func() (bool, error) {
		if syncError = d.syncReplicas(ctx, d.options.getTable()); errcode.Is(syncError, errcode.Unfinished) {
			return false, nil
		}
		return syncError == nil, syncError
	}); err != nil {
		return cmp.Or(syncError, err)
	}
	var supersededCount, heldCount int
	err := waitUntil(ctx, d.options.Timeout, func() (bool, error) {
		err := holder.scanRow(ctx, d.options.Timeout, "SELECT countIf(reason = 'salvage-superseded'), countIf(reason IN ('salvage-overlap', 'salvage-unlogged', 'salvage-incomplete')) "+
			selectTable("detached_parts", d.options), &supersededCount, &heldCount)
		return heldCount == 0, err
	})
	if err != nil {
		return fmt.Errorf("wait for the salvage of %s, which holds %d files: %w", holder.Name, heldCount, err)
	}
	d.reporter.addEvent(EventStep, "%s has salvaged its files; the consumers had read %d of them again with other boundaries", holder.Name, supersededCount)
	return nil
}

// waitForNewRows sends messages to every partition, and waits until the replica on node has more rows than before.
func (d *kafkaDrill) waitForNewRows(ctx context.Context, node *Node) error {
	var firstCount string
	return waitUntil(ctx, d.options.Timeout, func() (bool, error) {
		count, err := node.Client.Query(ctx, "SELECT count() FROM "+d.options.getTable()+replicaScope)
		if err != nil || firstCount != "" {
			return err == nil && count != firstCount, nil
		}
		firstCount = count
		for partition := 0; partition < d.sender.partitionCount && err == nil; partition++ {
			err = d.sender.sendBatch(ctx, partition, probeRows, kafkaload.Plain)
		}
		return false, err
	})
}
