// Package expr compiles SQL expressions into vectorized programs, and decides from the minimum and maximum
// of the inputs whether a condition can be true.
//
// The caller resolves aliases, aggregates, subqueries and parameters first. Package function binds each call,
// and package graph runs the result.
package expr

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/function"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// Constant is a typed value.
type Constant struct {
	Type  *column.Type
	Value column.Vector // One row.
}

// Set holds the rows on the right side of IN.
type Set = function.Set

// SetIndex is the hash table of a Set that holds a dictionary.
type SetIndex = function.SetIndex

// The functions with which the planner writes the lookups in a dictionary.
const (
	DictionaryKey   = function.DictionaryKey
	DictionaryRow   = function.DictionaryRow
	DictionaryValue = function.DictionaryValue
	MissingRow      = function.MissingRow
)

// Options holds what an expression can refer to besides its inputs.
type Options struct {
	// OnNondeterministic, if not nil, is called by EvaluateConstant if another call can return another value.
	OnNondeterministic func()

	// Now is the result of now(). Zero means the time of each evaluation.
	Now                      time.Time
	Database, User, HostName string
	// Constants and Sets are the values of identifiers.
	Constants map[string]Constant
	Sets      map[string]Set
	// Resources is nil outside a query, where fixed limits apply.
	Resources *Resources
	// ChecksOverflow makes each step that would wrap or saturate fail with ErrOverflow.
	ChecksOverflow bool
	// FunctionVersion is that of a stored expression. Zero means schema.CurrentFunctionVersion.
	FunctionVersion int
	// IsTableExpression sets function.Builder.IsTableExpression. A FunctionVersion implies it, except with IsQueryExpression.
	IsTableExpression, IsQueryExpression bool
}

// ErrOverflow is the error of Options.ChecksOverflow.
var ErrOverflow = function.ErrOverflow

// FunctionInfo describes one name of a scalar function.
type FunctionInfo = function.Info

// ListFunctions returns the scalar functions, sorted by name.
func ListFunctions() []FunctionInfo { return function.List() }

// IsFunction reports whether name is a scalar function, or a result of QualifyByVersion for one.
func IsFunction(name string) bool { return function.Exists(strings.TrimSuffix(name, version4Suffix)) }

// Compile compiles one expression. An identifier matches an input by its dotted name.
func Compile(expression sql.Expression, inputs []column.Field, options Options) (*Program, error) {
	return CompileAll([]sql.Expression{expression}, inputs, options)
}

// CompileAll compiles expressions into one program that computes their common subexpressions once.
func CompileAll(expressions []sql.Expression, inputs []column.Field, options Options) (*Program, error) {
	c := newCompiler(inputs, options)
	return c.finish(c.compileList(expressions)...)
}

// CompileAs compiles an expression and converts its result to t as CAST does.
func CompileAs(expression sql.Expression, t *column.Type, inputs []column.Field, options Options) (*Program, error) {
	c := newCompiler(inputs, options)
	if literal, ok := expression.(*sql.Literal); ok && literal.Text != "" && t.Kind == column.KindDecimal {
		expression = &sql.Literal{Value: literal.Text}
	}
	return c.finish(c.builder.Convert(c.compile(expression), t))
}

// CompileFilter compiles a condition. The output is a UInt8 that is 1 where the condition is true, and 0 where
// it is false or NULL.
func CompileFilter(condition sql.Expression, inputs []column.Field, options Options) (*Program, error) {
	c := newCompiler(inputs, options)
	return c.finish(c.builder.ToFilter(c.compileList(splitConjunction(condition))...))
}

func splitConjunction(condition sql.Expression) []sql.Expression {
	if call, ok := condition.(*sql.Function); ok && call.Name == "and" && len(call.Arguments) > 1 {
		return call.Arguments
	}
	return []sql.Expression{condition}
}

// EvaluateConstant returns the value of an expression without inputs.
func EvaluateConstant(expression sql.Expression, options Options) (Constant, error) {
	program, err := Compile(expression, nil, options)
	if err != nil {
		return Constant{}, err
	}
	defer program.Release()
	if options.OnNondeterministic != nil && !program.IsDeterministic() {
		options.OnNondeterministic()
	}
	value, err := program.Evaluate(&column.Block{RowCount: 1})
	return Constant{program.Type(), value}, err
}

