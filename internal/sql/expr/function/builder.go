// Package function implements the scalar SQL functions, with the result types and values of ClickHouse.
//
// A function is a binder: it checks the types of its arguments and adds nodes to a graph, either a kernel of
// its own or calls of other functions. Binding happens once for each query, so a kernel is specialized for
// its types and constants. Unless a definition opts out, the Builder handles NULL and LowCardinality around
// the binder, which then sees plain types only.
package function

import (
	"encoding/binary"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// Node is a typed expression.
type Node = graph.Node

// Environment holds what functions such as now and currentUser return.
type Environment struct {
	Now                      time.Time // Zero means the time of each evaluation.
	Database, User, HostName string
}

// Lambda is the annotation of a lambda argument.
type Lambda struct {
	ParameterCount int
	// Build returns the body for the given parameters.
	Build func(parameters []*Node) *Node
}

// Set holds the rows on the right side of IN. It can contain duplicates.
type Set struct {
	Types []*column.Type
	Block *column.Block
	Index *SetIndex // Set for a dictionary.
}

// NewAnnotated returns an argument that is a *Lambda or a Set.
func NewAnnotated(annotation any) *Node { return &Node{Type: column.Nothing, Annotation: annotation} }

// Builder adds calls to a graph and shares equal ones. Like a bufio.Writer, it keeps its first error:
// after a failure its methods return NULL nodes, and the caller checks Err once.
type Builder struct {
	environment Environment
	budget      *graph.Budget
	err         error
	name        string // The function that the user called, for error messages.
	nodeIDs     map[*Node]uint32
	memoized    map[string]memoizedNode
	literals    map[any]*Node
	// DependsOnEnvironment is set once a result depends on the time, the session or the node.
	DependsOnEnvironment bool
	// DependsOnSession is set once a result depends on the Database, the User or the HostName of the environment.
	DependsOnSession bool
	// DependsOnUser is set once a result depends on the User of the environment.
	DependsOnUser bool
	// DependsOnTime is set once a result depends on the current time.
	DependsOnTime bool
	// TimeZones lists the time zones that arguments have named.
	TimeZones []string
	// DefaultZone is the zone of times whose type names none, for the calls that follow. Empty means UTC.
	DefaultZone string
	// DefaultZoneUseCount grows with each call whose result can depend on a DefaultZone other than UTC.
	DefaultZoneUseCount int
	// ChecksOverflow makes each step that would wrap or saturate fail with ErrOverflow.
	ChecksOverflow bool
	// Version is the function version, such as schema.CurrentFunctionVersion.
	Version int
	// OutdatedFunctions lists the functions whose results can differ from those of the current version. See omitsCorrection.
	OutdatedFunctions []string
	// IsTableExpression makes a comparison and IN accept a Unix time of ambiguous unit, so that a stored definition compiles.
	IsTableExpression bool
}

type memoizedNode struct {
	node            *Node
	usesDefaultZone bool
}

// NewBuilder returns a builder for one graph, whose nodes and constants budget holds.
func NewBuilder(environment Environment, budget *graph.Budget) *Builder {
	return &Builder{
		environment: environment,
		budget:      budget,
		Version:     schema.CurrentFunctionVersion,
		nodeIDs:     map[*Node]uint32{},
		memoized:    map[string]memoizedNode{},
		literals:    map[any]*Node{},
	}
}

// Err returns the first error.
func (b *Builder) Err() error { return b.err }

// Fail records err and returns a NULL node.
func (b *Builder) Fail(err error) *Node {
	if b.err == nil {
		b.err = err
	}
	return b.NewLiteral(nil)
}

func (b *Builder) fail(code errcode.Code, format string, arguments ...any) *Node {
	return b.Fail(errcode.New(code, "function %s: "+format, append([]any{b.name}, arguments...)...))
}

// refuseTypes reports that the function is not defined for the types of arguments.
func (b *Builder) refuseTypes(arguments ...*Node) *Node {
	return b.fail(errcode.IllegalTypeOfArgument, "unsupported argument types %v", listTypes(arguments))
}

// Call returns the node for name(arguments...).
func (b *Builder) Call(name string, arguments ...*Node) *Node {
	defer func(previous string) { b.name = previous }(b.name)
	b.name = name
	return b.call(name, arguments...)
}

func (b *Builder) call(name string, arguments ...*Node) *Node {
	d := b.findDefinition(name)
	switch {
	case b.err != nil:
		return b.Fail(b.err)
	case d == nil:
		return b.Fail(errcode.New(errcode.UnknownFunction, "function %s is unknown or not supported", name))
	case len(arguments) < d.minimum || len(arguments) > d.maximum:
		return b.fail(errcode.NumberOfArgumentsDoesntMatch, "%d arguments, expected %s", len(arguments), d.describeArity())
	}
	for _, argument := range arguments {
		if argument.Annotation != nil && d.flags&getRequiredFlag(argument.Annotation) == 0 {
			return b.fail(errcode.IllegalTypeOfArgument, "an argument cannot be a lambda, an interval or a set")
		}
	}
	return b.memoize(d.name, arguments, func() *Node { return b.bindLowCardinality(d, slices.Clone(arguments)) })
}

// memoize returns the result of build, which is called once for each label and operands.
func (b *Builder) memoize(label string, operands []*Node, build func() *Node) *Node {
	key := append([]byte(label), 0, byte(b.Version))
	for _, operand := range operands {
		id, ok := b.nodeIDs[operand]
		if !ok {
			id = uint32(len(b.nodeIDs))
			b.nodeIDs[operand] = id
		}
		key = binary.LittleEndian.AppendUint32(key, id)
	}
	if b.DefaultZone != "" { // No label begins with a zero byte.
		key = slices.Concat([]byte("\x00"+b.DefaultZone+"\x00"), key)
	}
	entry, ok := b.memoized[string(key)]
	if !ok {
		b.hold(nodeBytes + len(key))
		previousUseCount := b.DefaultZoneUseCount
		entry.node = build()
		entry.usesDefaultZone = b.DefaultZoneUseCount != previousUseCount
		b.memoized[string(key)] = entry
	} else if entry.usesDefaultZone {
		b.DefaultZoneUseCount++
	}
	return entry.node
}

// bindLowCardinality applies ClickHouse's rule: a result is LowCardinality if its only variable argument is.
func (b *Builder) bindLowCardinality(d *definition, arguments []*Node) *Node {
	if d.flags&handlesLowCardinality != 0 {
		return b.bindNullable(d, arguments)
	}
	hasLowCardinality, hasPlainVariable, variableCount := false, false, 0
	for index, argument := range arguments {
		if argument.Annotation != nil && argument.Operands == nil {
			set, isSet := argument.Annotation.(Set)
			hasPlainVariable = hasPlainVariable || isSet && set.Block.Vectors != nil // Unlike (), a subquery is no constant.
			continue
		}
		hasLowCardinality = hasLowCardinality || argument.Type.LowCardinality
		if !argument.IsConstant() {
			variableCount++
			hasPlainVariable = hasPlainVariable || !argument.Type.LowCardinality
		}
		if argument.Annotation == nil {
			arguments[index] = b.retype(argument, removeLowCardinality(argument.Type))
		}
	}
	result := b.bindNullable(d, arguments)
	if hasLowCardinality && !hasPlainVariable && variableCount <= 1 && d.flags&dropsLowCardinality == 0 &&
		result.Annotation == nil && canBeLowCardinality(result.Type) {
		return b.retype(result, result.Type.WithLowCardinality(true))
	}
	return result
}

func canBeLowCardinality(t *column.Type) bool {
	return t.Kind != column.KindNothing && t.Kind != column.KindDecimal && t.Kind != column.KindDateTime64 &&
		t.Kind < column.KindEnum8
}

func removeLowCardinality(t *column.Type) *column.Type {
	if t.Elements == nil {
		return t.WithLowCardinality(false)
	}
	result := *t
	result.Elements = column.MapSlice(t.Elements, removeLowCardinality)
	return &result
}

// bindNullable makes the result NULL where an argument is. Such a row cannot raise an error.
func (b *Builder) bindNullable(d *definition, arguments []*Node) *Node {
	if d.flags&handlesNulls != 0 {
		return d.bind(b, arguments)
	}
	var masks []*Node
	originals := slices.Clone(arguments)
	for index, argument := range arguments {
		if isNullLiteral(argument) {
			return b.NewLiteral(nil)
		}
		if argument.Type.Nullable {
			masks = append(masks, b.getNullMask(argument))
			arguments[index] = b.unwrap(argument)
		}
	}
	if masks == nil {
		return d.bind(b, arguments)
	}
	result, isNull := d.bind(b, slices.Clone(arguments)), b.combine(disjunction, masks...)
	switch {
	case result.Annotation != nil:
		return b.fail(errcode.IllegalTypeOfArgument, "a Nullable argument is not supported")
	case result.Type.Kind >= column.KindArray: // It cannot be NULL, so a NULL argument counts as its default.
		return d.bind(b, column.MapSlice(originals, func(argument *Node) *Node {
			if !argument.Type.Nullable {
				return argument
			}
			return b.call("assumeNotNull", argument)
		}))
	}
	if isAlwaysNull, _ := peekMask(isNull); isAlwaysNull && !result.IsConstant() {
		// No argument is computed, so none can fail. The result is not a constant in ClickHouse.
		return b.call("materialize", newDefault(result.Type.WithNullable(true)))
	}
	return b.addNulls(b.guard(result, func() *Node { return b.invert(isNull) }, graph.Evaluated{}.Add(arguments...)), isNull)
}

// apply adds a node for operation.
func (b *Builder) apply(t *column.Type, operation graph.Operation, operands ...*Node) *Node {
	typeCount := CountTypes(t, maximumTypeCount)
	if typeCount == maximumTypeCount {
		return b.fail(errcode.TooDeepAST, "the result type has %d or more elements", maximumTypeCount)
	}
	if !b.hold(nodeBytes + vectorBytes*typeCount + 8*len(operands)) {
		return b.Fail(b.err)
	}
	return graph.Apply(b.budget, t, operation, operands...)
}

const (
	// nodeBytes stands for a node or its entry in memoized, and vectorBytes for an empty vector.
	nodeBytes   = 256
	vectorBytes = 64
	// maximumTypeCount bounds a nested tuple, which can double with each call. A list after IN is a tuple too.
	maximumTypeCount = 1 << 20
)

// hold accounts memory of the graph, and reports whether building can continue.
func (b *Builder) hold(sizeBytes int) bool {
	if b.err == nil {
		b.err = b.budget.Hold(sizeBytes)
	}
	return b.err == nil
}

// retype changes the type of node to one with the same vectors and order.
func (b *Builder) retype(node *Node, t *column.Type) *Node {
	if b.err != nil || node.Type.Equal(t) && node.Annotation == nil {
		return node
	}
	return b.memoize("retype "+t.String(), []*Node{node}, func() *Node { return graph.Apply(b.budget, t, graph.Operation{}, node) })
}

func listTypes(nodes []*Node) []*column.Type {
	return column.MapSlice(nodes, func(node *Node) *column.Type { return node.Type })
}
