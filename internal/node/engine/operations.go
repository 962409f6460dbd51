package engine

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// The restore of a table also restores the catalog group, for at most catalogRestoreTimeout. Once the table is
	// restored, the statement waits for that for at most catalogRestoreWait.
	catalogRestoreTimeout = 30 * time.Second
	catalogRestoreWait    = time.Second
)

// limitWait applies receive_timeout.
func (x *execution) limitWait(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, cmp.Or(x.settings.ReceiveTimeout, settings.Default().ReceiveTimeout))
}

func (x *execution) runSystem(ctx context.Context, statement *sql.System) error {
	if statement.Kind == sql.StopMerges || statement.Kind == sql.StartMerges {
		return x.changeCatalog(ctx, statement)
	}
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	if statement.Kind == sql.DropReplica {
		x.config.Catalog.BroadcastLatestCatalog(ctx)
	}
	tables, err := catalog.Lookup(ctx, x.config.Catalog, func(state *ddl.State) ([]*schema.Table, error) {
		return state.SelectTables(statement.Table, x.session.Database)
	})
	if err != nil {
		return err
	}
	switch statement.Kind {
	case sql.RestoreReplica:
		onlyShard := x.node.Shard
		if statement.Cluster != "" {
			onlyShard = 0
		}
		return x.restore(ctx, listGroups(tables, onlyShard), shard.RestoreOptions{})
	case sql.DropReplica:
		lost, ok := x.config.Topology.FindNode(statement.Replica)
		if !ok {
			return errcode.New(errcode.BadArguments, "the cluster has no replica %.100q; system.clusters lists them as replica_name", statement.Replica)
		}
		if lost.Name == x.node.Name {
			return errcode.New(errcode.BadArguments, "replica %s is this node, which is not lost", lost.Name)
		}
		return x.restore(ctx, listGroups(tables, lost.Shard), shard.RestoreOptions{AssumeLost: []string{lost.Name}})
	}
	return runForEach(tables, func(table *schema.Table) string { return "table " + ddl.GetName(table).String() }, func(table *schema.Table) error {
		return x.maintain(ctx, table, statement.Cluster != "", maintenanceRequest{Action: string(statement.Kind)})
	})
}

// restore restores groups, and beside them the catalog group. The outcome does not depend on the catalog.
func (x *execution) restore(ctx context.Context, groups []tableShard, options shard.RestoreOptions) error {
	catalogDone := make(chan struct{})
	go func() {
		defer close(catalogDone)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), catalogRestoreTimeout)
		defer cancel()
		if _, err := x.config.Shards.Restore(ctx, manifest.CatalogGroup, options); err != nil {
			slog.Warn("cannot restore the catalog group", "error", err)
		}
	}()
	err := runForEach(groups, tableShard.String, func(group tableShard) error {
		_, err := x.config.Shards.Restore(ctx, group.getID(), options)
		return err
	})
	select {
	case <-catalogDone:
	case <-time.After(catalogRestoreWait):
	}
	return err
}

// optimize merges each partition into one part in every shard, and waits until this node holds its result.
func (x *execution) optimize(ctx context.Context, statement *sql.Optimize) error {
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	table, partitionID, err := x.resolvePartition(ctx, statement.Table, statement.Partition)
	if err != nil {
		return err
	}
	err = runForEach(listGroups([]*schema.Table{table}, 0), tableShard.String, func(group tableShard) error {
		return x.config.Shards.Optimize(ctx, group.getID(), partitionID)
	})
	if err != nil {
		return err
	}
	return x.maintain(ctx, table, false, maintenanceRequest{Action: string(sql.SyncReplica)})
}

// checkTable verifies the checksums of this node's parts.
func (x *execution) checkTable(ctx context.Context, statement *sql.CheckTable) error {
	table, partitionID, err := x.resolvePartition(ctx, statement.Table, statement.Partition)
	if err != nil {
		return err
	}
	var results []replica.CheckResult
	if x.hasGroup(table) {
		if results, err = x.config.Host.Check(ctx, table.UUID, partitionID); err != nil {
			return err
		}
	}
	if x.settings.CheckQuerySingleValueResult {
		return writeRows(x, [][]replica.CheckResult{results}, flagColumn("result", func(results []replica.CheckResult) bool {
			return !slices.ContainsFunc(results, func(r replica.CheckResult) bool { return !r.Passed })
		}))
	}
	return writeRows(x, results,
		stringColumn("part_path", func(r replica.CheckResult) string { return r.PartName }),
		flagColumn("is_passed", func(r replica.CheckResult) bool { return r.Passed }),
		stringColumn("message", func(r replica.CheckResult) string { return r.Message }),
	)
}

// runBackupCommand runs FREEZE, UNFREEZE or ATTACH BACKUP.
func (x *execution) runBackupCommand(ctx context.Context, statement *sql.AlterTable) error {
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	command := statement.Commands[0]
	table, partitionID, err := x.resolvePartition(ctx, statement.Table, command.Partition)
	if err != nil {
		return err
	}
	name := command.BackupName
	if command.Kind == sql.Freeze && name == "" {
		name = time.Now().UTC().Format("20060102T150405")
	}
	return x.maintain(ctx, table, statement.Cluster != "", maintenanceRequest{Action: string(command.Kind), PartitionID: partitionID, BackupName: name})
}
