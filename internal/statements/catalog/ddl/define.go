package ddl

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// Limits on a definition. It has to fit in one registry transaction.
const (
	maximumNameBytes       = 255
	maximumColumnCount     = 1000
	maximumDefinitionBytes = 256 << 10
)

// tableSettings lists the MergeTree settings that are accepted. Only insert_queue and those of deduplication and of the TTL have an effect.
var tableSettings = strings.Fields(`allow_nullable_key enable_mixed_granularity_parts fsync_after_insert fsync_part_directory
	min_compressed_bytes_to_fsync_after_fetch min_compressed_bytes_to_fsync_after_merge min_rows_to_fsync_after_merge index_granularity
	index_granularity_bytes insert_queue max_bytes_to_merge_at_max_space_in_pool max_parts_in_total merge_max_block_size
	merge_with_ttl_timeout min_age_to_force_merge_seconds min_bytes_for_wide_part min_rows_for_wide_part
	non_replicated_deduplication_window old_parts_lifetime parts_to_delay_insert parts_to_throw_insert
	replicated_deduplication_window replicated_deduplication_window_seconds storage_policy ttl_only_drop_parts`)

func validateName(subject, name string) error {
	if len(name) > maximumNameBytes || !utf8.ValidString(name) {
		return errcode.New(errcode.BadArguments, "the %s name %.40q must be UTF-8 of at most %d bytes", subject, name, maximumNameBytes)
	}
	return nil
}

// defineTable returns the definition of a stored table, without its identity. source is the table after AS, or nil.
func defineTable(statement *sql.CreateTable, source *schema.Table) (*schema.Table, error) {
	if source != nil {
		var err error
		if statement, err = inheritDefinition(statement, source); err != nil {
			return nil, err
		}
	}
	engine := cmp.Or(statement.Engine, sql.NewCall(schema.MergeTree))
	if !isStoredEngine(engine.Name) {
		return nil, errcode.New(errcode.NotImplemented,
			"the table engine %.100s is not supported; use MergeTree, ReplacingMergeTree, SummingMergeTree or AggregatingMergeTree, each also as Replicated, or Distributed, Null or Kafka", engine.Name)
	}
	arguments, columnNames := splitEngineArguments(engine)
	if err := checkEngineArguments(engine.Name, arguments); err != nil {
		return nil, err
	}
	table := &schema.Table{NextColumnID: 1, Engine: formatEngine(engine), Comment: statement.Comment}
	for _, definition := range statement.Columns {
		if err := insertColumn(table, len(table.Columns), definition); err != nil {
			return nil, err
		}
	}
	for _, alias := range statement.Aliases {
		if err := insertAlias(table, alias.Position, alias.ColumnDefinition); err != nil {
			return nil, err
		}
	}
	for _, index := range statement.Indexes {
		if _, err := alterIndexes(table, sql.AlterCommand{Kind: sql.AddIndex, Index: index}); err != nil {
			return nil, err
		}
	}
	if err := inferColumnTypes(table); err != nil {
		return nil, err
	}
	if err := defineSortKey(table, statement); err != nil {
		return nil, err
	}
	if err := defineSampleKey(table, statement.SampleBy); err != nil {
		return nil, err
	}
	for _, element := range sql.GetTupleElements(statement.PartitionBy) {
		if err := requireDeterministic(table, element, "PARTITION BY"); err != nil {
			return nil, err
		}
		table.PartitionBy = append(table.PartitionBy, sql.FormatExpression(element))
	}
	if statement.TTL != nil {
		table.TTL = sql.FormatExpression(statement.TTL)
	}
	for _, projection := range statement.Projections {
		if _, err := alterProjections(table, sql.AlterCommand{Kind: sql.AddProjection, Projection: projection}); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(defineSettings(table, statement.TableSettings), defineReplacing(table, columnNames)); err != nil {
		return nil, err
	}
	return table, defineDeduplication(table, statement.Engine != nil)
}

// inheritDefinition completes statement with the columns of source and with the clauses that statement lacks.
// As in ClickHouse, a statement that names an engine inherits only the keys.
func inheritDefinition(statement *sql.CreateTable, source *schema.Table) (*sql.CreateTable, error) {
	parsed, err := sql.Parse(FormatCreateTable(source, true))
	if err != nil {
		return nil, err
	}
	inherited, result := parsed.(*sql.CreateTable), *statement
	result.Columns, result.Projections = inherited.Columns, inherited.Projections
	result.Aliases, result.Indexes = inherited.Aliases, inherited.Indexes
	result.PartitionBy = cmp.Or(result.PartitionBy, inherited.PartitionBy)
	if result.OrderBy == nil && result.PrimaryKey == nil {
		result.OrderBy, result.PrimaryKey = inherited.OrderBy, inherited.PrimaryKey
		result.SampleBy = cmp.Or(result.SampleBy, inherited.SampleBy)
	}
	if result.Engine == nil {
		result.Engine, result.TTL = inherited.Engine, cmp.Or(result.TTL, inherited.TTL)
		result.TableSettings = append(inherited.TableSettings, result.TableSettings...)
	}
	return &result, nil
}

func formatEngine(engine *sql.Function) string {
	if len(engine.Arguments) == 0 {
		return engine.Name
	}
	return sql.FormatExpression(engine)
}

func checkNewColumn(table *schema.Table, definition sql.ColumnDefinition) error {
	if err := validateName("column", definition.Name); err != nil {
		return err
	}
	if err := checkCodec(definition); err != nil {
		return err
	}
	if slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return c.Name == definition.Name }) || table.FindAlias(definition.Name) >= 0 {
		return errcode.New(errcode.DuplicateColumn, "column %q already exists", definition.Name)
	}
	if len(table.Columns)+len(table.Aliases) >= maximumColumnCount {
		return errcode.New(errcode.BadArguments, "a table can have at most %d columns", maximumColumnCount)
	}
	return nil
}

