package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// materializeIndexes waits until every replica has rewritten the parts that lack a bloom filter, for each MATERIALIZE INDEX of alter.
func (x *execution) materializeIndexes(ctx context.Context, alter *sql.AlterTable) error {
	ctx, cancel := x.limitWait(ctx)
	defer cancel()
	for _, command := range alter.Commands {
		if command.Kind != sql.MaterializeIndex {
			continue
		}
		table, partitionID, err := x.resolvePartition(ctx, alter.Table, command.Partition)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.Name == command.Index.Name && index.BitsPerValue > 0 }) {
			continue
		}
		request := maintenanceRequest{Action: string(command.Kind), TableVersion: table.Version, PartitionID: partitionID}
		if err := x.maintain(ctx, table, true, request); err != nil {
			return fmt.Errorf("some parts lack the index %s; repeat MATERIALIZE INDEX to continue: %w", sql.QuoteName(command.Index.Name), err)
		}
	}
	return nil
}

func (e *Engine) defineIndexes() *query.VirtualTable {
	type row = *tableItem[schema.Index]
	listIndexes := func(ctx context.Context, request query.VirtualRead) (rows []row, err error) {
		tables, err := e.listDefinitions(ctx, request)
		for _, table := range tables {
			for _, index := range table.Indexes {
				rows = append(rows, &tableItem[schema.Index]{table, index})
			}
		}
		return rows, err
	}
	return newVirtualTable(listIndexes, prependTableColumns([]rowColumn[row]{
		stringColumn("name", func(r row) string { return r.item.Name }),
		stringColumn("type", func(r row) string { name, _, _ := strings.Cut(r.item.Type, "("); return name }),
		stringColumn("type_full", func(r row) string { return r.item.Type }),
		stringColumn("expr", func(r row) string { return ddl.FormatIndexElements(r.item) }),
		uint64Column("granularity", func(r row) uint64 { return r.item.Granularity }),
		flagColumn("has_filter", func(r row) bool { return r.item.BitsPerValue > 0 }),
	})...)
}
