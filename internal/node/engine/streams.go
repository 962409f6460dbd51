package engine

import (
	"cmp"
	"context"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query"
	"lodestone.example/lodestone.git/internal/statements/streams"
)

func (x *execution) alterStreams(ctx context.Context, statement *sql.AlterTable) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(x.settings.DistributedDDLTaskTimeout, settings.Default().DistributedDDLTaskTimeout))
	defer cancel()
	return x.config.Streams.Alter(ctx, x.qualify(statement.Table), statement.Commands)
}

type streamRow = *tableItem[streams.Status]

// listStreams describes the whole cluster, unlike the other system tables. It fails rather than omit a stream.
func (e *Engine) listStreams(ctx context.Context, request query.VirtualRead) ([]streamRow, error) {
	// An old copy can lack the table, a move, or the format version.
	if err := e.config.Catalog.Confirm(ctx); err != nil || e.config.Host.GetFormatVersion() < clusterformat.Version4 {
		return nil, err
	}
	state, streamName := e.config.Catalog.GetState(), request.Equalities["name"]
	var rows []streamRow
	statusesByRead := map[[2]string][]streams.Status{}
	for _, listed := range state.ListTables() {
		// A producer looks a stream up under the name into which it inserts. Without that column, the rows of those names would be equal.
		if !matchesTable(request, listed.Definition) || !listed.IsStored() && !request.UsedColumns["table"] {
			continue
		}
		for _, namespace := range state.ListStreamNamespaces(listed) {
			storedName := namespace.GetStoredName(streamName)
			key := [2]string{namespace.Table.UUID, storedName}
			statuses, isRead := statusesByRead[key]
			if !isRead {
				var err error
				if statuses, err = e.config.Streams.Read(ctx, namespace.Table, storedName); err != nil {
					return nil, err
				}
				statusesByRead[key] = statuses
			}
			for _, status := range statuses {
				var isListed bool
				if status.Name, isListed = namespace.GetSentName(status.Name); isListed {
					rows = append(rows, &tableItem[streams.Status]{listed.Definition, status})
				}
			}
		}
	}
	return rows, nil
}

func (e *Engine) defineStreams() *query.VirtualTable {
	type row = streamRow
	formatRanges := func(ranges []schema.OffsetRange) []string { return column.MapSlice(ranges, schema.OffsetRange.String) }
	hasSourceEnd := func(r row) bool { return r.item.SourceEndOffset != 0 }
	return newVirtualTable(e.listStreams, prependTableColumns([]rowColumn[row]{
		stringColumn("name", func(r row) string { return r.item.Name }),
		uint64Column("next_offset", func(r row) uint64 { return r.item.GetNextGap().From }),
		nullableColumn(uint64Column("gap_end", func(r row) uint64 { return r.item.GetNextGap().To }), func(r row) bool { return r.item.GetNextGap().To != stream.Unbounded }),
		uint64Column("first_offset", func(r row) uint64 { return r.item.GetFirstOffset() }),
		uint64Column("end_offset", func(r row) uint64 { return r.item.Closed.GetEnd() }),
		stringArrayColumn("gaps", func(r row) []string { return formatRanges(r.item.ListGaps()) }),
		stringArrayColumn("partial_batches", func(r row) []string { return formatRanges(r.item.PartialBatches) }),
		uint64Column("skipped_to", func(r row) uint64 { return r.item.SkippedTo }),
		nullableColumn(uint64Column("lag", func(r row) uint64 { return r.item.GetLag() }), hasSourceEnd),
		uint32Column("shard", func(r row) int { return r.item.GetOpenSegment().Shard }),
		uint32Column("target_shard", func(r row) int { return r.item.TargetShard }),
		stringColumn("pause_reason", func(r row) string { return stream.DescribePause(r.item.Pause, r.table) }),
		stringArrayColumn("doubled_ranges", func(r row) []string { return formatRanges(r.item.Doubled) }),
	})...)
}
