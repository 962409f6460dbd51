package plan

import (
	"cmp"
	"fmt"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
)

// Explain returns one line for each source and step, in the order in which rows pass through them.
func (s *Statement) Explain() []string {
	var e explainer
	e.addPipeline(s.Pipeline, 0)
	columns := make([]string, len(s.Fields))
	for index, field := range s.Fields {
		columns[index] = sql.QuoteName(field.Name) + " " + field.Type.String()
		if name := s.Pipeline.Output[index]; name != field.Name {
			columns[index] = sql.QuoteName(name) + " AS " + columns[index]
		}
	}
	e.addLine(0, "Output: "+strings.Join(columns, ", "))
	return e.lines
}

type explainer struct {
	lines []string
}

func (e *explainer) addLine(depth int, text string) {
	e.lines = append(e.lines, strings.Repeat("  ", depth)+text)
}

var scopeTitles = map[Scope]string{
	ThisNode: "On this replica:", OneReplicaPerShard: "On one replica of each shard:", AllReplicas: "On every replica:",
}

func (e *explainer) addPipeline(pipeline *Pipeline, depth int) {
	source, steps := pipeline.Source, pipeline.Steps
	if source.Table == nil && source.Scope == ThisNode {
		e.addSource(source, depth)
		e.addSteps(steps, depth)
		return
	}
	shardSteps, coordinatorSteps := Split(steps)
	e.addLine(depth, scopeTitles[source.Scope])
	e.addSource(source, depth+1)
	e.addSteps(shardSteps, depth+1)
	if last := len(shardSteps) - 1; last >= 0 && shardSteps[last].Aggregate != nil {
		e.addLine(depth, "Merge aggregate states")
	}
	e.addSteps(coordinatorSteps, depth)
}

func (e *explainer) addSource(source Source, depth int) {
	title := "Union"
	switch {
	case source.Table != nil:
		title = "Read " + source.Table.Name.String() + formatFlag(source.Inserts != nil, "(the inserts that a view has not stored)")
	case source.Virtual != nil:
		title = "Read " + source.Virtual.String()
	case source.Numbers != nil:
		title = fmt.Sprintf("Read numbers(%d, %d)", source.Numbers.Start, source.Numbers.Count)
	}
	columns := formatList(source.Columns, func(c SourceColumn) string { return sql.QuoteName(c.Name) })
	e.addLine(depth, title+": "+cmp.Or(columns, "no columns"))
	if read := source.Projection; read != nil {
		e.addLine(depth+1, "Projection "+sql.QuoteName(read.Name)+" replaces the rows that it covers")
		if read.Remainder.Expression != nil {
			e.addLine(depth+1, "Except: "+sql.FormatExpression(read.Remainder.Expression))
		}
	}
	for _, branch := range source.Union {
		e.addLine(depth+1, "Branch: "+cmp.Or(formatNames(branch.Output), "no columns"))
		e.addPipeline(branch, depth+2)
	}
}

func (e *explainer) addSteps(steps []Step, depth int) {
	for _, step := range steps {
		e.addLine(depth, formatStep(step))
		if step.Join != nil {
			e.addPipeline(step.Join.Right, depth+1)
		}
	}
}

