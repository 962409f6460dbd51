package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// A view that aggregates gives its target one row for each group and batch, which is any set of inserts. So each column of the target
// needs a function combine, for which combine(value(A), value(B)) = value(A and B) for all batches A and B. This file lists the forms
// for which that is proven, and refuses all others. An error has no name of the analyzer, so its text changes only with its cause.

const dependsOnBatches = "would depend on how the rows are divided into inserts"

// combiner describes a value that depends on an aggregate. It has a function or a refusal.
type combiner struct {
	function string // One of those of SimpleAggregateFunction, or mergeStates.
	refusal  string // Says why none is proven, and what to write instead.
	canWrap  bool   // Set for a call of sum or sumMap whose values satisfy canWrapSum.
}

const mergeStates = "the merge of states"

// combiners is by the name of a column. It lacks the keys, and what follows from them.
type combiners map[string]combiner

func (c combiners) isUsedBy(e sql.Expression) bool {
	return slices.ContainsFunc(listNames(e), func(name string) bool { return c[name] != combiner{} })
}

// combiningFunctions maps an aggregate function, in lower case, to the one that combines its results.
var combiningFunctions = map[string]string{
	"count": "sum", "sum": "sum", "sumwithoverflow": "sumWithOverflow", "summap": "sumMap", "minmap": "minMap", "maxmap": "maxMap",
	"min": "min", "max": "max", "any": "any", "groupbitand": "groupBitAnd", "groupbitor": "groupBitOr", "groupbitxor": "groupBitXor",
	"grouparray": "groupArrayArray", "groupuniqarray": "groupUniqArrayArray",
}

// idempotentFunctions have the same result however often a value is repeated.
var idempotentFunctions = strings.Fields("any anyLast min max groupBitAnd groupBitOr groupUniqArrayArray minMap maxMap")

func (a *analyzer) findCombiner(call AggregateCall) combiner {
	t := a.types[call.Name]
	if t.State != nil && strings.Contains(call.Function, "State") {
		return combiner{function: mergeStates}
	}
	name, hasCondition := strings.CutSuffix(strings.Replace(call.Function, "SimpleState", "", 1), "If")
	canBeEmpty := hasCondition
	if inner, isOfArrays := strings.CutSuffix(name, "Array"); isOfArrays && combiningFunctions[strings.ToLower(name)] == "" {
		name, canBeEmpty = inner, true
	}
	name = strings.TrimSuffix(name, "OrNull")
	switch function := combiningFunctions[strings.ToLower(name)]; {
	case strings.EqualFold(name, "anyLast"):
		return combiner{refusal: "anyLast needs an order of the inserts, which different shards lack; use argMaxState(value, time)"}
	case function == "" || call.Parameters != nil:
		return combiner{refusal: fmt.Sprintf("the result of %s %s; use %[1]sState", call.Function, dependsOnBatches)}
	case canBeEmpty && !hasNeutralDefault(function, t):
		return combiner{refusal: fmt.Sprintf("%s returns the default of %s for no rows, so its result %s; use %[1]sState, or %[4]s with a Nullable column",
			call.Function, t, dependsOnBatches, strings.Replace(call.Function, name, name+"OrNull", 1))}
	case function == "sumMap": // The values precede the condition.
		return combiner{function: function, canWrap: canWrapSum(a.types[call.Arguments[len(call.Arguments)-1-int(column.ToByte(hasCondition))]])}
	default:
		return combiner{function: normalizeSum(function, t), canWrap: strings.HasPrefix(strings.ToLower(name), "sum") && canWrapSum(a.types[call.Arguments[0]])}
	}
}

// hasNeutralDefault reports whether the result of function for no rows, which has type t, changes no other result.
func hasNeutralDefault(function string, t *column.Type) bool {
	switch function {
	case "min", "any":
		return t.Nullable
	case "max":
		return t.Nullable || t.Kind.IsUnsigned() || slices.Contains([]column.Kind{column.KindDate, column.KindDateTime, column.KindString}, t.Kind)
	}
	return true
}

// normalizeSum returns "sum" for a sumWithOverflow of type t that equals it, and otherwise function.
func normalizeSum(function string, t *column.Type) string {
	if function == "sumWithOverflow" && (is64BitInteger(t) || t.Kind == column.KindFloat64) {
		return "sum"
	}
	return function
}

func is64BitInteger(t *column.Type) bool {
	return t.Kind == column.KindUInt64 || t.Kind == column.KindInt64
}

func (a *analyzer) findExpressionCombiner(e sql.Expression, traced combiners) combiner {
	if a.isLinear(e, traced) {
		return combiner{function: "sum"}
	}
	return combiner{refusal: "its expression of aggregates " + dependsOnBatches + "; store the aggregates, and compute that when you read them"}
}