// insertColumn adds a column at index. Its Type stays nil if the definition has none.
func insertColumn(table *schema.Table, index int, definition sql.ColumnDefinition) error {
	if err := checkNewColumn(table, definition); err != nil {
		return err
	}
	added := schema.Column{
		ID: table.NextColumnID, Name: definition.Name, Type: definition.Type, DefaultKind: definition.DefaultKind,
		Comment: definition.Comment, Codec: definition.Codec, SimpleFunction: definition.SimpleFunction,
	}
	if definition.Default != nil {
		added.Expression = sql.FormatExpression(definition.Default)
	}
	table.Columns = slices.Insert(table.Columns, index, added)
	table.NextColumnID++
	return nil
}

// inferColumnTypes gives each column without a type the type of its expression, in the order of declaration.
func inferColumnTypes(table *schema.Table) error {
	for index := range table.Columns {
		target := &table.Columns[index]
		if target.Type != nil {
			continue
		}
		expression, err := sql.ParseExpression(target.Expression)
		if err != nil {
			return err
		}
		program, err := compileOverColumns(table, expression, "column "+sql.QuoteName(target.Name))
		if err != nil {
			return err
		}
		target.Type = program.Type()
	}
	return nil
}

// compileOverColumns compiles expression over the visible columns that have a type. clause names it in errors.
func compileOverColumns(table *schema.Table, expression sql.Expression, clause string) (*expr.Program, error) {
	if err := cmp.Or(layout.CheckTimeZones(table), refuseAliasInputs(table, clause, sql.FormatExpression(expression))); err != nil {
		return nil, err
	}
	var inputs []column.Field
	for _, c := range table.Columns {
		if c.Type != nil && !c.Hidden {
			inputs = append(inputs, column.Field{Name: c.Name, Type: c.Type})
		}
	}
	program, err := expr.Compile(expression, inputs, expr.Options{IsTableExpression: true})
	if err != nil {
		return nil, errcode.New(errcode.Get(err), "%s: %w", clause, err)
	}
	return program, nil
}

func requireDeterministic(table *schema.Table, expression sql.Expression, clause string) error {
	program, err := compileOverColumns(table, expression, clause)
	if err == nil && (!program.IsDeterministic() || callsRevision(expression)) {
		return errcode.New(errcode.BadArguments, "%s: the expression %s is not deterministic", clause, sql.FormatExpression(expression))
	}
	return err
}

// callsRevision reports whether expression calls revision(), which depends on the build. The compiler treats it as
// deterministic, because stored definitions and their block IDs depend on that.
func callsRevision(expression sql.Expression) (found bool) {
	sql.Walk(expression, func(node sql.Expression) bool {
		call, isCall := node.(*sql.Function)
		found = found || isCall && strings.EqualFold(call.Name, "revision")
		return !found
	})
	return found
}

