package engine

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/sql/window"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// databaseEngine is the engine that ClickHouse's clients expect of an ordinary database.
const databaseEngine = "Atomic"

func (e *Engine) defineSystemTables() map[string]*query.VirtualTable {
	return map[string]*query.VirtualTable{
		"backups":               e.defineBackups(),
		"clusters":              e.defineClusters(),
		"columns":               e.defineColumns(),
		"data_skipping_indices": e.defineIndexes(),
		"databases":             e.defineDatabases(),
		"detached_parts":        e.defineDetachedParts(),
		"dictionaries":          e.defineDictionaries(),
		"disks":                 e.defineDisks(),
		"functions":             defineFunctions(),
		"kafka_consumers":       e.defineKafkaConsumers(),
		"merges":                e.defineMerges(),
		"mutations":             e.defineMutations(),
		"parts":                 e.defineParts(),
		"insert_queue":          e.defineInsertQueue(),
		"processes":             e.defineProcesses(),
		"projections":           e.defineProjections(),
		"query_log":             e.defineQueryLog(),
		"replicas":              e.defineReplicas(),
		"replicated_fetches":    e.defineFetches(),
		"replication_queue":     e.defineQueue(),
		"restores":              e.defineRestores(),
		"settings":              defineSettings(),
		"streams":               e.defineStreams(),
		"tables":                e.defineTables(),
	}
}

func (e *Engine) defineDatabases() *query.VirtualTable {
	listDatabases := func(ctx context.Context, _ query.VirtualRead) ([]*ddl.Database, error) {
		state, err := e.config.Catalog.GetListableState(ctx)
		return state.ListDatabases(), err
	}
	return newVirtualTable(listDatabases,
		stringColumn("name", func(d *ddl.Database) string { return d.Name }),
		stringColumn("database", func(d *ddl.Database) string { return d.Name }),
		stringColumn("engine", constant[*ddl.Database](databaseEngine)),
		stringColumn("engine_full", constant[*ddl.Database](databaseEngine)),
		stringColumn("comment", func(d *ddl.Database) string { return d.Comment }),
	)
}

// matchesTable reports whether the conditions of request on the columns database and table admit table.
func matchesTable(request query.VirtualRead, table *schema.Table) bool {
	database, hasDatabase := request.Equalities["database"]
	name, hasName := request.Equalities["table"]
	return (!hasDatabase || database == table.Database) && (!hasName || name == table.Name)
}

// listDefinitions returns the stored, Distributed and system tables as users see them.
func (e *Engine) listDefinitions(ctx context.Context, request query.VirtualRead) ([]*schema.Table, error) {
	state, err := e.config.Catalog.GetListableState(ctx)
	var tables []*schema.Table
	for _, table := range state.ListTables() {
		tables = append(tables, state.Describe(table))
	}
	for _, name := range slices.Sorted(maps.Keys(e.systemTables)) {
		tables = append(tables, e.describeSystemTable(name))
	}
	return slices.DeleteFunc(tables, func(table *schema.Table) bool { return !matchesTable(request, table) }), err
}

func (e *Engine) defineTables() *query.VirtualTable {
	type row = *schema.Table
	return newVirtualTable(e.listDefinitions,
		stringColumn("database", func(t row) string { return t.Database }),
		stringColumn("name", func(t row) string { return t.Name }),
		stringColumn("table", func(t row) string { return t.Name }),
		stringColumn("uuid", func(t row) string { return t.UUID }),
		stringColumn("engine", ddl.GetEngineName),
		flagColumn("is_temporary", constant[row](false)),
		uint64Column("metadata_version", func(t row) uint64 { return t.Version }),
		uint32Column("shard_count", func(t row) int { return t.ShardCount }),
		stringColumn("create_table_query", func(t row) string { return ddl.FormatCreateTable(t, true) }),
		stringColumn("engine_full", func(t row) string { return ddl.FormatEngine(t, " ") }),
		stringColumn("as_select", getViewQuery),
		stringColumn("partition_key", func(t row) string { return ddl.FormatKey(t.PartitionBy) }),
		stringColumn("sorting_key", func(t row) string { return strings.Join(ddl.ListSortKey(t), ", ") }),
		stringColumn("primary_key", ddl.FormatPrimaryKey),
		stringColumn("sampling_key", func(t row) string { return t.SampleBy }),
		e.newPartTotalColumn("total_rows", replica.PartInfo.CountStoredRows),
		e.newPartTotalColumn("total_bytes", func(p replica.PartInfo) uint64 { return p.File.GetSize() }),
		e.newPartTotalColumn("active_parts", constant[replica.PartInfo, uint64](1)),
		stringColumn("comment", func(t row) string { return t.Comment }),
	)
}

