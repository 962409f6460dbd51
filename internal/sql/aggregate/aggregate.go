// Package aggregate implements the aggregate functions.
//
// An Accumulator holds the states of one function for all groups in columnar form, and is called once
// for each block. A state is an ordinary column value of Function.StateType: a number for sum, a tuple
// for avg, an array for uniqExact, a string for a sketch. Threads and shards therefore exchange states as ordinary blocks.
package aggregate

import (
	"context"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// Accumulator holds the states of groups that are numbered from 0. It is not safe for concurrent use.
type Accumulator interface {
	// Grow adds empty groups until there are groupCount.
	Grow(groupCount int)
	// Add adds one block of rows. It retains no argument.
	Add(groups *hashtable.Assignment, arguments []column.Vector)
	// GatherStates returns a new vector with the states of the given groups.
	GatherStates(ids []uint32) column.Vector
	// MergeStates merges row i of states into group ids[i]. ids can repeat. An invalid state is an error with
	// code CorruptedData, after which the states of all groups are unspecified.
	MergeStates(ids []uint32, states column.Vector) error
	// GatherResults returns a new vector with the results of the given groups. They are arbitrary if ctx has ended.
	GatherResults(ctx context.Context, ids []uint32, threadCount int) column.Vector
	// SizeBytes returns the memory of the states. It is cheap enough to call for each block.
	SizeBytes() int
}

// stateMover is an Accumulator that can take over large states without copying them.
type stateMover interface {
	moveStates(ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int)
}

// Move merges group sourceIDs[i] of source into group ids[i] of target. Those groups of source must not
// be used again. Concurrent calls can share a source if their sourceIDs are disjoint.
func Move(target Accumulator, ids []uint32, source Accumulator, sourceIDs []uint32, threadCount int) {
	if mover, ok := target.(stateMover); ok {
		mover.moveStates(ids, source, sourceIDs, threadCount)
		return
	}
	if err := target.MergeStates(ids, source.GatherStates(sourceIDs)); err != nil {
		panic(err) // GatherStates returns only valid states.
	}
}

// Function is an aggregate function for particular parameters and argument types.
type Function struct {
	ResultType     *column.Type
	StateType      *column.Type
	NewAccumulator func() Accumulator
	// IsSetSize says that the state is an array, any part of which is a state too, and that the result is the count of its distinct elements.
	IsSetSize bool
	// sortStates, if not nil, puts the sets within states into one order. Their order otherwise follows that of threads and shards.
	sortStates func(states column.Vector) column.Vector
	// slideFrames, if not nil, replaces the accumulator for window frames that overlap much.
	slideFrames     frameEvaluator
	newStateBuilder func() StateBuilder // Optional.
}

// ResetAccumulator returns an accumulator without groups. It can reuse the memory of old, which is one of f or nil.
func (f *Function) ResetAccumulator(old Accumulator) Accumulator {
	if reusable, ok := old.(interface{ reset() }); ok {
		reusable.reset()
		return old
	}
	return f.NewAccumulator()
}

// call is a use of a function without combinators. Its types are neither Nullable nor LowCardinality.
type call struct {
	name       string
	parameters []float64
	types      []*column.Type
}

func (c call) rejectType(index int) error {
	return errcode.New(errcode.IllegalTypeOfArgument, "aggregate function %s does not accept type %s as argument %d",
		c.name, c.types[index], index+1)
}

const unlimited = 1 << 20

type definition struct {
	minimumArguments, maximumArguments int
	maximumParameters                  int
	resolve                            func(call) (*Function, error)
	// neverNull says that a group with only NULL arguments has the result of an empty group, not NULL.
	neverNull       bool
	caseInsensitive bool
}

var definitions map[string]definition

func init() { definitions = buildDefinitions() } // Some functions resolve others, so an initializer would be a cycle.

func buildDefinitions() map[string]definition {
	unary := func(resolve func(call) (*Function, error)) definition {
		return definition{minimumArguments: 1, maximumArguments: 1, resolve: resolve}
	}
	binary := func(resolve func(call) (*Function, error)) definition {
		return definition{minimumArguments: 2, maximumArguments: 2, resolve: resolve}
	}
	counter := func(resolve func(call) (*Function, error), maximumParameters int) definition {
		return definition{
			minimumArguments: 1, maximumArguments: unlimited, maximumParameters: maximumParameters,
			resolve: withSlidingCount(resolve), neverNull: true,
		}
	}
	collector := func(resolve func(call) (*Function, error), maximumParameters int) definition {
		return definition{minimumArguments: 1, maximumArguments: 1, maximumParameters: maximumParameters, resolve: resolve}
	}
	result := map[string]definition{
		"count":           {maximumArguments: 1, resolve: resolveCount, neverNull: true},
		"sum":             unary(resolveSum),
		"avg":             unary(resolveAverage),
		"avgWeighted":     binary(resolveWeightedAverage),
		"min":             unary(resolveExtreme(keepLeast)),
		"max":             unary(resolveExtreme(keepGreatest)),
		"any":             unary(resolveSelection(keepFirst)),
		"anyLast":         unary(resolveSelection(keepLast)),
		"argMin":          binary(resolveSelection(keepLeast)),
		"argMax":          binary(resolveSelection(keepGreatest)),
		"groupBitAnd":     unary(resolveBitwise(bitwiseAnd)),
		"groupBitOr":      unary(resolveBitwise(bitwiseOr)),
		"groupBitXor":     unary(resolveBitwise(bitwiseXor)),
		"varPop":          unary(resolveMoments(computeCovariance(0))),
		"varSamp":         unary(resolveMoments(computeCovariance(1))),
		"stddevPop":       unary(resolveMoments(computeDeviation(0))),
		"stddevSamp":      unary(resolveMoments(computeDeviation(1))),
		"covarPop":        binary(resolveMoments(computeCovariance(0))),
		"covarSamp":       binary(resolveMoments(computeCovariance(1))),
		"corr":            binary(resolveMoments(computeCorrelation)),
		"uniq":            counter(resolveUniq, 0),
		"uniqCombined":    counter(resolveHyperLogLog(combinedPrecision), 1),
		"uniqCombined64":  counter(resolveHyperLogLog(combinedPrecision), 1),
		"uniqHLL12":       counter(resolveHyperLogLog(12), 0),
		"uniqExact":       counter(resolveUniqExact, 0),
		"groupArray":      collector(resolveGroupArray, 1),
		"groupUniqArray":  collector(resolveGroupUniqArray, 1),
		"topK":            collector(resolveTopK, 2),
		"sumWithOverflow": unary(resolveSumWithOverflow),
		funnelName: {
			minimumArguments: 2, maximumArguments: 1 + maximumFunnelSteps, maximumParameters: 1 + len(funnelModes), resolve: resolveFunnel,
		},
	}
	for _, name := range []string{"sum", "min", "max"} {
		result[name+"Map"] = definition{minimumArguments: 1, maximumArguments: 2, resolve: resolveMap(name)}
	}
	for suffix, method := range quantileMethods {
		result["quantile"+suffix] = collector(resolveQuantile(method, false), 1)
		result["median"+suffix] = collector(resolveQuantile(method, false), 0)
		result["quantiles"+suffix] = collector(resolveQuantile(method, true), unlimited)
	}
	for alias, name := range map[string]string{
		"count": "count", "sum": "sum", "avg": "avg", "min": "min", "max": "max", "corr": "corr",
		"any_value": "any", "first_value": "any", "last_value": "anyLast", "array_agg": "groupArray",
		"bit_and": "groupBitAnd", "bit_or": "groupBitOr", "bit_xor": "groupBitXor",
		"var_pop": "varPop", "var_samp": "varSamp", "stddev_pop": "stddevPop", "stddev_samp": "stddevSamp",
		"covar_pop": "covarPop", "covar_samp": "covarSamp",
	} {
		aliased := result[name]
		aliased.caseInsensitive = true
		result[alias] = aliased
	}
	return result
}

// ListNames returns the names of the functions without combinators, in order.
func ListNames() []string { return slices.Sorted(maps.Keys(definitions)) }

func findDefinition(name string) (definition, bool) {
	if found, ok := definitions[name]; ok {
		return found, true
	}
	found := definitions[strings.ToLower(name)]
	return found, found.caseInsensitive
}

// maximumCombinators bounds the suffixes of one name.
const maximumCombinators = 5

// suffixes lists the combinators. Resolve refuses the last by name.
var suffixes = []string{
	"If", "Distinct", "OrNull", "OrDefault", "Array", RespectNullsSuffix, "SimpleState", "State", "Merge", PartialSuffix, FinalSuffix, "ForEach",
}

// splitName returns the name without its last combinator, and that combinator.
func splitName(name string) (inner, suffix string) {
	for _, suffix := range suffixes {
		if inner, ok := strings.CutSuffix(name, suffix); ok {
			return inner, suffix
		}
	}
	return "", ""
}

// IsFunction reports whether name is an aggregate function, possibly with combinators such as -If.
func IsFunction(name string) bool {
	for range maximumCombinators + 1 {
		if _, ok := findDefinition(name); ok {
			return true
		}
		name, _ = splitName(name)
	}
	return false
}

// AddDistinct returns the name of the function that name(DISTINCT ...) calls.
func AddDistinct(name string) string {
	if inner, suffix := splitName(name); suffix == "If" {
		return inner + "DistinctIf"
	}
	return name + "Distinct"
}

// Resolve returns the function name(parameters)(arguments of the given types).
func Resolve(name string, parameters []float64, types []*column.Type) (*Function, error) {
	if !IsFunction(name) {
		return nil, errcode.New(errcode.UnknownFunction, "aggregate function %.100q is unknown or not supported", name)
	}
	if found, ok := findDefinition(name); ok {
		return found.resolveNullable(call{name: name, parameters: parameters, types: types})
	}
	inner, suffix := splitName(name)
	innerCall := call{name: inner, parameters: parameters, types: types}
	switch suffix {
	case "If":
		return resolveIf(innerCall)
	case "Distinct":
		return resolveDistinct(innerCall)
	case "OrNull", "OrDefault":
		return resolveOrEmpty(innerCall, suffix == "OrNull")
	case "Array":
		return resolveArray(innerCall)
	case "State":
		return resolveState(innerCall)
	case "SimpleState":
		return resolveSimpleState(innerCall)
	case PartialSuffix:
		return resolvePartial(innerCall)
	case FinalSuffix:
		return resolveFinal(innerCall)
	case "Merge":
		return resolveMerge(innerCall)
	case RespectNullsSuffix:
		return resolveRespectNulls(innerCall)
	}
	return nil, errcode.New(errcode.NotImplemented, "the combinator -%s of aggregate function %s is not supported", suffix, name)
}

// resolveNullable resolves c, whose types can be Nullable. Rows with a NULL argument are skipped.
func (d definition) resolveNullable(c call) (*Function, error) {
	if len(c.types) < d.minimumArguments || len(c.types) > d.maximumArguments {
		return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "aggregate function %s does not accept %d arguments", c.name, len(c.types))
	}
	if len(c.parameters) > d.maximumParameters {
		return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "aggregate function %s does not accept %d parameters", c.name, len(c.parameters))
	}
	isNullable, isNull := false, false
	c.types = slices.Clone(c.types)
	for index, t := range c.types {
		isNullable, isNull = isNullable || t.Nullable, isNull || t.Kind == column.KindNothing
		c.types[index] = RemoveLowCardinality(t.Base())
	}
	if isNull && !d.neverNull {
		return newNullFunction(), nil
	}
	function, err := d.resolve(c)
	if err != nil || !isNullable {
		return function, err
	}
	if kind := function.ResultType.Kind; !d.neverNull && kind != column.KindArray && kind != column.KindMap {
		function = replaceEmptyResult(function, true)
	}
	return filterRows(function, false), nil
}

