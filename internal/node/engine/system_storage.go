package engine

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// tableItem is a row that describes item, which belongs to this node's replica of table.
type tableItem[Item any] struct {
	table *schema.Table
	item  Item
}

// listLocalTables returns the stored tables that have a replica on this node and that request can match.
func (e *Engine) listLocalTables(request query.VirtualRead) []*schema.Table {
	return slices.DeleteFunc(e.config.Catalog.ListTables(), func(table *schema.Table) bool {
		return !e.hasGroup(table) || !matchesTable(request, table)
	})
}

// newItemTable returns a system table with a row for each item of each local table. Its first columns are
// database and table.
func newItemTable[Item any](e *Engine, listItems func(tableUUID string) []Item, columns ...rowColumn[*tableItem[Item]]) *query.VirtualTable {
	return newFilteredItemTable(e, func(tableUUID string, _ query.VirtualRead) []Item { return listItems(tableUUID) }, columns...)
}

// newFilteredItemTable is newItemTable with items that the conditions of a query can limit.
func newFilteredItemTable[Item any](e *Engine, listItems func(string, query.VirtualRead) []Item, columns ...rowColumn[*tableItem[Item]]) *query.VirtualTable {
	listRows := func(_ context.Context, request query.VirtualRead) ([]*tableItem[Item], error) {
		var rows []*tableItem[Item]
		for _, table := range e.listLocalTables(request) {
			for _, item := range listItems(table.UUID, request) {
				rows = append(rows, &tableItem[Item]{table, item})
			}
		}
		return rows, nil
	}
	return newVirtualTable(listRows, prependTableColumns(columns)...)
}

func prependTableColumns[Item any](columns []rowColumn[*tableItem[Item]]) []rowColumn[*tableItem[Item]] {
	return append([]rowColumn[*tableItem[Item]]{
		stringColumn("database", func(row *tableItem[Item]) string { return row.table.Database }),
		stringColumn("table", func(row *tableItem[Item]) string { return row.table.Name }),
	}, columns...)
}

// readSummary reads the footer of a part. It returns zeros for a file that a merge has deleted since it was
// listed, or that is corrupt, so that the listing works when it is needed most.
func readSummary(info replica.PartInfo) part.Summary {
	if info.File == nil {
		return part.Summary{}
	}
	summary, _ := info.File.Summary()
	return summary
}

// getModificationTime returns the zero time for a file that no longer exists.
func getModificationTime(path string) time.Time {
	if info, err := os.Stat(path); err == nil {
		return info.ModTime()
	}
	return time.Time{}
}

// partRow is a row of system.parts.
type partRow struct {
	replica.PartInfo
	partition *string // The text of the partition value, shared by the parts of a partition. Empty until it is read.
}

func (e *Engine) listParts(tableUUID string, request query.VirtualRead) []partRow {
	infos := e.config.Host.ListPartitionParts(tableUUID, request.Equalities["partition_id"])
	rows, partitions := make([]partRow, len(infos)), map[string]*string{}
	for index, info := range infos {
		if partitions[info.PartitionID] == nil {
			partitions[info.PartitionID] = new(string)
		}
		rows[index] = partRow{info, partitions[info.PartitionID]}
	}
	return rows
}

// getPartition reads one footer for each partition.
func (p *partRow) getPartition() string {
	if *p.partition == "" {
		*p.partition = readSummary(p.PartInfo).Partition
	}
	return *p.partition
}

// defineParts returns system.parts. Only the sizes, partition, modification_time and file_checksum cost I/O.
// hash_of_all_files is the logical identity, which is equal on replicas that merged separately.
func (e *Engine) defineParts() *query.VirtualTable {
	type row = *tableItem[partRow]
	getSize := func(r row) uint64 { return r.item.File.GetSize() }
	return newFilteredItemTable(e, e.listParts,
		stringColumn("partition", func(r row) string { return r.item.getPartition() }),
		stringColumn("partition_id", func(r row) string { return r.item.PartitionID }),
		stringColumn("name", func(r row) string { return r.item.Name }),
		flagColumn("active", func(r row) bool { return r.item.Active }),
		uint64Column("rows", func(r row) uint64 { return r.item.CountStoredRows() }),
		uint64Column("bytes_on_disk", getSize),
		uint64Column("bytes", getSize),
		uint64Column("data_compressed_bytes", getSize),
		uint64Column("data_uncompressed_bytes", func(r row) uint64 { return readSummary(r.item.PartInfo).UncompressedBytes }),
		timeColumn("modification_time", func(r row) time.Time { return getModificationTime(r.item.Path) }),
		int64Column("min_block_number", func(r row) uint64 { return r.item.MinBlock }),
		int64Column("max_block_number", func(r row) uint64 { return r.item.MaxBlock }),
		uint32Column("level", func(r row) uint32 { return r.item.Level }),
		stringColumn("engine", func(r row) string { return ddl.GetEngineName(r.table) }),
		stringColumn("disk_name", constant[row](diskName)),
		stringColumn("path", func(r row) string { return r.item.Path }),
		stringColumn("hash_of_all_files", func(r row) string { return fmt.Sprintf("%016x%016x", r.item.AttemptIDSum, r.item.RowCount) }),
		stringColumn("file_checksum", func(r row) string { return fmt.Sprintf("%016x", readSummary(r.item.PartInfo).Checksum) }),
	)
}

