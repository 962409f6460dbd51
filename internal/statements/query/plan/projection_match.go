package plan

import (
	"cmp"
	"errors"
	"reflect"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
)

// ProjectionRead says how the cached states of a projection replace rows in the first aggregation of a pipeline. A replica
// runs the pipeline itself on the rows that its cache does not cover.
type ProjectionRead struct {
	Name, ID string
	// Columns are those of Projection.StateTable that Filter and States use.
	Columns []SourceColumn
	Filter  Expression // Optional.
	// States computes the keys of the aggregation, and then the state of each of its calls.
	States []NamedExpression
	// Remainder, which is optional, selects the rows of the groups that a time range divides. Filter omits those groups.
	Remainder Expression
	// Unbounded, which is optional, replaces Filter and Remainder on a replica whose cache covers no row that satisfies its Excess.
	Unbounded *UnboundedRead
}

// UnboundedRead takes the periods that upper bounds divide from the states too. Most ranges end at the present, after all covered rows.
type UnboundedRead struct {
	Excess            Expression // Selects the rows of those periods after their bounds.
	Filter, Remainder Expression
}

// projectionMatcher rewrites the expressions of one aggregation in terms of the columns of one projection.
type projectionMatcher struct {
	*analyzer
	query      *inlinedAggregation
	projection *Projection
	keyTexts   []string
	read       ProjectionRead
	// remainderSeconds is the total length of the periods that read.Remainder selects.
	remainderSeconds uint64
}

// chooseProjection sets the Projection of the source of pipeline, if one can answer its first aggregation.
func (a *analyzer) chooseProjection(pipeline *Pipeline) {
	if a.readsTable = true; !a.options.Settings.UseProjections {
		return
	}
	projections := ListProjections(pipeline.Source.Table.definition)
	if d := pipeline.Source.derivation; d != nil {
		projections = ListViewProjections(pipeline.Source.Table.definition, d.findTarget)
	}
	if projections == nil {
		return
	}
	query := inlineAggregation(pipeline)
	var best *projectionMatcher
	for _, p := range projections {
		m := &projectionMatcher{analyzer: a, query: query, projection: p, keyTexts: formatExpressions(p.inlined.keys)}
		if query != nil && reflect.DeepEqual(p.Source.Inserts, pipeline.Source.Inserts) && m.matchAggregation(pipeline.Steps[query.stepIndex].Aggregate) && (best == nil || m.compareCost(best) < 0) {
			best = m
		}
	}
	if best != nil {
		pipeline.Source.Projection, a.usesProjection = &best.read, true
	}
}

// compareCost prefers fewer rows of the table, and then what suggests fewer groups.
func (m *projectionMatcher) compareCost(other *projectionMatcher) int {
	_, own := m.findTimeKey(nil)
	_, others := other.findTimeKey(nil)
	return cmp.Or(cmp.Compare(m.remainderSeconds, other.remainderSeconds), cmp.Compare(others.seconds, own.seconds),
		cmp.Compare(len(m.keyTexts), len(other.keyTexts)))
}

func (m *projectionMatcher) matchAggregation(step *Aggregate) bool {
	m.read = ProjectionRead{Name: m.projection.Name, ID: m.projection.ID}
	addState := func(e sql.Expression) {
		m.read.States = append(m.read.States, NamedExpression{Name: m.newName("", nil), Expression: Expression{e}})
	}
	for index, key := range m.query.keys {
		rewritten, err := m.rewrite(key)
		if err != nil {
			return false
		}
		if types, err := m.getTypes(rewritten); err != nil || !types[0].Equal(m.types[step.Keys[index]]) {
			return false
		}
		addState(rewritten)
	}
	for _, call := range m.query.calls {
		index := slices.Index(m.projection.inlined.calls, call)
		if index < 0 {
			return false
		}
		addState(m.useColumn(len(m.keyTexts) + index))
	}
	return m.matchConditions()
}

func (m *projectionMatcher) matchConditions() bool {
	appliedTexts, texts := formatExpressions(m.projection.inlined.conditions), formatExpressions(m.query.conditions)
	if slices.ContainsFunc(appliedTexts, func(text string) bool { return !slices.Contains(texts, text) }) {
		return false
	}
	var conditions, remainders, unboundedConditions, unboundedRemainders, excesses []sql.Expression
	for index, condition := range m.query.conditions {
		if slices.Contains(appliedTexts, texts[index]) {
			continue
		}
		rewritten, err := m.rewrite(condition)
		bound := timeBound{whole: rewritten}
		if err != nil {
			bound, err = m.rewriteTimeBound(condition)
		}
		if err != nil {
			return false
		}
		conditions, unboundedConditions = append(conditions, bound.whole), append(unboundedConditions, cmp.Or(bound.wholeAndLast, bound.whole))
		if bound.divided != nil {
			remainders = append(remainders, bound.divided)
		}
		if bound.wholeAndLast != nil {
			excesses = append(excesses, sql.NewCall("and", bound.divided, bound.excess))
		} else if bound.divided != nil {
			unboundedRemainders = append(unboundedRemainders, bound.divided)
		}
	}
	m.read.Filter, m.read.Remainder = Expression{JoinConjunction(conditions)}, joinDisjunction(remainders)
	if excesses != nil {
		m.read.Unbounded = &UnboundedRead{joinDisjunction(excesses), Expression{JoinConjunction(unboundedConditions)}, joinDisjunction(unboundedRemainders)}
	}
	return true
}

func joinDisjunction(operands []sql.Expression) Expression {
	switch len(operands) {
	case 0:
		return Expression{}
	case 1:
		return Expression{operands[0]}
	}
	return Expression{sql.NewCall("or", operands...)}
}

// useColumn returns the identifier of a column of the projection's StateTable.
func (m *projectionMatcher) useColumn(index int) sql.Expression {
	stored := m.projection.StateTable.Columns[index]
	position := slices.IndexFunc(m.read.Columns, func(c SourceColumn) bool { return c.ID == stored.ID })
	if position < 0 {
		field := column.Field{Name: m.newName("", stored.Type), Type: stored.Type}
		position, m.read.Columns = len(m.read.Columns), append(m.read.Columns, SourceColumn{Field: field, TableName: stored.Name, ID: stored.ID})
	}
	return sql.NewIdentifier(m.read.Columns[position].Name)
}

var errNotInProjection = errors.New("the keys of the projection do not determine the expression")

// rewrite returns e in terms of the keys of the projection.
func (m *projectionMatcher) rewrite(e sql.Expression) (sql.Expression, error) {
	if index := slices.Index(m.keyTexts, sql.FormatExpression(e)); index >= 0 {
		return m.useColumn(index), nil
	}
	if _, isColumn := m.query.findColumn(e); isColumn {
		return nil, errNotInProjection
	}
	if derived := m.deriveFromTimeKey(e); derived != nil {
		return derived, nil
	}
	return sql.MapChildren(e, m.rewrite)
}