// RemoveLowCardinality returns t without LowCardinality at any level.
func RemoveLowCardinality(t *column.Type) *column.Type {
	result := *t
	result.LowCardinality, result.Elements = false, nil
	for _, element := range t.Elements {
		result.Elements = append(result.Elements, RemoveLowCardinality(element))
	}
	return &result
}

// growFilled is hashtable.Grow with fill as the value of the new elements.
func growFilled[T any](values []T, length int, fill T) []T {
	start := len(values)
	values = hashtable.Grow(values, length)
	for index := start; index < length; index++ {
		values[index] = fill
	}
	return values
}

func gatherFixed[T column.Scalar](values []T, ids []uint32) *column.Fixed[T] {
	return &column.Fixed[T]{Values: column.GatherValues(nil, values, ids)}
}

// assignElements returns the assignment of the used elements of row i of array to group ids[i].
func assignElements(ids []uint32, array *column.Array) *hashtable.Assignment {
	runEnds := make([]uint32, len(ids))
	for row := range runEnds {
		runEnds[row] = array.Offsets[row+1] - array.Offsets[0]
	}
	return &hashtable.Assignment{RowCount: int(array.Offsets[len(ids)] - array.Offsets[0]), IDs: ids, RunEnds: runEnds}
}

// getStorageType returns the number type with the representation of t, or nil if there is none.
func getStorageType(t *column.Type) *column.Type {
	if kind := findNumberKind(column.NewVector(t)); kind != column.KindNothing {
		return &column.Type{Kind: kind}
	}
	return nil
}