// newPartTotalColumn returns a column of system.tables that sums getValue over the active parts on this node.
func (e *Engine) newPartTotalColumn(name string, getValue func(replica.PartInfo) uint64) rowColumn[*schema.Table] {
	return nullableColumn(uint64Column(name, func(table *schema.Table) (total uint64) {
		for _, info := range e.config.Host.ListParts(table.UUID) {
			if info.Active {
				total += getValue(info)
			}
		}
		return total
	}), e.hasGroup)
}

func (e *Engine) defineDetachedParts() *query.VirtualTable {
	type row = *tableItem[replica.DetachedPart]
	return newItemTable(e, e.config.Host.ListDetachedParts,
		stringColumn("partition_id", func(r row) string { return manifest.GetTargetPartition(r.item.PartitionID) }),
		stringColumn("name", func(r row) string { return r.item.Name }),
		uint64Column("bytes_on_disk", func(r row) uint64 { return r.item.SizeBytes }),
		timeColumn("modification_time", func(r row) time.Time { return getModificationTime(r.item.Path) }),
		stringColumn("disk", constant[row](diskName)),
		stringColumn("path", func(r row) string { return r.item.Path }),
		stringColumn("reason", func(r row) string { return r.item.Reason }),
	)
}

type taskRow = *tableItem[replica.Task]

// newRunningTaskTable returns a table of the running tasks of one type.
func (e *Engine) newRunningTaskTable(taskType string, extraColumn rowColumn[taskRow]) *query.VirtualTable {
	listTasks := func(tableUUID string) []replica.Task {
		return slices.DeleteFunc(e.config.Host.ListTasks(tableUUID), func(task replica.Task) bool {
			return !task.Running || task.Type != taskType
		})
	}
	return newItemTable(e, listTasks,
		floatColumn("elapsed", func(r taskRow) float64 { return time.Since(r.item.StartedAt).Seconds() }),
		floatColumn("progress", func(r taskRow) float64 { return r.item.Progress }),
		stringColumn("result_part_name", func(r taskRow) string { return r.item.PartName }),
		stringColumn("partition_id", func(r taskRow) string { return r.item.PartitionID }),
		uint64Column("total_size_bytes_compressed", func(r taskRow) uint64 { return r.item.SizeBytes }),
		flagColumn("is_mutation", constant[taskRow](false)),
		extraColumn,
	)
}

func (e *Engine) defineMerges() *query.VirtualTable {
	return e.newRunningTaskTable(replica.MergeTask, uint64Column("num_parts", func(r taskRow) int { return r.item.SourceCount }))
}

func (e *Engine) defineFetches() *query.VirtualTable {
	return e.newRunningTaskTable(replica.FetchTask, stringColumn("source_replica_hostname", func(r taskRow) string { return r.item.Source }))
}

func (e *Engine) defineQueue() *query.VirtualTable {
	return newItemTable(e, e.config.Host.ListTasks,
		stringColumn("replica_name", constant[taskRow](e.node.Name)),
		stringColumn("type", func(r taskRow) string { return r.item.Type }),
		timeColumn("create_time", func(r taskRow) time.Time { return r.item.CreatedAt }),
		stringColumn("source_replica", func(r taskRow) string { return r.item.Source }),
		stringColumn("new_part_name", func(r taskRow) string { return r.item.PartName }),
		stringColumn("partition_id", func(r taskRow) string { return r.item.PartitionID }),
		flagColumn("is_currently_executing", func(r taskRow) bool { return r.item.Running }),
		uint32Column("num_tries", func(r taskRow) int { return r.item.AttemptCount }),
		stringColumn("last_exception", func(r taskRow) string { return r.item.LastError }),
		timeColumn("last_attempt_time", func(r taskRow) time.Time { return r.item.StartedAt }),
		stringColumn("postpone_reason", func(r taskRow) string { return getPostponeReason(r.item) }),
	)
}

func getPostponeReason(task replica.Task) string {
	switch {
	case task.Running:
		return ""
	case task.LastError != "":
		return "waiting to retry after an error"
	}
	return "waiting for a free worker"
}