// defineSortKey sets the sort key. An element that is not a column becomes a hidden materialized column.
func defineSortKey(table *schema.Table, statement *sql.CreateTable) error {
	key := cmp.Or(statement.OrderBy, statement.PrimaryKey)
	if key == nil {
		return errcode.New(errcode.BadArguments, "the table needs an ORDER BY clause; ORDER BY tuple() stores rows unsorted")
	}
	elements, primaryElements := sql.GetTupleElements(key), sql.GetTupleElements(statement.PrimaryKey)
	if len(primaryElements) > len(elements) || !slices.EqualFunc(primaryElements, elements[:len(primaryElements)],
		func(a, b sql.Expression) bool { return sql.FormatExpression(a) == sql.FormatExpression(b) }) {
		return errcode.New(errcode.BadArguments, "PRIMARY KEY %s must be a prefix of ORDER BY", sql.FormatExpression(statement.PrimaryKey))
	}
	if statement.PrimaryKey != nil {
		table.PrimaryKey = sql.FormatExpression(statement.PrimaryKey)
	}
	for _, element := range elements {
		if err := requireDeterministic(table, element, "ORDER BY"); err != nil {
			return err
		}
		id, err := defineKeyColumn(table, element)
		if err != nil {
			return err
		}
		if !slices.Contains(table.SortKey, id) {
			table.SortKey = append(table.SortKey, id)
		}
	}
	return inferColumnTypes(table)
}

func defineKeyColumn(table *schema.Table, element sql.Expression) (schema.ColumnID, error) {
	text := sql.FormatExpression(element)
	if _, ok := element.(*sql.Identifier); ok {
		if existing := table.FindColumn(sql.ColumnName(element)); existing != nil {
			return existing.ID, nil
		}
	}
	for _, existing := range table.Columns {
		if existing.Name == text && !existing.Hidden {
			return 0, errcode.New(errcode.DuplicateColumn, "ORDER BY %s: a column has the text of this expression as its name", text)
		} else if existing.Name == text {
			return existing.ID, nil
		}
	}
	id := table.NextColumnID
	table.NextColumnID++
	table.Columns = append(table.Columns, schema.Column{ID: id, Name: text, DefaultKind: schema.Materialized, Expression: text, Hidden: true})
	return id, nil
}

func defineSettings(table *schema.Table, assignments []sql.Setting) error {
	for _, setting := range assignments {
		switch {
		case slices.Contains(tableSettings, setting.Name):
			if table.Settings == nil {
				table.Settings = map[string]string{}
			}
			table.Settings[setting.Name] = setting.Value
		case !settings.IsKnown(setting.Name): // The clause can also hold settings of the statement.
			return newUnknownSettingError(setting.Name)
		}
	}
	return checkTableSettings(table.Settings)
}

func newUnknownSettingError(name string) error {
	return errcode.New(errcode.UnknownSetting, "the table setting %.100q is unknown or not supported", name)
}

// validateTable checks that every node can decode and compile table. previous is empty for a new table.
func validateTable(table, previous *schema.Table) error {
	if !slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return c.DefaultKind != schema.Materialized }) {
		return errcode.New(errcode.BadArguments, "a table needs at least one column that is not MATERIALIZED")
	}
	if err := validateAliases(table); err != nil {
		return err
	}
	if err := cmp.Or(validateIndexes(table), validateEncoding(table)); err != nil {
		return err
	}
	if _, err := layout.Compile(table); err != nil {
		return err
	}
	return requireEmbeddedZones(table, previous)
}

// validateEncoding checks that the stored form of table can be decoded.
func validateEncoding(table *schema.Table) error {
	for _, c := range slices.Concat(table.Columns, column.MapSlice(table.Aliases, func(alias schema.Alias) schema.Column { return alias.Column })) {
		if _, err := column.ParseType(c.Type.String()); err != nil || containsNothing(c.Type) && table.NamedQuery == nil {
			return errcode.New(errcode.IllegalColumn, "column %q: the type %s cannot be stored", c.Name, c.Type)
		}
	}
	if text := FormatCreateTable(table, true); !utf8.ValidString(text) || len(text) > maximumDefinitionBytes {
		return errcode.New(errcode.BadArguments, "the definition of a table must be UTF-8 of at most %d bytes", maximumDefinitionBytes)
	}
	return nil
}

func containsNothing(t *column.Type) bool {
	return t.Kind == column.KindNothing || slices.ContainsFunc(t.Elements, containsNothing)
}
