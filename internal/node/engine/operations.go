package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/restore"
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
	selectTables := func(state *ddl.State) ([]*schema.Table, error) {
		return state.SelectTables(statement.Table, x.session.Database)
	}
	switch statement.Kind {
	case sql.RestoreReplica:
		request := restore.Request{SelectTables: selectTables}
		if statement.Cluster == "" {
			request.Shard = x.node.Shard
		}
		return x.runRestore(ctx, request)
	case sql.DropReplica:
		lost, ok := x.config.Topology.FindNode(statement.Replica)
		if !ok {
			return errcode.New(errcode.BadArguments, "the cluster has no replica %.100q; system.clusters lists them as replica_name", statement.Replica)
		}
		if lost.Name == x.node.Name {
			return errcode.New(errcode.BadArguments, "replica %s is this node, which is not lost", lost.Name)
		}
		options := shard.RestoreOptions{AssumeLost: []string{lost.Name}}
		return x.runRestore(ctx, restore.Request{SelectTables: selectTables, Shard: lost.Shard, Options: options})
	}
	var tables []*schema.Table
	var err error
	if statement.Kind == sql.SyncReplica && statement.Cluster != "" {
		tables, err = x.config.Catalog.WaitForDDL(ctx, selectTables)
	} else {
		tables, err = catalog.Lookup(ctx, x.config.Catalog, selectTables)
	}
	if err != nil {
		return err
	}
	return runForEach(tables, func(table *schema.Table) string { return "table " + ddl.GetName(table).String() }, func(table *schema.Table) error {
		if statement.Kind == sql.SyncReplica {
			if err := x.waitForQueue(ctx, table, replica.DrainOptions{IsOwnShardOnly: statement.Cluster == "", SkipsUnavailable: statement.Cluster == ""}); err != nil {
				return err
			}
		}
		return x.maintain(ctx, table, statement.Cluster != "", maintenanceRequest{Action: string(statement.Kind), IncludesSalvage: statement.Kind == sql.SyncReplica})
	})
}

func (x *execution) runRestore(ctx context.Context, request restore.Request) error {
	var names []string
	var errs []error
	cluster := restore.Cluster{Topology: x.config.Topology, Catalog: x.config.Catalog, Shards: x.config.Shards}
	err := cluster.Restore(ctx, request, func(_ int, result *restore.Result) {
		if result != nil && result.Err != nil {
			names, errs = append(names, fmt.Sprintf("table %s, shard %d", result.Table, result.Shard)), append(errs, result.Err)
		}
	})
	if len(errs) > 0 {
		return summarizeFailures(names, errs[0])
	}
	return err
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
