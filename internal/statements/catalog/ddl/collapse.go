package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// This file has the rules of SummingMergeTree, AggregatingMergeTree and the columns that hold aggregate states.

// isStoredEngine reports whether name is an engine of stored tables.
func isStoredEngine(name string) bool {
	return slices.Contains([]string{schema.MergeTree, schema.SummingMergeTree, schema.AggregatingMergeTree, schema.ReplacingMergeTree}, strings.TrimPrefix(name, schema.ReplicatedPrefix))
}

// splitEngineArguments separates the columns that end the arguments of SummingMergeTree or ReplacingMergeTree.
func splitEngineArguments(engine *sql.Function) (others []sql.Expression, columnNames []string) {
	isName := func(argument sql.Expression) bool { _, ok := argument.(*sql.Identifier); return ok }
	if first := slices.IndexFunc(engine.Arguments, isName); first >= 0 && strings.HasSuffix(engine.Name, schema.ReplacingMergeTree) {
		return engine.Arguments[:first], column.MapSlice(engine.Arguments[first:], sql.ColumnName)
	}
	last := len(engine.Arguments) - 1
	if last < 0 || !strings.HasSuffix(engine.Name, schema.SummingMergeTree) {
		return engine.Arguments, nil
	}
	if _, isLiteral := engine.Arguments[last].(*sql.Literal); isLiteral {
		return engine.Arguments, nil
	}
	return engine.Arguments[:last], column.MapSlice(sql.GetTupleElements(engine.Arguments[last]), sql.ColumnName)
}

// markSummedColumns sets IsSummed for each column of table that previous, which is empty for a new table, lacks.
func markSummedColumns(table, previous *schema.Table) error {
	if table.GetEngineFamily() != schema.SummingMergeTree {
		return nil
	}
	var names []string
	if engine, _ := sql.ParseExpression(table.Engine); strings.Contains(table.Engine, "(") {
		_, names = splitEngineArguments(engine.(*sql.Function))
	}
	for _, name := range names {
		if target := table.FindColumn(name); target == nil || !isSummable(table, *target) {
			return errcode.New(errcode.BadArguments, "SummingMergeTree cannot sum %.255q: it must be a numeric column outside ORDER BY and PARTITION BY", name)
		}
	}
	for index, added := range table.Columns {
		if previous.FindColumnByID(added.ID) != nil {
			continue
		}
		if prefix, _, isNested := strings.Cut(added.Name, "."); isNested && strings.HasSuffix(prefix, "Map") {
			return errcode.New(errcode.NotImplemented, "column %q: summing a nested map is not supported; use SimpleAggregateFunction(sumMap, ...)", added.Name)
		}
		isSummed := isSummable(table, added) && (len(names) == 0 || slices.Contains(names, added.Name))
		if sizeBytes, _ := column.MeasureDefault(added.Type.Base()); isSummed && sizeBytes < 4 {
			return errcode.New(errcode.BadArguments, "SummingMergeTree would sum column %q, which overflows its type %s; "+
				"widen the type, add the column to ORDER BY, or list the columns to sum", added.Name, added.Type)
		}
		table.Columns[index].IsSummed = isSummed
	}
	return nil
}

func isSummable(table *schema.Table, c schema.Column) bool {
	kind := c.Type.Kind
	return (kind.IsInteger() || kind.IsFloat() || kind == column.KindDecimal) && !c.Type.LowCardinality && !c.Hidden && c.SimpleFunction == "" &&
		!IsInSortKey(table, c) && !MentionsColumn(c.Name, table.PartitionBy...)
}

