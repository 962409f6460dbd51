package aggregate

import (
	"context"
	"errors"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// ErrInvalidInput is wrapped by the value with which Accumulator.Add panics for a row that it cannot aggregate.
var ErrInvalidInput = errors.New("invalid argument of an aggregate function")

func rejectInput(code errcode.Code, cause error) {
	panic(errcode.NewPermanent(code, "%w: %w", ErrInvalidInput, cause))
}

// simpleFunctions can be those of a SimpleAggregateFunction: applied to its own results, each gives the result for all their rows.
var simpleFunctions = strings.Fields(
	"any anyLast min max sum sumWithOverflow groupBitAnd groupBitOr groupBitXor groupArrayArray groupUniqArrayArray sumMap minMap maxMap")

// CheckSimpleFunction returns an error unless SimpleAggregateFunction(name, t) is valid.
func CheckSimpleFunction(name string, t *column.Type) error {
	if !slices.Contains(simpleFunctions, name) {
		return errcode.New(errcode.BadArguments, "SimpleAggregateFunction does not support %.100s, only %s", name, strings.Join(simpleFunctions, ", "))
	}
	function, err := Resolve(name, nil, []*column.Type{t})
	if err == nil && !RemoveLowCardinality(function.ResultType).Equal(RemoveLowCardinality(t)) {
		return errcode.New(errcode.BadArguments, "SimpleAggregateFunction(%s) needs the type %s, which the function returns, not %s", name, function.ResultType, t)
	}
	return err
}

// FindSimpleFunction returns f if name is fSimpleState, possibly with -If, and otherwise the empty string.
func FindSimpleFunction(name string) string {
	inner, isSimple := strings.CutSuffix(strings.TrimSuffix(name, "If"), "SimpleState")
	if !isSimple {
		return ""
	}
	return strings.TrimSuffix(inner, "If")
}

func resolveSimpleState(c call) (*Function, error) {
	function, err := Resolve(c.name, c.parameters, c.types)
	if err != nil {
		return nil, err
	}
	return function, CheckSimpleFunction(strings.TrimSuffix(c.name, "If"), function.ResultType)
}

// NeedsVersion4 reports whether release 76083bc lacks the function name.
func NeedsVersion4(name string) bool {
	return strings.Contains(name, "State") || strings.Contains(name, "Merge") || strings.Contains(name, "Map") || strings.HasPrefix(name, funnelName)
}

func resolveState(c call) (*Function, error) {
	inner, err := Resolve(c.name, c.parameters, c.types)
	if err != nil {
		return nil, err
	}
	state := column.StateType{Function: c.name, Parameters: c.parameters, Arguments: column.MapSlice(c.types, RemoveLowCardinality)}
	if name, suffix := splitName(strings.TrimSuffix(c.name, "If")); suffix == "Merge" {
		if state = *c.types[0].State; isQuantile(name) { // Any other function has one result for all states of its encoding.
			state = describeMergedState(name, c.parameters, c.types[0].State)
		}
	}
	state.Function = getCanonicalName(state.Function)
	return encodeResults(inner, column.StateOf(state)), nil
}

func isQuantile(name string) bool {
	return strings.HasPrefix(name, "quantile") || strings.HasPrefix(name, "median")
}

// encodeResults returns inner with its encoded states, of type resultType, as results.
func encodeResults(inner *Function, resultType *column.Type) *Function {
	return &Function{ResultType: resultType, StateType: inner.StateType, newStateBuilder: inner.newStateBuilder, NewAccumulator: func() Accumulator {
		return &stateEncoder{inner.NewAccumulator()}
	}}
}

func getCanonicalName(name string) string {
	if _, isExact := definitions[name]; !isExact && definitions[strings.ToLower(name)].caseInsensitive {
		return strings.ToLower(name)
	}
	return name
}

// stateEncoder returns the states of the embedded accumulator as its results.
type stateEncoder struct{ Accumulator }

func (e *stateEncoder) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	return encodeStates(e.GatherStates(ids))
}

func (e *stateEncoder) moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int) {
	Move(e.Accumulator, ids, source.(*stateEncoder).Accumulator, sourceIDs, threadCount)
}

func resolveMerge(c call) (*Function, error) {
	if len(c.types) != 1 || c.types[0].State == nil {
		return nil, errcode.New(errcode.IllegalTypeOfArgument, "aggregate function %sMerge needs one argument of type AggregateFunction", c.name)
	}
	stored := c.types[0].State
	merged := describeMergedState(c.name, c.parameters, stored)
	if !merged.HasEncodingOf(stored) {
		return nil, errcode.New(errcode.IllegalTypeOfArgument, "aggregate function %sMerge does not accept the states of another function: %s", c.name, stored)
	}
	function, err := decodeArguments(merged)
	if err == nil && c.types[0].Nullable {
		return filterRows(function, false), nil
	}
	return function, err
}

