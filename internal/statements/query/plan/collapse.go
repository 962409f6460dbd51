package plan

import (
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// No merge combines the rows of a table that IsCollapsing, because the identity of a part counts its rows. A query
// sees them as if each partition had been merged completely, or with FINAL all partitions together.

// collapse describes the first steps of a pipeline, which combine the rows with equal keys.
type collapse struct {
	stepCount int
	// names has the name after those steps of each column of the source.
	names []string
	// functions has the aggregate function of each of names that is not a key.
	functions map[string]string
	// sumNames lists the summed columns among names, if those steps omit a row whose sums are all 0.
	sumNames []string
}

// setFunctionVersion makes the analyzer bind calls with version until restore is called.
func (a *analyzer) setFunctionVersion(version int) (restore func()) {
	previous := a.functionVersion
	a.functionVersion = version
	return func() { a.functionVersion = previous }
}

// bindStoredExpression resolves an expression of a table's definition. columns are those of the table.
func (a *analyzer) bindStoredExpression(text string, functionVersion int, columns []scopeColumn) (sql.Expression, error) {
	defer a.setFunctionVersion(functionVersion)()
	e, err := sql.ParseFormattedExpression(text)
	if err != nil {
		return nil, err
	}
	b := &binder{analyzer: a, with: &withScope{}, tables: []*scopeTable{columns[0].table}, columns: columns, aliases: map[string]*alias{}}
	result, err := b.bind(e)
	return result.value, err
}

// addCollapse adds the steps that combine the rows of table to pipeline, which has none, and renames columns to their results.
func (a *analyzer) addCollapse(pipeline *Pipeline, table *schema.Table, columns []scopeColumn, isFinal bool) error {
	if !table.IsCollapsing() {
		if isFinal {
			return errcode.New(errcode.IllegalFinal, "FINAL needs a ReplacingMergeTree, a SummingMergeTree or an AggregatingMergeTree, and %s has the engine %s", table.Name, table.GetEngineFamily())
		}
		return nil
	}
	keys, err := a.addCollapseKeys(pipeline, table, columns, isFinal)
	if err != nil {
		return err
	}
	if table.Replacing != nil {
		return a.addReplacement(pipeline, table, columns, keys, isFinal)
	}
	step, description := &Aggregate{Keys: keys}, &collapse{functions: map[string]string{}}
	var results, sums []sql.Expression
	var functions []string
	var valueIndexes []int
	hasStates := false
	for index, source := range pipeline.Source.Columns {
		if slices.Contains(keys, source.Name) {
			continue
		}
		stored := table.FindColumnByID(source.ID)
		call := AggregateCall{Function: getCollapseFunction(stored), Arguments: []string{source.Name}}
		if stored.Type.State != nil {
			call.Parameters = stored.Type.State.Parameters
		}
		function, err := a.resolveAggregate(call)
		if err != nil {
			return err
		}
		call.Name = a.newName(call.Function+"()", function.ResultType)
		var result sql.Expression = sql.NewIdentifier(call.Name)
		if stored.IsSummed { // A row counts unless each sum is the default of its type.
			sums = append(sums, a.newNonzeroCondition(call.Name))
		}
		if stored.IsSummed && stored.Type.Kind.IsInteger() {
			if result, err = a.checkSumRange(pipeline, step, call, stored); err != nil {
				return err
			}
		}
		if result, err = a.requireCastType(newCast(result, stored.Type), stored.Type); err != nil {
			return err
		}
		step.Calls, results, valueIndexes = append(step.Calls, call), append(results, result), append(valueIndexes, index)
		functions = append(functions, call.Function)
		hasStates = hasStates || stored.Type.State != nil || stored.SimpleFunction != ""
	}
	pipeline.addStep(Step{Aggregate: step})
	if sums != nil && !hasStates {
		pipeline.addStep(Step{Filter: &Expression{sql.NewCall("or", append(sums, &sql.Literal{Value: false})...)}})
	}
	names, err := a.addColumns(pipeline, results...)
	for position, name := range names {
		columns[valueIndexes[position]].column, description.functions[name] = name, functions[position]
		if !hasStates && table.FindColumnByID(pipeline.Source.Columns[valueIndexes[position]].ID).IsSummed {
			description.sumNames = append(description.sumNames, name)
		}
	}
	description.stepCount, description.names = len(pipeline.Steps), column.MapSlice(columns, func(c scopeColumn) string { return c.column })
	if !isFinal || sums == nil { // FINAL must also omit the rows whose sums are all 0.
		pipeline.Source.collapse = description
	}
	return err
}

// checkSumRange returns the result of call, a sum of the integers of stored, which is an error if it does not fit their type.
// It can add a call to step, whose input is pipeline.
func (a *analyzer) checkSumRange(pipeline *Pipeline, step *Aggregate, call AggregateCall, stored *schema.Column) (sql.Expression, error) {
	total := sql.NewIdentifier(call.Name)
	if !is64BitInteger(stored.Type) {
		return sql.NewCall("accurateCast", total, &sql.Literal{Value: stored.Type.String()}), nil
	}
	// A sum that has wrapped differs from that of floats by about a multiple of 2^64. That costs less than a sum of 128 bits.
	floats, err := a.addColumns(pipeline, sql.NewCall("toFloat64", sql.NewIdentifier(call.Arguments[0])))
	if err != nil {
		return nil, err
	}
	estimate := AggregateCall{Name: a.newName("sum()", a.types[floats[0]]), Function: "sum", Arguments: floats}
	step.Calls = append(step.Calls, estimate)
	hasWrapped := sql.NewCall("greater", sql.NewCall("abs", sql.NewCall("minus", sql.NewIdentifier(estimate.Name), total)), &sql.Literal{Value: float64(1 << 63)})
	message := fmt.Sprintf("a sum of column %s overflows its type %s", sql.QuoteName(stored.Name), stored.Type)
	return sql.NewCall("plus", total, sql.NewCall("throwIf", hasWrapped, &sql.Literal{Value: message})), nil
}

func (a *analyzer) addCollapseKeys(pipeline *Pipeline, table *schema.Table, columns []scopeColumn, isFinal bool) (keys []string, err error) {
	texts := []string{"0"} // With a key, no rows give no group.
	if len(table.SortKey) > 0 {
		texts = column.MapSlice(table.SortKey, func(id schema.ColumnID) string {
			if stored := table.FindColumnByID(id); stored.Hidden {
				return stored.Expression
			}
			return sql.Backquote(table.FindColumnByID(id).Name)
		})
	}
	if !isFinal {
		texts = append(texts, table.PartitionBy...)
	}
	var computed []sql.Expression
	for _, text := range texts {
		// Both keys have the version of the statement that created the table.
		key, err := a.bindStoredExpression(text, table.GetKeyFunctionVersion(), columns)
		if err != nil {
			return nil, err
		}
		if name, isColumn := a.getColumnName(key); !isColumn {
			computed = append(computed, key)
		} else if !slices.Contains(keys, name) {
			keys = append(keys, name)
		}
	}
	names, err := a.addColumns(pipeline, computed...)
	return append(keys, names...), err
}

func getCollapseFunction(stored *schema.Column) string {
	switch {
	case stored.IsSummed:
		return "sum"
	case stored.SimpleFunction != "":
		return stored.SimpleFunction
	case stored.Type.State != nil:
		return stored.Type.State.Function + "MergeState"
	}
	return "any"
}

// omitCollapse removes the steps that combine rows if the next aggregation has the same result without them.
func (a *analyzer) omitCollapse(pipeline *Pipeline) {
	description := pipeline.Source.collapse
	if pipeline.Source.collapse = nil; description == nil || !description.isRepeatedBy(pipeline.Steps[description.stepCount:]) {
		return
	}
	steps := a.omitZeroSums(pipeline, description)
	if steps == nil {
		return
	}
	for index, name := range description.names {
		pipeline.Source.Columns[index].Name = name
	}
	pipeline.Steps = steps
}

// ignoresDuplicates lists aggregate functions whose result does not depend on how often a value occurs.
var ignoresDuplicates = strings.Fields("min max any anylast uniq uniqexact uniqhll12 uniqcombined uniqcombined64 countdistinct groupuniqarray")

// isRepeatedBy reports whether steps select and group by keys only, and aggregate each other column as the collapse does.
func (c *collapse) isRepeatedBy(steps []Step) bool {
	isValue := map[string]bool{}
	for name := range c.functions {
		isValue[name] = true
	}
	usesValue := func(names []string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return isValue[name] })
	}
	for _, step := range steps {
		for _, computed := range step.Compute {
			isValue[computed.Name] = usesValue(listNames(computed.Expression.Expression)) || !isDeterministic(computed.Expression.Expression)
		}
		switch {
		case step.Aggregate != nil:
			return !usesValue(step.Aggregate.Keys) && !slices.ContainsFunc(step.Aggregate.Calls, func(call AggregateCall) bool {
				name, arguments := strings.ToLower(call.Function), call.Arguments
				if inner, hasCondition := strings.CutSuffix(name, "if"); hasCondition && !usesValue(arguments[len(arguments)-1:]) {
					name, arguments = inner, arguments[:len(arguments)-1]
				}
				if !usesValue(arguments) {
					return !slices.Contains(ignoresDuplicates, name)
				}
				function := strings.ToLower(c.functions[arguments[0]])
				isMerge := strings.HasSuffix(function, "mergestate") && strings.HasSuffix(strings.TrimSuffix(name, "state"), "merge")
				return len(arguments) != 1 || name != function && !isMerge
			})
		case step.Compute == nil && (step.Filter == nil && step.Expand == nil || usesValue(step.ListUsedNames())):
			return false
		}
	}
	return false
}