// checkCollapsing completes and checks the columns of table, which the caller owns. previous is empty for a new table.
func (p *planner) checkCollapsing(table, previous *schema.Table) error {
	if table.IsCollapsing() {
		if err := p.FormatVersion.Get().Require(clusterformat.Version4, table.GetEngineFamily()); err != nil {
			return err
		}
		if table.Projections != nil {
			return errcode.New(errcode.NotImplemented, "a projection is not supported for %s, because it would not see the combined rows", table.GetEngineFamily())
		}
	}
	for _, c := range table.Columns {
		if err := p.checkStateColumn(table, c); err != nil {
			return fmt.Errorf("column %q: %w", c.Name, err)
		}
	}
	if err := cmp.Or(checkReplacing(table), checkCombinedOrder(table, previous), checkCollapsingTTL(table, previous), markSummedColumns(table, previous)); err != nil || !table.IsCollapsing() || previous.Columns == nil {
		return err
	}
	for _, c := range table.Columns {
		countsRepeats := c.IsSummed || slices.Contains([]string{"sum", "sumWithOverflow", "sumMap", "groupBitXor", "groupArrayArray"}, c.SimpleFunction)
		if countsRepeats && c.Expression != "" && c.Expression != "0" && previous.FindColumnByID(c.ID) == nil {
			return errcode.New(errcode.NotImplemented, "cannot add column %q with the default %.255s, which %s would count once for each "+
				"inserted row of a key; add it without a default", c.Name, c.Expression, table.GetEngineFamily())
		}
	}
	return nil
}

// checkCombinedOrder refuses a column that previous lacks, and whose combined value needs the order of the inserts.
func checkCombinedOrder(table, previous *schema.Table) error {
	for _, c := range table.Columns {
		function := strings.ToLower(c.SimpleFunction)
		if c.Type.State != nil {
			function = strings.ToLower(c.Type.State.Function)
		}
		needsOrder := strings.HasPrefix(function, "anylast") || strings.HasPrefix(function, "last_value")
		if needsOrder && table.IsCollapsing() && table.Replacing == nil && previous.FindColumnByID(c.ID) == nil {
			return errcode.New(errcode.NotImplemented, "column %q: %s cannot keep the last value in %s, because inserts into different shards have no order; "+
				"use AggregateFunction(argMax, T, DateTime64(9)), or ReplacingMergeTree(version)", c.Name, table.GetEngineFamily(), c.FormatType())
		}
	}
	return nil
}

// showsSameRows reports whether the stored rows of source, which has the columns and keys of target, give a query of target those of source.
func showsSameRows(source, target *schema.Table) bool {
	describe := func(table *schema.Table, name string) string {
		c, replacing := table.FindColumn(name), cmp.Or(table.Replacing, &schema.Replacing{})
		return fmt.Sprint(c.IsSummed, c.SimpleFunction, c.ID == replacing.VersionID, c.ID == replacing.IsDeletedID)
	}
	return !source.IsCollapsing() || target.IsCollapsing() &&
		!slices.ContainsFunc(ListVisibleColumns(source), func(c schema.Column) bool { return describe(source, c.Name) != describe(target, c.Name) })
}

// checkCollapsingTTL refuses a new TTL that could expire only some of the stored rows which a query combines.
func checkCollapsingTTL(table, previous *schema.Table) error {
	if !table.IsCollapsing() || table.TTL == previous.TTL {
		return nil
	}
	for _, c := range table.Columns {
		if MentionsColumn(c.Name, table.TTL) && !slices.Contains(table.SortKey, c.ID) && !slices.Contains(table.PartitionBy, sql.QuoteName(c.Name)) {
			return errcode.New(errcode.NotImplemented, "the TTL of a %s can read only columns that are elements of ORDER BY or PARTITION BY, and not %q, "+
				"because rows are combined when they are read", table.GetEngineFamily(), c.Name)
		}
	}
	return nil
}

func (p *planner) checkStateColumn(table *schema.Table, c schema.Column) error {
	if c.SimpleFunction == "" && !c.Type.HasState() {
		return nil
	}
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, "the type "+c.FormatType()); err != nil {
		return err
	}
	switch {
	case IsInSortKey(table, c) || MentionsColumn(c.Name, table.PartitionBy...):
		return errcode.New(errcode.IllegalColumn, "the type %s cannot be in ORDER BY or PARTITION BY", c.FormatType())
	case !c.Type.HasState():
		return aggregate.CheckSimpleFunction(c.SimpleFunction, c.Type)
	case c.Type.State == nil || c.Type.Nullable || c.Type.LowCardinality || c.SimpleFunction != "":
		return errcode.New(errcode.NotImplemented, "an AggregateFunction within another type is not supported")
	case c.Expression != "":
		return errcode.New(errcode.NotImplemented, "an AggregateFunction with a default expression is not supported")
	}
	_, err := aggregate.ResolveState(c.Type)
	return err
}