// hasGroup reports whether table stores rows on this node.
func (e *Engine) hasGroup(table *schema.Table) bool { return e.node.Shard <= table.ShardCount }

type columnRow struct {
	schema.Column
	table    *schema.Table
	position int // From 1.
}

func (e *Engine) defineColumns() *query.VirtualTable {
	listColumns := func(ctx context.Context, request query.VirtualRead) ([]*columnRow, error) {
		tables, err := e.listDefinitions(ctx, request)
		var rows []*columnRow
		for _, table := range tables {
			for index, c := range ddl.ListDeclaredColumns(table) {
				rows = append(rows, &columnRow{c, table, index + 1})
			}
		}
		return rows, err
	}
	type row = *columnRow
	hasKind := func(kind column.Kind) func(row) bool { return func(c row) bool { return c.Type.Kind == kind } }
	hasPrecision := func(c row) bool { return c.Type.Kind.IsInteger() || c.Type.Kind == column.KindDecimal }
	return newVirtualTable(listColumns,
		stringColumn("database", func(c row) string { return c.table.Database }),
		stringColumn("table", func(c row) string { return c.table.Name }),
		stringColumn("name", func(c row) string { return c.Name }),
		stringColumn("type", func(c row) string { return c.FormatType() }),
		uint64Column("position", func(c row) int { return c.position }),
		stringColumn("default_kind", func(c row) string { return string(c.DefaultKind) }),
		stringColumn("default_expression", func(c row) string { return c.Expression }),
		stringColumn("comment", func(c row) string { return c.Comment }),
		flagColumn("is_in_partition_key", func(c row) bool { return ddl.MentionsColumn(c.Name, c.table.PartitionBy...) }),
		flagColumn("is_in_sorting_key", func(c row) bool { return ddl.IsInSortKey(c.table, c.Column) }),
		flagColumn("is_in_primary_key", func(c row) bool { return ddl.MentionsColumn(c.Name, "("+ddl.FormatPrimaryKey(c.table)+")") }),
		flagColumn("is_in_sampling_key", func(c row) bool { return ddl.MentionsColumn(c.Name, c.table.SampleBy) }),
		stringColumn("compression_codec", func(c row) string { return ddl.FormatCodec(c.Column) }),
		nullableColumn(uint64Column("character_octet_length", func(c row) int { return c.Type.Length }), hasKind(column.KindFixedString)),
		nullableColumn(uint64Column("numeric_precision", func(c row) int { precision, _ := getPrecision(c.Type); return precision }), hasPrecision),
		nullableColumn(uint64Column("numeric_precision_radix", func(c row) int { _, radix := getPrecision(c.Type); return radix }), hasPrecision),
		nullableColumn(uint64Column("numeric_scale", func(c row) int { return c.Type.Scale }), hasPrecision),
		nullableColumn(uint64Column("datetime_precision", func(c row) int { return c.Type.Scale }), func(c row) bool { return c.Type.Kind.IsTemporal() }),
	)
}

// getPrecision returns the digit count of an integer or a decimal type, and the base of those digits.
func getPrecision(t *column.Type) (digitCount, radix int) {
	if t.Kind == column.KindDecimal {
		return t.Precision, 10
	}
	sizeBytes, _ := column.MeasureDefault(t.Base())
	return 8 * sizeBytes, 2
}