// EvaluateText returns the value of a constant expression as one row of type t. It refuses a value that t
// cannot hold, except that a time loses the resolution that t lacks.
func EvaluateText(text string, t *column.Type) (column.Vector, error) {
	expression, err := sql.ParseExpression(text)
	if err != nil {
		return nil, err
	}
	return EvaluateAs(expression, t, Options{})
}

// EvaluateAs is EvaluateText for a parsed expression.
func EvaluateAs(expression sql.Expression, t *column.Type, options Options) (column.Vector, error) {
	constant, err := EvaluateConstant(expression, options)
	if err != nil {
		return nil, err
	}
	if from := constant.Type; from.Kind.IsTemporal() && t.Kind.IsTemporal() {
		truncated := &column.Type{Kind: column.KindDateTime64, Scale: min(from.Scale, t.Scale), TimeZone: t.TimeZone, Nullable: from.Nullable}
		if cast.IsDate(t) {
			truncated = column.Date32.WithNullable(from.Nullable)
		}
		if constant.Value, err = cast.Convert(constant.Value, from, truncated); err != nil {
			return nil, err
		}
		constant.Type = truncated
	}
	_, reservation := options.Resources.newBudget()
	defer reservation.Release()
	if err := reservation.Reserve(cast.EstimateResultBytes(constant.Value, constant.Type, t)); err != nil {
		return nil, err
	}
	return cast.ConvertInserted(constant.Value, constant.Type, t)
}

// AcceptFailedRows names the planner's function that is 1 where its argument, a condition, is true or fails.
const AcceptFailedRows = "#acceptFailedRows"

// CastWithSaturation names the planner's CAST that gives a date or a time outside the range of the type the nearest value.
const CastWithSaturation = "#castWithSaturation"

// maximumResultTypeCount bounds a nested tuple, which can double with each subquery.
const maximumResultTypeCount = 1 << 14

// compiler walks a syntax tree. Errors accumulate in the builder.
type compiler struct {
	builder     *function.Builder
	reservation Reservation
	options     Options
	inputs      []*graph.Node
	probe       *zoneProbe // Set for ApplyTimeZone.
	// names and compiled belong to the innermost lambda, which outer encloses. compiled keeps a tree with shared nodes linear.
	outer    *compiler
	names    map[string]*graph.Node
	compiled map[sql.Expression]*graph.Node
}

func newCompiler(inputs []column.Field, options Options) *compiler {
	environment := function.Environment{Now: options.Now, Database: options.Database, User: options.User, HostName: options.HostName}
	budget, reservation := options.Resources.newBudget()
	c := &compiler{
		builder:     function.NewBuilder(environment, budget),
		reservation: reservation,
		options:     options,
		names:       make(map[string]*graph.Node, len(inputs)),
		compiled:    map[sql.Expression]*graph.Node{},
	}
	c.builder.ChecksOverflow = options.ChecksOverflow
	c.builder.Version = cmp.Or(options.FunctionVersion, schema.CurrentFunctionVersion)
	c.builder.IsTableExpression = options.IsTableExpression || options.FunctionVersion != 0 && !options.IsQueryExpression
	for _, input := range inputs {
		c.inputs = append(c.inputs, graph.NewParameter(input.Type))
	}
	for index, input := range slices.Backward(inputs) {
		c.names[input.Name] = c.inputs[index]
	}
	return c
}

