package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

// maximumCubeKeys bounds the grouping sets of one SELECT, each of which aggregates every row.
const (
	maximumCubeKeys     = 12
	maximumGroupingSets = 1 << maximumCubeKeys
)

// Expand repeats each row for each grouping set, so that one ordinary Aggregate computes all sets.
type Expand struct {
	Keys []string
	// Copies holds the new column for each of Keys. It has default values in the rows of a set that lacks the key.
	Copies  []string
	Sets    [][]string // Subsets of Keys.
	SetName string     // The new UInt16 column with the index into Sets.
}

// Fallback replaces an input without rows by the Data called DataName.
type Fallback struct {
	DataName string
}

// grouping describes the GROUP BY of one SELECT.
type grouping struct {
	keys []sql.Expression
	// sets is nil for a plain GROUP BY. It is in the reverse order of the result. The empty set of ROLLUP and CUBE therefore
	// has index 0, which is also the value in the row of WITH TOTALS.
	sets    [][]sql.Expression
	setName string // See Expand.
}

func (s *selectAnalyzer) resolveGrouping(c *clauses, hasAggregates bool) error {
	g := &s.grouping
	g.keys = s.listGroupingKeys(c)
	if c.groupingSets != nil {
		g.keys, g.sets = removeDuplicates(slices.Concat(c.groupingSets...)), slices.Clone(c.groupingSets)
		slices.Reverse(g.sets)
	} else if s.query.Subtotals != sql.NoSubtotals {
		g.keys = removeDuplicates(g.keys)
		if hasAggregates { // As in ClickHouse, a constant then adds no subtotal.
			g.keys = slices.DeleteFunc(g.keys, s.isFolded)
		}
		g.sets = listSubtotalSets(s.query.Subtotals, g.keys)
	}
	if len(g.sets) > maximumGroupingSets {
		return errcode.New(errcode.TooDeepAST, "GROUP BY has more than %d grouping sets", maximumGroupingSets)
	}
	return s.addNodes(len(g.sets) * len(g.keys))
}

// isFolded reports whether e is a constant without the help of a subquery's constant columns.
func (s *selectAnalyzer) isFolded(e sql.Expression) bool {
	return s.isConstant(e) && !s.canDifferBetweenRows(e)
}

func removeDuplicates[T comparable](values []T) []T {
	isSeen := map[T]bool{}
	return slices.DeleteFunc(values, func(value T) bool {
		wasSeen := isSeen[value]
		isSeen[value] = true
		return wasSeen
	})
}

// listSubtotalSets can omit sets once it has more than maximumGroupingSets.
func listSubtotalSets(kind sql.SubtotalKind, keys []sql.Expression) [][]sql.Expression {
	sets := [][]sql.Expression{nil}
	for index := 0; index < len(keys) && len(sets) <= maximumGroupingSets; index++ {
		if kind == sql.Rollup {
			sets = append(sets, keys[:index+1])
			continue
		}
		for _, set := range sets {
			sets = append(sets, append(slices.Clip(set), keys[len(keys)-1-index]))
		}
	}
	return sets
}