func defineSettings() *query.VirtualTable {
	type row = settings.Description
	return newVirtualTable(func(_ context.Context, request query.VirtualRead) ([]row, error) { return request.Settings.List(), nil },
		stringColumn("name", func(s row) string { return s.Name }),
		stringColumn("value", func(s row) string { return s.Value }),
		flagColumn("changed", func(s row) bool { return s.Value != s.Default }),
		stringColumn("description", func(s row) string { return s.Text }),
		flagColumn("readonly", constant[row](false)),
		stringColumn("type", func(s row) string { return s.Type }),
		stringColumn("default", func(s row) string { return s.Default }),
	)
}

type functionRow struct {
	expr.FunctionInfo
	isAggregate bool
}

func defineFunctions() *query.VirtualTable {
	listFunctions := func(context.Context, query.VirtualRead) ([]functionRow, error) {
		var rows []functionRow
		for _, function := range expr.ListFunctions() {
			rows = append(rows, functionRow{FunctionInfo: function})
		}
		for _, name := range slices.Concat(aggregate.ListNames(), window.ListNames()) {
			rows = append(rows, functionRow{FunctionInfo: expr.FunctionInfo{Name: name}, isAggregate: true})
		}
		return rows, nil
	}
	return newVirtualTable(listFunctions,
		stringColumn("name", func(f functionRow) string { return f.Name }),
		flagColumn("is_aggregate", func(f functionRow) bool { return f.isAggregate }),
		flagColumn("case_insensitive", func(f functionRow) bool { return f.CaseInsensitive }),
		stringColumn("alias_to", func(f functionRow) string { return f.AliasOf }),
		stringColumn("origin", constant[functionRow]("System")),
		stringColumn("description", constant[functionRow]("")),
		stringColumn("categories", constant[functionRow]("")),
	)
}

func (e *Engine) defineClusters() *query.VirtualTable {
	type row = topology.Node
	// splitAddress returns the parts of the address at which ClickHouse's native clients reach n.
	splitAddress := func(n row) (string, uint16) {
		host, portText, _ := net.SplitHostPort(cmp.Or(n.NativeAddress, n.HTTPAddress)) // The configuration validated it.
		port, _ := strconv.ParseUint(portText, 10, 16)
		return host, uint16(port)
	}
	getHost := func(n row) string { host, _ := splitAddress(n); return host }
	return newVirtualTable(func(context.Context, query.VirtualRead) ([]row, error) {
		return e.config.Topology.ListNodes(), nil
	},
		stringColumn("cluster", constant[row](e.config.Topology.ClusterName)),
		uint32Column("shard_num", func(n row) int { return n.Shard }),
		uint32Column("shard_weight", constant[row](1)),
		flagColumn("internal_replication", constant[row](true)),
		uint32Column("replica_num", func(n row) int { return n.Replica + 1 }),
		stringColumn("replica_name", func(n row) string { return n.Name }),
		stringColumn("host_name", getHost),
		stringColumn("host_address", getHost),
		fixedColumn("port", column.UInt16, func(n row) uint16 { _, port := splitAddress(n); return port }),
		stringColumn("http_address", func(n row) string { return n.HTTPAddress }),
		flagColumn("is_local", func(n row) bool { return n.Name == e.config.NodeName }),
	)
}

func (e *Engine) defineDisks() *query.VirtualTable {
	type row = vfs.DiskUsage
	listDisks := func(context.Context, query.VirtualRead) ([]row, error) {
		usage, err := e.config.Host.GetDiskUsage()
		return []row{usage}, err
	}
	return newVirtualTable(listDisks,
		stringColumn("name", constant[row](diskName)),
		stringColumn("path", constant[row](e.config.DataDirectory)),
		uint64Column("free_space", func(d row) uint64 { return d.AvailBytes }),
		uint64Column("total_space", func(d row) uint64 { return d.TotalBytes }),
		stringColumn("type", constant[row]("Local")),
	)
}

// diskName is ClickHouse's name for the only disk of a node.
const diskName = "default"
