package plan

import (
	"cmp"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/window"
)

// Window adds a column for each of Calls. Its input is sorted by PartitionBy and then by OrderBy.
type Window struct {
	PartitionBy, OrderBy []SortKey
	Calls                []WindowCall
}

// WindowCall is an aggregate or a window function over a frame.
type WindowCall struct {
	AggregateCall
	Frame window.Frame
}

func (w *Window) getSort() *Sort { return &Sort{Keys: slices.Concat(w.PartitionBy, w.OrderBy)} }

func (w *Window) listUsedNames() []string {
	names := (&Step{Sort: w.getSort()}).ListUsedNames()
	for _, call := range w.Calls {
		names = append(names, call.Arguments...)
	}
	return names
}

func (s *selectAnalyzer) registerWindows() error {
	s.windows = map[string]sql.Window{}
	for _, definition := range s.query.Windows {
		if _, isDefined := s.windows[definition.Name]; isDefined {
			return errcode.New(errcode.BadArguments, "window %.100s is defined twice", definition.Name)
		}
		complete, err := s.applyParentWindow(definition.Window)
		if err != nil {
			return err
		}
		s.windows[definition.Name] = complete
	}
	return nil
}

// applyParentWindow returns child with the clauses that it inherits.
func (b *binder) applyParentWindow(child sql.Window) (sql.Window, error) {
	if child.Parent == "" {
		return child, nil
	}
	result, isDefined := b.windows[child.Parent]
	hasOrder, hasFrame := child.OrderBy != nil, child.Frame.Unit != sql.DefaultFrame
	switch {
	case !isDefined:
		return result, errcode.New(errcode.BadArguments, "window %.100s is not defined", child.Parent)
	case child.PartitionBy != nil || hasOrder && result.OrderBy != nil || (hasOrder || hasFrame) && result.Frame.Unit != sql.DefaultFrame:
		return result, errcode.New(errcode.BadArguments,
			"a window that extends %.100s can only add an ORDER BY or a frame after the clauses of that window", child.Parent)
	}
	if hasOrder {
		result.OrderBy = child.OrderBy
	}
	if hasFrame {
		result.Frame = child.Frame
	}
	return result, nil
}

func (b *binder) bindWindowCall(call *sql.WindowCall) (bound, error) {
	if name := call.Function.Name; !window.IsFunction(name) && !aggregate.IsFunction(name) {
		return bound{}, errcode.New(errcode.UnknownFunction, "window or aggregate function %.100s is unknown or not supported", name)
	}
	function, err := b.bindCall(&call.Function)
	if err != nil {
		return bound{}, err
	}
	complete, err := b.applyParentWindow(call.Window)
	if err != nil {
		return bound{}, err
	}
	children, labels := []sql.Expression{function.value}, map[sql.Expression]sql.Expression{}
	value, err := sql.MapChildren(&sql.WindowCall{Window: complete}, func(child sql.Expression) (sql.Expression, error) {
		result, err := b.bind(child)
		children, labels[child] = append(children, result.value), result.label
		return result.value, err
	})
	if err != nil {
		return bound{}, err
	}
	usedNames := newNameSet(listNames(children...))
	if slices.ContainsFunc(b.lambdaParameters, func(parameter scopeColumn) bool { return usedNames[parameter.column] }) {
		return bound{}, errcode.New(errcode.IllegalAggregation, "window function %s cannot use the parameter of a lambda", call.Function.Name)
	}
	// These two callbacks cannot fail. The shape is the window without its expressions.
	shape, _ := sql.MapChildren(value, func(sql.Expression) (sql.Expression, error) { return &sql.Literal{}, nil })
	label, _ := sql.MapChildren(&sql.WindowCall{Window: call.Window, IsNamed: call.IsNamed}, func(child sql.Expression) (sql.Expression, error) {
		return labels[child], nil
	})
	value.(*sql.WindowCall).Function, label.(*sql.WindowCall).Function = *function.value.(*sql.Function), *function.label.(*sql.Function)
	value, err = b.nodes.internParent("window "+sql.FormatExpression(shape), value, children)
	return bound{value: value, label: label}, err
}

// findWindowCalls returns the distinct outermost window calls in expressions.
func findWindowCalls(expressions ...sql.Expression) (calls []*sql.WindowCall) {
	for _, e := range expressions {
		sql.Walk(e, func(node sql.Expression) bool {
			call, ok := node.(*sql.WindowCall)
			if ok {
				calls = append(calls, call)
			}
			return !ok
		})
	}
	return removeDuplicates(calls)
}

// maximumWindowCount bounds the combinations of PARTITION BY and ORDER BY in one SELECT, each of which sorts all rows.
const maximumWindowCount = 100

