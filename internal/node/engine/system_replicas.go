package engine

import (
	"context"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

type replicaRow = *tableItem[shard.GroupStatus]

// listReplicas reads the registry only for a query that uses registry_digest.
func (e *Engine) listReplicas(ctx context.Context, request query.VirtualRead) ([]replicaRow, error) {
	tables := e.listLocalTables(request)
	statusRequest := shard.StatusRequest{WithRegistryDigest: request.UsedColumns["registry_digest"]}
	if len(tables) == 1 {
		statusRequest.Table = tables[0].UUID
	}
	statuses := map[string]shard.GroupStatus{}
	if len(tables) > 0 {
		for _, status := range e.config.Host.GetStatus(ctx, statusRequest) {
			statuses[status.Group.Table] = status
		}
	}
	rows := make([]replicaRow, len(tables))
	for index, table := range tables {
		status, ok := statuses[table.UUID]
		if !ok {
			status = shard.GroupStatus{State: replication.Recovering.String(), IsReadOnly: true, Reason: "the replica has not started; see the log of the node"}
		}
		rows[index] = &tableItem[shard.GroupStatus]{table, status}
	}
	return rows, nil
}

func (e *Engine) defineReplicas() *query.VirtualTable {
	type row = replicaRow
	getPath := func(r row) string { return r.item.RegistryPath }
	return newVirtualTable(e.listReplicas, prependTableColumns([]rowColumn[row]{
		stringColumn("uuid", func(r row) string { return r.table.UUID }),
		stringColumn("engine", func(r row) string { return ddl.GetEngineName(r.table) }),
		uint32Column("shard", constant[row](e.node.Shard)),
		stringColumn("replica_name", constant[row](e.node.Name)),
		stringColumn("state", func(r row) string { return r.item.State }),
		flagColumn("is_leader", func(r row) bool { return r.item.IsLeader }),
		flagColumn("can_become_leader", func(r row) bool { return !r.item.IsRecovering() }),
		stringColumn("leader", func(r row) string { return r.item.Leader }),
		flagColumn("is_readonly", func(r row) bool { return r.item.IsReadOnly }),
		stringColumn("readonly_reason", func(r row) string { return r.item.Reason }),
		stringColumn("waiting_for", func(r row) string { return strings.Join(r.item.WaitingFor, ", ") }),
		flagColumn("is_in_sync", func(r row) bool { return r.item.IsInSync && !r.item.LacksHeldInserts }),
		flagColumn("is_session_expired", func(r row) bool { return r.item.RegistryError != "" }),
		stringColumn("zookeeper_exception", func(r row) string { return r.item.RegistryError }),
		stringColumn("zookeeper_path", getPath),
		stringColumn("registry_path", getPath),
		stringColumn("replica_path", func(r row) string { return strings.TrimSuffix(getPath(r), "/") + "/replicas/" + e.node.Name }),
		stringColumn("registry_digest", func(r row) string { return r.item.RegistryDigest }),
		uint64Column("columns_version", func(r row) uint64 { return r.item.Version }),
		uint64Column("pending_operations", func(r row) uint64 {
			return uint64(e.config.Catalog.GetState().CountPendingOperations(r.table.UUID, r.item.Version))
		}),
		uint32Column("queue_size", func(r row) int { return r.item.MissingPartCount + r.item.PendingMergeCount }),
		uint32Column("inserts_in_queue", func(r row) int { return r.item.MissingPartCount }),
		uint32Column("merges_in_queue", func(r row) int { return r.item.PendingMergeCount }),
		uint32Column("future_parts", func(r row) int { return r.item.MissingPartCount + r.item.PendingMergeCount }),
		uint32Column("parts_to_check", constant[row](0)),
		uint32Column("part_mutations_in_queue", constant[row](0)),
		uint32Column("parts_to_salvage", func(r row) int { return r.item.SalvageCount }),
		uint64Column("log_max_index", func(r row) uint64 { return max(r.item.LeaderIndex, r.item.LastIndex, r.item.AppliedIndex) }),
		uint64Column("log_pointer", func(r row) uint64 { return r.item.AppliedIndex }),
		uint64Column("absolute_delay", func(r row) time.Duration { return r.item.Delay / time.Second }),
		uint32Column("total_replicas", constant[row](topology.ReplicaCount)),
		uint32Column("active_replicas", func(r row) int { return r.item.ActiveReplicaCount }),
		uint64Column("missing_bytes", func(r row) uint64 { return r.item.MissingBytes }),
		uint64Column("fetched_bytes", func(r row) uint64 { return r.item.FetchedBytes }),
	})...)
}

// listRestores includes the reports of the catalog, as system.catalog, and those of dropped tables.
func (e *Engine) listRestores(context.Context, query.VirtualRead) ([]*tableItem[shard.RestoreReport], error) {
	state := e.config.Catalog.GetState()
	var rows []*tableItem[shard.RestoreReport]
	for _, report := range e.config.Host.ListRestores() {
		definition := &schema.Table{}
		if table := state.FindTableByUUID(report.Group.Table); table != nil {
			definition = table.Definition
		} else if report.Group == catalog.ReportGroup {
			definition.Database, definition.Name = ddl.SystemDatabase, "catalog"
		}
		rows = append(rows, &tableItem[shard.RestoreReport]{definition, report})
	}
	slices.SortStableFunc(rows, func(a, b *tableItem[shard.RestoreReport]) int { return a.item.Time.Compare(b.item.Time) })
	return rows, nil
}

func (e *Engine) defineRestores() *query.VirtualTable {
	type row = *tableItem[shard.RestoreReport]
	return newVirtualTable(e.listRestores, prependTableColumns([]rowColumn[row]{
		stringColumn("uuid", func(r row) string { return r.item.Group.Table }),
		uint32Column("shard", func(r row) int { return r.item.Group.Shard }),
		timeColumn("event_time", func(r row) time.Time { return r.item.Time }),
		floatColumn("elapsed", func(r row) float64 { return r.item.Duration.Seconds() }),
		stringColumn("leader", func(r row) string { return r.item.Leader }),
		flagColumn("is_automatic", func(r row) bool { return r.item.Automatic }),
		flagColumn("is_republished", func(r row) bool { return r.item.Republished }),
		stringColumn("registry_problem", func(r row) string { return r.item.RegistryProblem }),
		stringColumn("adopted_from", func(r row) string { return r.item.AdoptedFrom }),
		stringColumn("adopted_position", func(r row) string { return r.item.AdoptedPosition }),
		uint64Column("parts", func(r row) int { return r.item.PartCount }),
		uint64Column("rows", func(r row) uint64 { return r.item.RowCount }),
		uint64Column("registry_transactions", func(r row) int { return r.item.TransactionCount }),
		uint64Column("fetched_bytes", func(r row) uint64 { return r.item.FetchedBytes }),
		uint64Column("detached_parts", func(r row) int { return r.item.DetachedCount }),
		uint64Column("salvaged_parts", func(r row) int { return r.item.SalvageCount }),
		stringArrayColumn("missing_parts", func(r row) []string { return r.item.MissingParts }),
		stringArrayColumn("voided_parts", func(r row) []string { return r.item.VoidedParts }),
		stringArrayColumn("warnings", func(r row) []string { return r.item.Warnings }),
		stringColumn("registry_digest", func(r row) string { return r.item.RegistryDigest }),
	})...)
}
