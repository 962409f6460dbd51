package plan

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// replacement describes the steps that keep one row of each key of a ReplacingMergeTree. That is the greatest tuple of the version,
// the is_deleted flag and the other columns, so equal versions have one winner on every replica. Columns of a fixed size come first,
// because a query reads each element before the last one that it uses.
type replacement struct {
	row       *sql.Function // The tuple.
	rowName   string
	winner    *AggregateCall
	names     []string // The column that each element of the winning tuple becomes.
	stepCount int
}

// addReplacement is addCollapse for a ReplacingMergeTree, after its keys.
func (a *analyzer) addReplacement(pipeline *Pipeline, table *schema.Table, columns []scopeColumn, keys []string, isFinal bool) error {
	sources := pipeline.Source.Columns
	findIndex := func(id schema.ColumnID) int {
		return slices.IndexFunc(sources, func(source SourceColumn) bool { return source.ID == id })
	}
	rankedIDs := slices.DeleteFunc([]schema.ColumnID{table.Replacing.VersionID, table.Replacing.IsDeletedID}, func(id schema.ColumnID) bool { return id == 0 })
	indexes := column.MapSlice(rankedIDs, findIndex)
	for index, source := range sources {
		if !slices.Contains(keys, source.Name) && !slices.Contains(rankedIDs, source.ID) {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes[len(rankedIDs):], func(i, j int) int {
		_, isFirstFixed := column.MeasureDefault(sources[i].Type)
		_, isSecondFixed := column.MeasureDefault(sources[j].Type)
		return cmp.Or(cmp.Compare(column.ToByte(isSecondFixed), column.ToByte(isFirstFixed)), cmp.Compare(sources[i].ID, sources[j].ID))
	})
	row := sql.NewCall("tuple", column.MapSlice(indexes, func(index int) sql.Expression { return sql.NewIdentifier(sources[index].Name) })...)
	rowNames, err := a.addColumns(pipeline, row)
	if err != nil {
		return err
	}
	step := &Aggregate{Keys: keys, Calls: []AggregateCall{{Function: "max", Arguments: rowNames}}}
	function, err := a.resolveAggregate(step.Calls[0])
	if err != nil {
		return err
	}
	step.Calls[0].Name = a.newName("latest", function.ResultType)
	pipeline.addStep(Step{Aggregate: step})
	var values []sql.Expression
	for position, index := range indexes {
		element := sql.NewCall("tupleElement", sql.NewIdentifier(step.Calls[0].Name), &sql.Literal{Value: uint64(position + 1)})
		values = append(values, newCast(element, sources[index].Type))
	}
	names, err := a.addColumns(pipeline, values...)
	if err != nil {
		return err
	}
	for position, index := range indexes {
		if !slices.Contains(keys, sources[index].Name) {
			columns[index].column = names[position]
		}
	}
	pipeline.Source.replacement = &replacement{row: row, rowName: rowNames[0], winner: &step.Calls[0], names: names, stepCount: len(pipeline.Steps)}
	if isFinal && table.Replacing.IsDeletedID != 0 {
		pipeline.addStep(Step{Filter: &Expression{sql.NewCall("not", sql.NewIdentifier(names[1]))}})
	}
	return nil
}

// shortenReplacement removes the elements after the last one that pipeline uses. They decide only among rows that it cannot tell apart.
func (a *analyzer) shortenReplacement(pipeline *Pipeline) {
	r := pipeline.Source.replacement
	if pipeline.Source.replacement = nil; r == nil {
		return
	}
	used := slices.Clone(pipeline.Output)
	for _, step := range pipeline.Steps[r.stepCount:] {
		used = append(used, step.ListUsedNames()...)
	}
	isUsed, count := newNameSet(used), len(r.names)
	for count > 1 && !isUsed[r.names[count-1]] {
		count--
	}
	r.row.Arguments = r.row.Arguments[:count]
	for _, name := range []string{r.rowName, r.winner.Name} {
		a.types[name] = column.TupleOf(a.types[name].Elements[:count]...)
	}
	values := &pipeline.Steps[r.stepCount-1]
	values.Compute = values.Compute[:count]
}