// addWindows adds the window functions and QUALIFY. Calls with equal keys share one sort.
func (s *selectAnalyzer) addWindows(c *clauses) error {
	calls := findWindowCalls(c.listFinalExpressions()...)
	var inputs []sql.Expression
	for _, call := range calls {
		inputs = append(append(inputs, call.Function.Arguments...), call.Window.PartitionBy...)
		for _, item := range call.Window.OrderBy {
			inputs = append(inputs, item.Expression)
		}
	}
	if _, err := s.materialize(inputs, "a window or the argument of a window function"); err != nil {
		return err
	}
	var steps []*Window
	for _, call := range calls {
		step, err := s.resolveWindowCall(call)
		if err != nil {
			return err
		}
		s.computed[call] = step.Calls[0].Name
		index := slices.IndexFunc(steps, func(other *Window) bool {
			return slices.Equal(other.PartitionBy, step.PartitionBy) && slices.Equal(other.OrderBy, step.OrderBy)
		})
		switch {
		case index >= 0:
			steps[index].Calls = append(steps[index].Calls, step.Calls...)
		case len(steps) == maximumWindowCount:
			return errcode.New(errcode.TooDeepAST, "a SELECT has more than %d windows with different keys", maximumWindowCount)
		default:
			steps = append(steps, step)
		}
	}
	for _, step := range steps {
		if sort := step.getSort(); len(sort.Keys) > 0 {
			s.pipeline.addStep(Step{Sort: sort})
		}
		s.pipeline.addStep(Step{Window: step})
	}
	if c.qualify == nil {
		return nil
	}
	return s.addFilter(c.qualify, "QUALIFY")
}

// resolveWindowCall returns the step for one call whose arguments and keys are materialized.
func (s *selectAnalyzer) resolveWindowCall(call *sql.WindowCall) (*Window, error) {
	step := &Window{}
	for _, name := range s.getComputedNames(call.Window.PartitionBy) {
		step.PartitionBy = append(step.PartitionBy, SortKey{Name: name})
	}
	var orderTypes []*column.Type
	for _, item := range call.Window.OrderBy {
		key := SortKey{Name: s.computed[item.Expression], Descending: item.Descending, NullsFirst: item.NullsFirst}
		step.OrderBy, orderTypes = append(step.OrderBy, key), append(orderTypes, s.types[key.Name])
	}
	described, err := s.describeCall(&call.Function)
	start, startErr := s.evaluateFrameBound(call.Window.Frame.Start)
	end, endErr := s.evaluateFrameBound(call.Window.Frame.End)
	if err := cmp.Or(err, startErr, endErr); err != nil {
		return nil, err
	}
	frame := window.Frame{Unit: call.Window.Frame.Unit, Start: start, End: end}
	function, err := window.Resolve(window.Call{
		Name: described.Function, Parameters: described.Parameters, Types: s.getColumnTypes(described.Arguments),
		OrderTypes: orderTypes, Frame: frame,
	})
	if err != nil {
		return nil, err
	}
	if a := described.Arguments; s.timeZone != "" && len(a) == 3 && window.IsFunction(described.Function) { // It would convert its default in UTC.
		converted, err := s.addColumns(s.pipeline, newCast(sql.NewIdentifier(a[2]), function.ResultType))
		if err != nil {
			return nil, err
		}
		described.Arguments = []string{a[0], a[1], converted[0]}
	}
	described.Name = s.newName(described.Function+"()", function.ResultType)
	if s.hasNonNullableTuple(&call.Function, described.Name) {
		return nil, errcode.New(errcode.NotImplemented, "window function %s of a tuple and a Nullable argument is not supported", described.Function)
	}
	step.Calls = []WindowCall{{AggregateCall: described, Frame: frame}}
	return step, nil
}

func (a *analyzer) evaluateFrameBound(bound sql.FrameBound) (int64, error) {
	switch {
	case bound.Kind == sql.UnboundedPreceding:
		return -window.Unbounded, nil
	case bound.Kind == sql.UnboundedFollowing:
		return window.Unbounded, nil
	case bound.Offset == nil:
		return 0, nil
	}
	offset, err := a.evaluateNumber(bound.Offset, "the offset of a frame")
	if err == nil && (offset < 0 || offset > math.MaxInt32 || offset != math.Trunc(offset)) {
		err = errcode.New(errcode.BadArguments, "the offset of a frame is %v, expected an integer from 0 to %d", offset, math.MaxInt32)
	}
	if bound.Kind == sql.Preceding {
		offset = -offset
	}
	return int64(offset), err
}