// isLinear reports whether e is a sum of multiples of sums.
func (a *analyzer) isLinear(e sql.Expression, traced combiners) bool {
	call, isCall := e.(*sql.Function)
	if !isCall {
		name, _ := a.getColumnName(e)
		return traced[name].function == "sum"
	}
	isLinear := column.MapSlice(call.Arguments, func(operand sql.Expression) bool { return a.isLinear(operand, traced) })
	types, err := a.getTypes(append([]sql.Expression{e}, call.Arguments...)...)
	if err != nil || isLinear == nil {
		return false
	}
	switch getCanonicalName(call.Name) {
	case "plus", "minus": // NULL is neutral for a sum, but makes this result NULL.
		return isLinear[0] && isLinear[1] && !types[0].Nullable
	case "negate":
		return isLinear[0]
	case "toUInt64", "toInt64", "toFloat64", "CAST":
		return isLinear[0] && canHoldSums(types[1], types[0])
	case "ifNull", "coalesce":
		return len(isLinear) == 2 && isLinear[0] && a.isZero(call.Arguments[1]) && canHoldSums(types[1], types[0])
	case "multiply":
		return isLinear[0] && listNames(call.Arguments[1]) == nil || isLinear[1] && listNames(call.Arguments[0]) == nil
	case "divide":
		return isLinear[0] && listNames(call.Arguments[1]) == nil && types[0].Kind.IsFloat()
	}
	return false
}

// isZero reports whether e is a constant number that changes no sum.
func (a *analyzer) isZero(e sql.Expression) bool {
	return a.isTrue(sql.NewCall("equals", e, &sql.Literal{Value: uint64(0)}))
}

// getsZero reports whether each row of view gives the column c of its target a zero, or the default of its type.
func (a *analyzer) getsZero(c *schema.Column, view relation) bool {
	index := slices.Index(view.names, c.Name)
	if index < 0 {
		e, err := sql.ParseFormattedExpression(c.Expression)
		return c.Expression == "" || err == nil && a.isZero(e)
	}
	return slices.ContainsFunc(view.pipeline.Steps, func(step Step) bool {
		return slices.ContainsFunc(step.Compute, func(computed NamedExpression) bool {
			return computed.Name == view.pipeline.Output[index] && a.isZero(computed.Expression.Expression)
		})
	})
}

// checkBatchIndependence has an error for each column of target that lacks a proven form. traced is the result of traceAggregates.
func (a *analyzer) checkBatchIndependence(query *sql.Select, view relation, traced combiners, target *schema.Table) error {
	switch {
	case slices.ContainsFunc(query.OrderBy, func(item sql.OrderItem) bool { return item.Fill != nil }):
		return refuseView("cannot have WITH FILL, whose rows %s; apply it when you read", dependsOnBatches)
	case traced != nil && target.Replacing != nil:
		return refuseView("cannot aggregate into a ReplacingMergeTree, whose rows %s", dependsOnBatches)
	}
	stored := combiners{} // By the names in target.
	for index, name := range view.names {
		stored[name] = traced[view.pipeline.Output[index]]
	}
	var refusals []error
	for _, c := range listVisibleColumns(target) {
		refusal := findNestedRefusal(&c, view, stored, target)
		if index := slices.Index(view.names, c.Name); stored[c.Name] != (combiner{}) {
			refusal = cmp.Or(findAggregateRefusal(stored[c.Name], a.types[view.pipeline.Output[index]], &c, target), refusal)
		} else if traced != nil {
			refusal = cmp.Or(a.findGroupValueRefusal(&c, view, stored, target), refusal)
		}
		if refusal != "" {
			refusals = append(refusals, refuseView("cannot fill column %s: %s", sql.QuoteName(c.Name), refusal))
		}
	}
	return errors.Join(refusals...)
}

// listInputColumns returns the columns of table that a stored expression reads.
func listInputColumns(table *schema.Table, text string) (names []string) {
	e, _ := sql.ParseFormattedExpression(text) // Only an absent, empty expression fails, and nil has no names.
	for _, name := range listNames(e) {
		for table.FindColumn(name) == nil && strings.Contains(name, ".") { // A field of a tuple.
			name = name[:strings.LastIndex(name, ".")]
		}
		names = append(names, name)
	}
	return names
}

// findGroupValueRefusal takes a column that gets a key, a constant or its default. Each batch repeats that value.
func (a *analyzer) findGroupValueRefusal(c *schema.Column, view relation, stored combiners, target *schema.Table) string {
	for _, input := range listInputColumns(target, c.Expression) {
		if !slices.Contains(view.names, c.Name) && stored[input] != (combiner{}) {
			return fmt.Sprintf("its default reads the aggregate %s, and %s; declare it as an ALIAS", sql.QuoteName(input), dependsOnBatches)
		}
	}
	if target.IsCollapsing() && !slices.Contains(idempotentFunctions, getCollapseFunction(c)) && !a.getsZero(c, view) {
		return "it needs an aggregate for the summed column, whose total " + dependsOnBatches + "; add it to ORDER BY, or list the columns to sum"
	}
	return ""
}