func formatStep(s Step) string {
	switch {
	case s.Filter != nil:
		return "Filter: " + sql.FormatExpression(s.Filter.Expression)
	case s.ArrayJoin != nil && s.ArrayJoin.IsCount:
		return "Repeat: " + formatNames(s.ArrayJoin.Arrays)
	case s.ArrayJoin != nil:
		return "Array join: " + formatNames(s.ArrayJoin.Arrays) + " AS " + formatNames(s.ArrayJoin.Elements) +
			formatFlag(s.ArrayJoin.IsLeft, "(LEFT)")
	case s.Join != nil:
		return formatJoin(s.Join)
	case s.Expand != nil:
		return "Grouping sets: " + formatList(s.Expand.Sets, func(set []string) string { return "(" + formatNames(set) + ")" }) +
			formatClause("AS", formatNames(s.Expand.Copies))
	case s.Aggregate != nil:
		return strings.TrimSpace("Aggregate: "+formatList(s.Aggregate.Calls, formatCall)) +
			formatClause("GROUP BY", formatNames(s.Aggregate.Keys)) + formatFlag(s.Aggregate.WithTotals, "WITH TOTALS") +
			formatFlag(s.Aggregate.IsPerShard, "(for each shard)")
	case s.Fallback != nil:
		return "If there are no rows: " + s.Fallback.DataName
	case s.Window != nil:
		calls := formatList(s.Window.Calls, func(call WindowCall) string {
			return strings.TrimSpace(formatCall(call.AggregateCall) + " " + call.Frame.String())
		})
		return "Window: " + calls + formatClause("PARTITION BY", formatList(s.Window.PartitionBy, formatSortKey)) +
			formatClause("ORDER BY", formatList(s.Window.OrderBy, formatSortKey))
	case s.Distinct != nil:
		return "Distinct: " + formatNames(s.Distinct.Keys)
	case s.Sort != nil:
		return "Sort: " + formatList(s.Sort.Keys, formatSortKey) + formatFlag(s.Sort.Limit > 0, fmt.Sprint("LIMIT ", s.Sort.Limit))
	case s.Fill != nil:
		return "Fill: " + formatSortKey(s.Fill.Key)
	case s.LimitBy != nil:
		return formatLimit(s.LimitBy.Limit) + " BY " + formatNames(s.LimitBy.Keys)
	case s.Limit != nil:
		return formatLimit(*s.Limit)
	}
	return "Compute: " + formatList(s.Compute, func(computed NamedExpression) string {
		return sql.FormatExpression(&sql.Alias{Expression: computed.Expression.Expression, Name: computed.Name})
	})
}

func formatJoin(join *Join) string {
	var conditions []sql.Expression
	for index, left := range join.LeftKeys {
		conditions = append(conditions, sql.NewCall("equals", sql.NewIdentifier(left), sql.NewIdentifier(join.RightKeys[index])))
	}
	for function, inequality := range inequalities {
		if asOf := join.AsOf; asOf != nil && asOf.Inequality == inequality {
			conditions = append(conditions, sql.NewCall(function, sql.NewIdentifier(asOf.LeftKey), sql.NewIdentifier(asOf.RightKey)))
		}
	}
	if join.Condition.Expression != nil {
		conditions = append(conditions, join.Condition.Expression)
	}
	text := strings.TrimSpace(fmt.Sprintf("Join: %s %s", join.Kind, join.Strictness))
	if conditions == nil {
		return text
	}
	return text + " ON " + sql.FormatExpression(JoinConjunction(conditions))
}

func formatCall(call AggregateCall) string {
	text := call.Function
	if call.Parameters != nil {
		text += "(" + formatList(call.Parameters, func(value float64) string { return fmt.Sprint(value) }) + ")"
	}
	return text + "(" + formatNames(call.Arguments) + ") AS " + sql.QuoteName(call.Name)
}

func formatSortKey(key SortKey) string {
	return sql.QuoteName(key.Name) + formatFlag(key.Descending, "DESC") + formatFlag(key.NullsFirst, "NULLS FIRST")
}

func formatLimit(limit Limit) string {
	return "Limit:" + formatFlag(limit.Count != unlimitedRows, fmt.Sprint(limit.Count)) +
		formatFlag(limit.Offset > 0, fmt.Sprint("OFFSET ", limit.Offset))
}

func formatList[T any](items []T, format func(T) string) string {
	return strings.Join(column.MapSlice(items, format), ", ")
}

func formatNames(names []string) string { return formatList(names, sql.QuoteName) }

func formatClause(keywords, text string) string { return formatFlag(text != "", keywords+" "+text) }

func formatFlag(isSet bool, text string) string {
	if !isSet {
		return ""
	}
	return " " + text
}