// addGroupingSets adds step for all grouping sets. It replaces the keys in step and in results by their copies.
func (s *selectAnalyzer) addGroupingSets(c *clauses, step *Aggregate, results map[sql.Expression]string) error {
	if step.WithTotals && (c.groupingSets != nil || c.having != nil) {
		return errcode.New(errcode.NotImplemented, "WITH TOTALS is not supported with GROUPING SETS, or with HAVING after ROLLUP or CUBE")
	}
	g := &s.grouping
	g.setName = s.newName("grouping set", column.UInt16)
	expand := &Expand{Keys: step.Keys, Sets: column.MapSlice(g.sets, s.getComputedNames), SetName: g.setName}
	expand.Copies = column.MapSlice(step.Keys, func(name string) string { return s.newName(name, s.types[name]) })
	for _, key := range g.keys {
		if name, ok := results[key]; ok {
			results[key] = expand.Copies[slices.Index(expand.Keys, name)]
		}
	}
	step.Keys = append(slices.Clone(expand.Copies), g.setName)
	if step.WithTotals { // Any one set has each row once.
		step.TotalsFilter = Expression{sql.NewCall("equals", sql.NewIdentifier(g.setName), &sql.Literal{Value: uint64(0)})}
	}
	s.pipeline.addStep(Step{Expand: expand})
	s.pipeline.addStep(Step{Aggregate: step})
	if c.orderBy == nil { // Subtotals follow their details.
		s.pipeline.addStep(Step{Sort: &Sort{Keys: []SortKey{{Name: g.setName, Descending: true}}}})
	}
	if c.groupingSets == nil {
		return nil
	}
	return s.addEmptySetRows(step)
}

// addEmptySetRows gives each set without keys its row even if step has no input, as for a query without GROUP BY.
func (s *selectAnalyzer) addEmptySetRows(step *Aggregate) error {
	var indexes []uint16
	for index, set := range s.grouping.sets {
		if len(set) == 0 {
			indexes = append(indexes, uint16(index))
		}
	}
	if indexes == nil {
		return nil
	}
	data := Data{Kind: FallbackData, Block: &column.Block{RowCount: len(indexes)}}
	addColumn := func(name string, vector column.Vector) error {
		data.Fields, data.Block.Vectors = append(data.Fields, column.Field{Name: name, Type: s.types[name]}), append(data.Block.Vectors, vector)
		return s.addNodes(1 + vector.SizeBytes()/nodeBytes)
	}
	for _, call := range step.Calls {
		function, err := s.resolveAggregate(call)
		if err != nil {
			return err
		}
		accumulator := function.NewAccumulator()
		accumulator.Grow(1)
		if err := addColumn(call.Name, column.Repeat(accumulator.GatherResults(s.ctx, []uint32{0}, 1), 0, len(indexes))); err != nil {
			return err
		}
	}
	err := addColumn(s.grouping.setName, column.NewFixed(indexes...))
	fallback := &Fallback{DataName: s.newName("empty sets", nil)}
	s.host.AddData(fallback.DataName, data)
	s.pipeline.addStep(Step{Fallback: fallback})
	return err
}

func isGroupingCall(call *sql.Function) bool { return strings.EqualFold(call.Name, "grouping") }

// rewriteGroupingCall returns a mask with one bit for each argument, which is set if the grouping set of the row lacks that key.
func (s *selectAnalyzer) rewriteGroupingCall(call *sql.Function, clause string) (sql.Expression, error) {
	g := &s.grouping
	switch {
	case !s.isAggregated:
		return nil, errcode.New(errcode.IllegalAggregation, "function grouping in %s does not follow a GROUP BY", clause)
	case len(call.Arguments) == 0 || len(call.Arguments) > 64 || call.Parameters != nil:
		return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "function grouping needs 1 to 64 arguments and no parameters")
	case slices.ContainsFunc(call.Arguments, func(key sql.Expression) bool { return !slices.Contains(g.keys, key) }):
		return nil, errcode.New(errcode.BadArguments, "an argument of function grouping is not a key of GROUP BY")
	case g.sets == nil:
		return newCast(&sql.Literal{Value: uint64(0)}, column.UInt64), nil
	}
	masks := column.MapSlice(g.sets, func(set []sql.Expression) sql.Expression {
		var mask uint64
		for _, key := range call.Arguments {
			mask = mask<<1 | uint64(column.ToByte(!slices.Contains(set, key)))
		}
		return &sql.Literal{Value: mask}
	})
	position := sql.NewCall("plus", sql.NewIdentifier(g.setName), &sql.Literal{Value: uint64(1)})
	return newCast(sql.NewCall("arrayElement", sql.NewCall("array", masks...), position), column.UInt64), s.addNodes(len(masks))
}