// findAggregateRefusal checks that the column c of target holds and combines a value of type t.
func findAggregateRefusal(value combiner, t *column.Type, c *schema.Column, target *schema.Table) string {
	function := normalizeSum(getCollapseFunction(c), c.Type)
	if c.Type.State != nil {
		function = mergeStates
	}
	switch {
	case value.refusal != "":
		return value.refusal
	case target.IsCollapsing() && isCollapseKey(c, target):
		return "it is in ORDER BY or PARTITION BY, so the rows that an aggregate separates " + dependsOnBatches + "; make its value a key of GROUP BY"
	case target.IsCollapsing() && function != value.function:
		return fmt.Sprintf("it needs %s, and %s applies %s; declare it as a SimpleAggregateFunction, or store a state", value.function, target.GetEngineFamily(), function)
	case value.function == "sumWithOverflow" && !target.IsCollapsing():
		return "the overflow of sumWithOverflow " + dependsOnBatches + "; use sum"
	case value.function == "sumMap" && value.canWrap && widensSum(getValueType(t), getValueType(c.Type)):
		return fmt.Sprintf("a sum of many inserts could wrap before the conversion to %s; declare it as %s, or convert the values before sumMap", c.Type, t)
	case canCombineAfterConversion(value.function, t, c.Type):
		return ""
	case value.function == "sum" && t.Kind == column.KindInt64 && c.Type.Kind == column.KindUInt64: // MODIFY COLUMN cannot make it an Int64.
		return fmt.Sprintf("a negative sum would overflow its type %s; declare it as %s, or write sum(toUInt64(value)) if no value is negative", c.Type, t)
	case strings.HasPrefix(value.function, "sum"):
		return fmt.Sprintf("a sum of many inserts could overflow its type %s; declare it as %s", c.Type, t)
	}
	return fmt.Sprintf("the view applies %s before the conversion to %s, which could change the order or the result; declare it as %s", value.function, c.Type, t)
}

func isCollapseKey(c *schema.Column, table *schema.Table) bool {
	texts := slices.Clone(table.PartitionBy)
	for _, id := range table.SortKey {
		if key := table.FindColumnByID(id); key.Hidden {
			texts = append(texts, key.Expression)
		}
	}
	return slices.Contains(table.SortKey, c.ID) || slices.ContainsFunc(texts, func(text string) bool { return slices.Contains(listInputColumns(table, text), c.Name) })
}

// canCombineAfterConversion reports whether function gives the same result before and after a conversion between the types.
func canCombineAfterConversion(function string, from, to *column.Type) bool {
	switch function {
	case "any", mergeStates: // A cast converts a state only to one of the same encoding, or to its bytes.
		return true
	case "sum":
		return canHoldSums(from, to)
	case "sumWithOverflow":
		return from.Kind == to.Kind
	case "min", "max":
		return keepsOrder(from, to)
	case "groupBitAnd", "groupBitOr", "groupBitXor":
		return to.Kind.IsInteger()
	case "groupArrayArray", "groupUniqArrayArray":
		return to.Kind == column.KindArray
	case "sumMap", "minMap", "maxMap":
		if from.Kind != to.Kind || len(to.Elements) != 2 || from.Kind == column.KindTuple && (to.Elements[0].Kind != column.KindArray || to.Elements[1].Kind != column.KindArray) {
			return false
		}
		getPart := func(t *column.Type, index int) *column.Type {
			if t.Kind == column.KindTuple {
				return t.Elements[index].Elements[0]
			}
			return t.Elements[index]
		}
		return column.CanWiden(getPart(from, 0), getPart(to, 0)) && canCombineAfterConversion(strings.TrimSuffix(function, "Map"), getPart(from, 1), getPart(to, 1))
	}
	return false
}

// canHoldSums reports whether the type to holds the sums of type from, however many rows they have.
func canHoldSums(from, to *column.Type) bool {
	switch to.Kind {
	case column.KindFloat64:
		return true
	case column.KindInt64:
		return from.Kind.IsInteger()
	case column.KindUInt64:
		return from.Kind.IsUnsigned()
	}
	return column.CanWiden(from.Base(), to.Base())
}

// keepsOrder reports whether a conversion between the types never puts a greater value before a lesser one.
func keepsOrder(from, to *column.Type) bool {
	isTime := func(t *column.Type) bool { return t.Kind == column.KindDateTime || t.Kind == column.KindDateTime64 }
	switch {
	case from.Elements != nil:
		return from.Kind == to.Kind && slices.EqualFunc(from.Elements, to.Elements, func(a, b *column.Type) bool { return a.WithLowCardinality(false).Equal(b.WithLowCardinality(false)) })
	case isTime(from): // A conversion to DateTime saturates. One to DateTime64 that can overflow is refused, because it can fail.
		return isTime(to)
	case from.Kind.IsEnum() && !to.Kind.IsEnum():
		return false
	case to.Kind == column.KindFloat64:
		return from.Kind.IsInteger() || from.Kind.IsFloat() || from.Kind == column.KindDecimal
	}
	return column.CanWiden(from.Base(), to.Base())
}
