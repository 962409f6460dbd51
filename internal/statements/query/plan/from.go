package plan

import (
	"cmp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// analyzeSource returns the rows of one table of the FROM clause, and the columns that it makes visible.
func (b *binder) analyzeSource(source *sql.TableSource) (*Pipeline, []scopeColumn, error) {
	if source == nil {
		source = &sql.TableSource{Table: sql.TableName{Database: "system", Name: "one"}}
	}
	source, err := b.resolveSourceAlias(source)
	if err != nil {
		return nil, nil, err
	}
	table, query, scope := &scopeTable{alias: source.Alias, name: source.Table, isFinal: source.IsFinal}, source.Select, b.with
	b.tables = append(b.tables, table)
	if query = cmp.Or(query, findViewArgument(source.Function)); source.Function != nil && query == nil {
		return b.analyzeTableFunction(source.Function, table)
	}
	if query == nil && source.Table.Database == "" {
		query, scope = b.with.findSelect(source.Table.Name)
	}
	if query == nil {
		return b.analyzeTable(table, ThisNode)
	}
	result, err := b.analyzeSubquery(query, scope, source.IsUnionOperand)
	if err != nil {
		return nil, nil, err
	}
	columns := make([]scopeColumn, len(result.names))
	for index, name := range result.names {
		columns[index] = scopeColumn{table: table, name: name, column: result.pipeline.Output[index]}
		// ARRAY JOIN replaces an array under one of its names only.
		needsCopy := b.separatesCopies || b.types[columns[index].column].Elements != nil
		if first := slices.Index(result.pipeline.Output, columns[index].column); result.names[first] != name && needsCopy {
			copies, err := b.addColumns(result.pipeline, sql.NewIdentifier(columns[index].column))
			if err != nil {
				return nil, nil, err
			}
			columns[index].column = copies[0]
		}
	}
	b.markShadowedColumns(result, columns)
	return result.pipeline, columns, nil
}

// findViewArgument returns the query of the table function view(SELECT ...), or nil.
func findViewArgument(call *sql.Function) *sql.Select {
	if call != nil && strings.EqualFold(call.Name, "view") && len(call.Arguments) == 1 {
		if subquery, ok := call.Arguments[0].(*sql.Subquery); ok {
			return subquery.Select
		}
	}
	return nil
}

// markShadowedColumns applies ClickHouse's rule for a name that a subquery gives to different columns, as in SELECT *, 1 AS x:
// it refers to the first, unless that or the later one is a constant.
func (b *binder) markShadowedColumns(subquery relation, columns []scopeColumn) {
	visibleIndexes, isSeen, outputs := map[string]int{}, map[[2]string]bool{}, subquery.pipeline.Output
	for index, name := range subquery.names {
		earlier, hasEarlier := visibleIndexes[name]
		switch key := [2]string{name, outputs[index]}; {
		case !hasEarlier:
			visibleIndexes[name], isSeen[key] = index, true
		case !isSeen[key] && (b.constantColumns[outputs[earlier]] || b.constantColumns[outputs[index]]):
			columns[earlier].isShadowed, visibleIndexes[name], isSeen[key] = true, index, true
		default:
			columns[index].isShadowed = true
		}
	}
}

// findAliasedSource returns the source of the FROM clause, other than source, whose alias is the table name of source, or nil.
func (b *binder) findAliasedSource(source *sql.TableSource) *sql.TableSource {
	if source.Select != nil || source.Function != nil || source.Table.Database != "" {
		return nil
	}
	for _, other := range b.sources {
		if other != nil && other != source && other.Alias == source.Table.Name && other.Table != source.Table {
			return other
		}
	}
	return nil
}

// resolveSourceAlias applies ClickHouse's rule that the alias of one source shadows a table in the others.
func (b *binder) resolveSourceAlias(source *sql.TableSource) (*sql.TableSource, error) {
	other := b.findAliasedSource(source)
	if other == nil {
		return source, nil
	}
	if b.findAliasedSource(other) != nil {
		return nil, errcode.New(errcode.CyclicAliases, "the table names %s and %s are both aliases in FROM; rename an alias, or add the database",
			source.Table, other.Table)
	}
	resolved := *other
	resolved.Alias = cmp.Or(source.Alias, other.Alias)
	return &resolved, nil
}

// analyzeTable reads a stored or a virtual table. A scope other than ThisNode comes from a table function.
func (b *binder) analyzeTable(table *scopeTable, scope Scope) (*Pipeline, []scopeColumn, error) {
	if b.derivation != nil {
		return b.analyzeViewSource(table)
	}
	table.name.Database = cmp.Or(table.name.Database, b.database)
	if table.name.Database == "system" && (table.name.Name == "numbers" || table.name.Name == "numbers_mt") {
		return b.analyzeNumbers(table, &Numbers{Count: unlimitedRows})
	}
	if fields := b.host.FindVirtualFields(table.name); fields != nil {
		var definitions []schema.Column
		for _, field := range fields {
			definitions = append(definitions, schema.Column{Name: field.Name, Type: field.Type})
		}
		return b.newSource(Source{Virtual: &table.name, Scope: scope}, table, definitions)
	}
	stored, err := b.host.ResolveTable(b.ctx, table.name)
	if err != nil {
		return nil, nil, err
	}
	if b.resolvedUUIDs = append(b.resolvedUUIDs, stored.UUID); stored.NamedQuery != nil {
		return b.analyzeNamedQuery(table, stored, scope)
	}
	if check := b.options.CheckUnscopedRead; check != nil && scope == ThisNode && b.with.settings.ReadScope == settings.ReadScopeAuto {
		if err := check(table.name); err != nil {
			return nil, nil, err
		}
	}
	if scope == ThisNode && b.with.settings.ReadScope != settings.ReadScopeReplica {
		scope = OneReplicaPerShard
	}
	if !b.options.ReadsInsertedRows {
		table.stored = stored
	}
	table.aliases, table.refusesAliases = stored.Aliases, b.options.ReadsInsertedRows
	planned := newTable(table.name, stored)
	return b.newSource(Source{Table: planned, Scope: scope}, table, stored.Columns)
}

func (b *binder) newSource(source Source, table *scopeTable, definitions []schema.Column) (*Pipeline, []scopeColumn, error) {
	if err := b.reserveBytes(2 * nodeBytes * len(definitions)); err != nil {
		return nil, nil, err
	}
	source.OmitsRejectedInserts = b.options.Settings.ReadRejectedInserts && !b.with.settings.ReadRejectedInserts
	var columns []scopeColumn
	for _, definition := range definitions {
		if definition.Hidden {
			continue
		}
		field := column.Field{Name: b.newName(definition.Name, definition.Type), Type: definition.Type}
		source.Columns = append(source.Columns, SourceColumn{Field: field, TableName: definition.Name, ID: definition.ID})
		columns = append(columns, scopeColumn{
			table: table, name: definition.Name, column: field.Name,
			notInAsterisk: definition.DefaultKind == schema.Materialized && !b.with.settings.AsteriskHasMaterialized,
		})
	}
	pipeline := &Pipeline{Source: source}
	if table.stored != nil {
		resumeTimeZone := b.suspendTimeZone()
		err := b.addRollups(pipeline, table.stored)
		if err == nil && b.options.Archive == nil {
			err = b.addCollapse(pipeline, table.stored, columns, table.isFinal)
		}
		if resumeTimeZone(); err != nil {
			return nil, nil, err
		}
		table.isFinal = false
	}
	columns, err := b.addAliasColumns(pipeline, table, columns)
	if err != nil {
		return nil, nil, err
	}
	return pipeline, columns, b.addTableFilter(pipeline, table, columns)
}

func (b *binder) analyzeNumbers(table *scopeTable, numbers *Numbers) (*Pipeline, []scopeColumn, error) {
	return b.newSource(Source{Numbers: numbers}, table, []schema.Column{{Name: "number", Type: column.UInt64}})
}

func (b *binder) analyzeTableFunction(call *sql.Function, table *scopeTable) (*Pipeline, []scopeColumn, error) {
	switch name := strings.ToLower(call.Name); name {
	case "numbers", "numbers_mt":
		numbers, err := b.evaluateNumbersArguments(call)
		if err != nil {
			return nil, nil, err
		}
		numbers.IsParallel = name == "numbers_mt"
		return b.analyzeNumbers(table, numbers)
	case "cluster", "clusterallreplicas":
		var err error
		if table.name, err = b.parseClusterArguments(call); err != nil {
			return nil, nil, err
		}
		if name == "cluster" {
			return b.analyzeTable(table, OneReplicaPerShard)
		}
		return b.analyzeTable(table, AllReplicas)
	}
	return nil, nil, errcode.New(errcode.UnknownFunction, "table function %.100s is not supported", call.Name)
}

func (b *binder) evaluateNumbersArguments(call *sql.Function) (*Numbers, error) {
	numbers := &Numbers{Count: unlimitedRows}
	targets := []*uint64{&numbers.Start, &numbers.Count}
	if len(call.Arguments) > len(targets) {
		return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "table function %s accepts at most 2 arguments", call.Name)
	}
	for index, target := range targets[len(targets)-len(call.Arguments):] {
		var err error
		if *target, err = b.evaluateCount(call.Arguments[index], "the argument of "+call.Name, 0); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

func (b *binder) parseClusterArguments(call *sql.Function) (sql.TableName, error) {
	clusterName, name, err := sql.ParseClusterArguments(call)
	if err != nil {
		return name, err
	}
	return name, topology.CheckClusterName(clusterName, b.options.ClusterName)
}