// findNumberKind returns the kind of the machine numbers in vector, or KindNothing.
func findNumberKind(vector column.Vector) column.Kind {
	switch vector.(type) {
	case *column.Fixed[uint8]:
		return column.KindUInt8
	case *column.Fixed[uint16]:
		return column.KindUInt16
	case *column.Fixed[uint32]:
		return column.KindUInt32
	case *column.Fixed[uint64]:
		return column.KindUInt64
	case *column.Fixed[int8]:
		return column.KindInt8
	case *column.Fixed[int16]:
		return column.KindInt16
	case *column.Fixed[int32]:
		return column.KindInt32
	case *column.Fixed[int64]:
		return column.KindInt64
	case *column.Fixed[float32]:
		return column.KindFloat32
	case *column.Fixed[float64]:
		return column.KindFloat64
	}
	return column.KindNothing
}

// numberConstructors holds one constructor for each number kind, in the order of column.Kind from KindUInt8.
type numberConstructors[C any] [column.KindFloat64 - column.KindUInt8 + 1]C

// get returns the constructor for the representation of t, which getStorageType accepts.
func (n *numberConstructors[C]) get(t *column.Type) C {
	return n[getStorageType(t).Kind-column.KindUInt8]
}

func isNumber(t *column.Type) bool {
	return t.Kind.IsInteger() || t.Kind.IsFloat() || t.Kind == column.KindDecimal
}