func (c *compiler) finish(outputs ...*graph.Node) (*Program, error) {
	if err := c.builder.Err(); err != nil {
		return nil, err
	}
	for _, output := range outputs {
		if output.Annotation != nil {
			return nil, errcode.New(errcode.NotImplemented, "an interval, a lambda or a set cannot be the result of an expression")
		}
		if function.CountTypes(output.Type, maximumResultTypeCount) == maximumResultTypeCount {
			return nil, errcode.New(errcode.TooDeepAST, "the type of an expression has %d or more elements", maximumResultTypeCount)
		}
	}
	program := &Program{
		inputs: c.inputs, outputs: outputs, isDeterministic: !c.builder.DependsOnEnvironment, isRepeatable: !c.builder.DependsOnTime,
		resources: c.options.Resources, reservation: c.reservation, dependsOnSession: c.builder.DependsOnSession, timeZones: c.builder.TimeZones,
		dependsOnEnvironment: c.builder.DependsOnEnvironment, dependsOnUser: c.builder.DependsOnUser, outdatedFunctions: c.builder.OutdatedFunctions,
	}
	for _, node := range graph.Sort(outputs, nil) {
		if node.FoldError != nil {
			return nil, node.FoldError
		}
		program.isDeterministic = program.isDeterministic && !node.IsVolatile
		program.isRepeatable = program.isRepeatable && !node.IsVolatile
		if node.Operands == nil && node.NewKernel == nil && !node.IsConstant() {
			program.usedInputs = append(program.usedInputs, slices.Index(c.inputs, node))
		}
	}
	slices.Sort(program.usedInputs)
	return program, nil
}

func (c *compiler) compileList(expressions []sql.Expression) []*graph.Node {
	nodes := make([]*graph.Node, len(expressions))
	for index, expression := range expressions {
		nodes[index] = c.compile(expression)
	}
	return nodes
}

func (c *compiler) compile(expression sql.Expression) *graph.Node {
	if c.compiled[expression] == nil {
		c.compiled[expression] = c.build(expression)
	}
	return c.compiled[expression]
}

func (c *compiler) build(expression sql.Expression) *graph.Node {
	switch e := expression.(type) {
	case *sql.Literal:
		return c.builder.NewLiteral(e.Value)
	case *sql.Alias:
		return c.compile(e.Expression)
	case *sql.Identifier:
		return c.resolve(e.Parts)
	case *sql.Lambda:
		return function.NewAnnotated(&function.Lambda{ParameterCount: len(e.Parameters), Build: c.bindLambda(e)})
	case *sql.Function:
		if e.Name == CastWithSaturation && len(e.Arguments) == 2 {
			return c.builder.CastWithSaturation(c.compile(e.Arguments[0]), c.compile(e.Arguments[1]))
		}
		if e.Name == AcceptFailedRows && len(e.Arguments) == 1 {
			return c.builder.AcceptFailedRows(c.compile(e.Arguments[0]))
		}
		if e.Parameters == nil && !e.Distinct {
			return c.buildCall(e)
		}
	}
	return c.builder.Fail(errcode.New(errcode.NotImplemented, "%s is not supported in this position", sql.FormatExpression(expression)))
}

func (c *compiler) resolve(parts []string) *graph.Node {
	for length := len(parts); length > 0; length-- {
		if node := c.findName(strings.Join(parts[:length], ".")); node != nil {
			for _, field := range parts[length:] {
				node = c.builder.Call("tupleElement", node, c.builder.NewLiteral(field))
			}
			return node
		}
	}
	return c.builder.Fail(errcode.New(errcode.UnknownIdentifier, "unknown identifier %s", strings.Join(parts, ".")))
}

func (c *compiler) findName(name string) *graph.Node {
	if c.names[name] != nil {
		return c.names[name]
	}
	if c.outer != nil {
		return c.outer.findName(name)
	}
	if constant, ok := c.options.Constants[name]; ok {
		c.names[name] = graph.NewConstant(constant.Type, constant.Value)
	} else if set, ok := c.options.Sets[name]; ok {
		c.names[name] = function.NewAnnotated(set)
	}
	return c.names[name]
}

func (c *compiler) bindLambda(lambda *sql.Lambda) func([]*graph.Node) *graph.Node {
	return func(parameters []*graph.Node) *graph.Node {
		inner := &compiler{builder: c.builder, options: c.options, probe: c.probe, outer: c, names: map[string]*graph.Node{}, compiled: map[sql.Expression]*graph.Node{}}
		for index, name := range lambda.Parameters {
			inner.names[name] = parameters[index]
		}
		return inner.compile(lambda.Body)
	}
}