// describeMergedState returns the function whose result nameMerge(parameters) has for states of stored, and whose state -MergeState has.
// The call can omit the -If of the state, and the parameters that it cannot do without. A quantile has its default level.
func describeMergedState(name string, parameters []float64, stored *column.StateType) column.StateType {
	merged := column.StateType{Function: name, Parameters: parameters, Arguments: stored.Arguments}
	if strings.HasSuffix(stored.Function, "If") && !strings.HasSuffix(name, "If") && len(stored.Arguments) > 0 {
		merged.Arguments = stored.Arguments[:len(stored.Arguments)-1]
	}
	needsParameters := !merged.HasEncodingOf(stored) || strings.HasPrefix(name, "quantiles")
	if parameters == nil && needsParameters && strings.EqualFold(strings.TrimSuffix(name, "If"), strings.TrimSuffix(stored.Function, "If")) {
		merged.Parameters = stored.Parameters
	}
	return merged
}

// decodeArguments returns the function that merges the encoded states of merged.
func decodeArguments(merged column.StateType) (*Function, error) {
	inner, err := Resolve(merged.Function, merged.Parameters, merged.Arguments)
	if err != nil {
		return nil, err
	}
	return wrapInput(inner, func(accumulator Accumulator) Accumulator {
		return &stateMerger{Accumulator: accumulator, decoder: stateDecoder{stateType: inner.StateType}}
	}), nil
}

// stateMerger merges the encoded states of its argument into the embedded accumulator.
type stateMerger struct {
	Accumulator
	decoder stateDecoder
}

func (m *stateMerger) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	states, rows, err := m.decoder.decodeStates(arguments[0].(column.StringVector))
	if err == nil {
		err = m.MergeStates(column.GatherValues(rows, groups.GetRowIDs(), rows), states)
	}
	if err != nil {
		rejectInput(errcode.IncorrectData, err)
	}
}

func (m *stateMerger) moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int) {
	Move(m.Accumulator, ids, source.(*stateMerger).Accumulator, sourceIDs, threadCount)
}

// ResolveState returns the function whose states have type t, which is an AggregateFunction.
func ResolveState(t *column.Type) (*Function, error) {
	if name := t.State.Function; strings.Contains(name, "State") || strings.Contains(name, "Merge") {
		return nil, errcode.New(errcode.BadArguments, "the function of %s must not have the combinator -State or -Merge", t)
	}
	return Resolve(t.State.Function, t.State.Parameters, t.State.Arguments)
}

// mergeSeparately returns an accumulator with one group for each of the encoded states.
func (f *Function) mergeSeparately(states column.Vector) (Accumulator, error) {
	decoder := stateDecoder{stateType: f.StateType}
	decoded, rows, err := decoder.decodeStates(states.(column.StringVector))
	if err != nil {
		return nil, err
	}
	accumulator := f.NewAccumulator()
	accumulator.Grow(states.Len())
	return accumulator, accumulator.MergeStates(rows, decoded)
}

// separateStateCount bounds the groups of mergeSeparately, each of which can take far more memory than its encoded state.
const separateStateCount = 64

// FinalizeStates returns the result of each of the encoded states.
func (f *Function) FinalizeStates(states column.Vector) (column.Vector, error) {
	results := column.NewVector(f.ResultType)
	for start := 0; start < states.Len(); start += separateStateCount {
		count := min(separateStateCount, states.Len()-start)
		accumulator, err := f.mergeSeparately(states.Slice(start, start+count))
		if err != nil {
			return nil, errcode.New(errcode.IncorrectData, "%w: %v", ErrInvalidInput, err)
		}
		results.AppendRange(accumulator.GatherResults(context.Background(), column.FillSequence(nil, count), 1), 0, count)
	}
	return results, nil
}

// CheckStates returns the first row of states, which have type t, that cannot be merged.
func CheckStates(states column.Vector, t *column.Type) (row int, err error) {
	function, err := ResolveState(t)
	for start := 0; start < states.Len() && err == nil; start += separateStateCount {
		end := min(start+separateStateCount, states.Len())
		_, chunkError := function.mergeSeparately(states.Slice(start, end))
		for row = start; row < end && chunkError != nil; row++ {
			if _, err := function.mergeSeparately(states.Slice(row, row+1)); err != nil {
				return row, errcode.New(errcode.IncorrectData, "the value is not a state of %s from Lodestone: %v", t, err)
			}
		}
	}
	return 0, err
}
