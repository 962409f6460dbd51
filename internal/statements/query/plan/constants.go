package plan

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

func (a *analyzer) addConstant(hint string, t *column.Type, value column.Vector) sql.Expression {
	block := &column.Block{RowCount: 1, Vectors: []column.Vector{value}}
	return a.addData(hint, Data{Kind: ConstantData, Fields: []column.Field{{Name: "value", Type: t}}, Block: block})
}

func (b *binder) bindParameter(parameter *sql.Parameter) (bound, error) {
	// Every use of a parameter is the same constant, so that it can match a GROUP BY key.
	name := sql.FormatExpression(parameter)
	if result, ok := b.parameters[name]; ok {
		return result, nil
	}
	t, err := column.ParseType(parameter.Type)
	if err != nil {
		return bound{}, err
	}
	text, valueCount := b.options.Parameters[parameter.Name], 1
	if t.Elements != nil {
		valueCount += strings.Count(text, ",")
	}
	// The literal can have twice the size of the value.
	if err := b.reserveBytes(3 * (len(text) + valueCount*measureLargestDefault(t))); err != nil {
		return bound{}, err
	}
	constant, err := EvaluateParameter(parameter, b.options.Parameters, b.timeZone)
	if err != nil {
		return bound{}, err
	}
	literal := sql.NewIdentifier(string(textvalue.NewLiteralFormatter(t.WithDefaultZone(b.timeZone))(nil, constant.Value, 0)))
	b.parameters[name] = bound{value: b.addConstant(name, t, constant.Value), label: sql.NewCall("_CAST", literal, &sql.Literal{Value: t.String()})}
	return b.parameters[name], nil
}

// EvaluateParameter returns the value of parameter, given the text of each query parameter and the default zone.
func EvaluateParameter(parameter *sql.Parameter, values map[string]string, zoneName string) (expr.Constant, error) {
	text, ok := values[parameter.Name]
	if !ok {
		return expr.Constant{}, errcode.New(errcode.UnknownQueryParameter, "query parameter %s is not set", parameter.Name)
	}
	t, err := column.ParseType(parameter.Type)
	if err != nil {
		return expr.Constant{}, err
	}
	value, err := parseParameter(text, t.WithDefaultZone(zoneName))
	if err != nil {
		return expr.Constant{}, errcode.New(errcode.BadQueryParameter, "value %.100q of query parameter %s is not of type %s: %w", text, parameter.Name, t, err)
	}
	return expr.Constant{Type: t, Value: value}, nil
}

// parseParameter reads text as one field of TabSeparated. The JavaScript client sends a Date as Unix seconds.
func parseParameter(text string, t *column.Type) (column.Vector, error) {
	value := column.NewVector(t)
	if t.Nullable && text == `\N` {
		column.AppendDefaults(value, t, 1)
		return value, nil
	}
	field := []byte(text)
	if len(t.Elements) == 0 {
		field = textvalue.AppendUnescaped(nil, field)
	}
	destination := value
	if nullable, ok := value.(*column.Nullable); ok { // The parser of a nullable type would take the unescaped \N for NULL.
		nullable.Nulls, destination = append(nullable.Nulls, 0), nullable.Values
	}
	return value, textvalue.NewParser(t.WithNullable(false), textvalue.Options{ExpectsUnixSeconds: true, ChecksResolution: true})(destination, field)
}

// subqueryKey identifies a subquery and its use within one SELECT.
type subqueryKey struct {
	textHash [sha256.Size]byte
	rowLimit uint64
}

type subqueryResult struct {
	value       sql.Expression
	nestedCount int // The subqueries inside it.
}

// bindSubquery returns the value that newValue makes of at most rowLimit rows of query. Equal subqueries of one SELECT
// run once, so they have one value and can match a GROUP BY key.
func (b *binder) bindSubquery(query *sql.Select, rowLimit uint64, newValue func(Data) (sql.Expression, error)) (bound, error) {
	b.subqueryCount++
	number := b.subqueryCount
	key := subqueryKey{sha256.Sum256([]byte(sql.FormatExpression(&sql.Subquery{Select: query}))), rowLimit}
	result, ok := b.subqueries[key]
	if !ok {
		data, err := b.collectSubquery(query, rowLimit)
		if err == nil {
			result.value, err = newValue(data)
		}
		if err != nil {
			return bound{}, err
		}
		result.nestedCount = b.subqueryCount - number
		b.subqueries[key] = result
	}
	b.subqueryCount = number + result.nestedCount
	return bound{value: result.value, label: sql.NewIdentifier(fmt.Sprintf("_subquery_%d", number))}, nil
}

// collectSubquery runs query, and reads at most rowLimit of its rows.
func (b *binder) collectSubquery(query *sql.Select, rowLimit uint64) (data Data, err error) {
	if needsOnlyTypes := b.options.NeedsOnlyTypes; rowLimit != unlimitedRows { // The value of a constant can decide a type.
		b.options.NeedsOnlyTypes = false
		defer func() { b.options.NeedsOnlyTypes = needsOnlyTypes }()
	}
	result, err := b.analyzeSubquery(query, b.getSubqueryScope(), false)
	if err != nil {
		return Data{}, err
	}
	if rowLimit != unlimitedRows {
		result.pipeline.addStep(Step{Limit: &Limit{Count: rowLimit}})
	} else {
		result.pipeline.addStep(Step{Distinct: &Distinct{Keys: result.pipeline.Output}})
	}
	data.Fields = b.getFields(result)
	data.Block, err = b.collectRows(result)
	return data, err
}

func (a *analyzer) collectRows(r relation) (*column.Block, error) {
	if a.options.NeedsOnlyTypes {
		return column.NewBlock(a.getFields(r)), nil
	}
	return a.host.Collect(a.ctx, a.optimizePipeline(r.pipeline))
}

// getSubqueryScope returns the WITH items that a subquery sees: all but those that it is a part of.
func (b *binder) getSubqueryScope() *withScope {
	var filter func(*withScope) *withScope
	filter = func(scope *withScope) *withScope {
		if scope == nil {
			return nil
		}
		result := &withScope{parent: filter(scope.parent), settings: scope.settings, isSubquery: scope.isSubquery}
		for _, item := range scope.items {
			if definition := b.aliases[item.Name]; item.Select != nil || definition == nil || !definition.isActive {
				result.items = append(result.items, item)
			}
		}
		return result
	}
	return filter(b.with)
}

func (b *binder) bindScalarSubquery(query *sql.Select) (bound, error) {
	return b.bindSubquery(query, 2, b.addScalarResult)
}

func (b *binder) addScalarResult(data Data) (sql.Expression, error) {
	t, value := data.Fields[0].Type, data.Block.Vectors[0]
	if len(data.Fields) > 1 {
		t, value = column.TupleOf(), &column.Tuple{Fields: data.Block.Vectors}
		for _, field := range data.Fields {
			t.Elements = append(t.Elements, field.Type)
			if sql.QuoteName(field.Name) == field.Name && !slices.Contains(t.FieldNames, field.Name) {
				t.FieldNames = append(t.FieldNames, field.Name)
			}
		}
		if len(t.FieldNames) < len(t.Elements) {
			t.FieldNames = nil
		}
	}
	if !t.Nullable && !t.LowCardinality && len(t.Elements) == 0 {
		t, value = t.WithNullable(true), &column.Nullable{Nulls: make([]uint8, data.Block.RowCount), Values: value}
	}
	switch {
	case data.Block.RowCount > 1:
		return nil, errcode.New(errcode.IncorrectResultOfScalarSubquery, "a scalar subquery returned more than one row")
	case data.Block.RowCount == 0 && !t.Nullable:
		return nil, errcode.New(errcode.IncorrectResultOfScalarSubquery, "a scalar subquery of type %s, which cannot be NULL, returned no row", t)
	case data.Block.RowCount == 0:
		if err := b.reserveBytes(measureLargestDefault(t)); err != nil {
			return nil, err
		}
		column.AppendDefaults(value, t, 1)
	}
	result := b.addConstant("subquery", t, value)
	b.scalarTuples[result] = t.Kind == column.KindTuple && len(data.Fields) == 1
	return result, nil
}

// internCall interns call. It makes a field of one of scalarTuples nullable, because ClickHouse gives such a subquery a nullable type.
// The tuple itself keeps its type, since few functions accept a nullable one.
func (b *binder) internCall(call *sql.Function) (sql.Expression, error) {
	value, err := b.nodes.getCall(call)
	if err != nil || call.Name != "tupleElement" || len(call.Arguments) != 2 || !b.scalarTuples[call.Arguments[0]] {
		return value, err
	}
	types, err := b.getTypes(value)
	if err != nil || types[0].Elements != nil {
		return value, err
	}
	return b.nodes.getCall(sql.NewCall("toNullable", value))
}

func (b *binder) bindExists(query *sql.Select) (bound, error) {
	return b.bindSubquery(query, 1, func(data Data) (sql.Expression, error) {
		return b.nodes.getLiteral(&sql.Literal{Value: uint64(data.Block.RowCount)}), nil
	})
}

// bindSet resolves the right side of IN: a subquery, the name of a table, or an expression.
func (b *binder) bindSet(e sql.Expression) (bound, error) {
	var query *sql.Select
	switch node := e.(type) {
	case *sql.Subquery:
		query = node.Select
	case *sql.Identifier:
		if _, isFound, err := b.findIdentifier(node.Parts); isFound || err != nil || len(node.Parts) > 2 {
			break
		}
		table := sql.TableName{Name: node.Parts[len(node.Parts)-1]}
		if len(node.Parts) == 2 {
			table.Database = node.Parts[0]
		}
		source, err := b.resolveSourceAlias(&sql.TableSource{Table: table})
		if err != nil {
			return bound{}, err
		}
		query = &sql.Select{Columns: []sql.Expression{&sql.Asterisk{}}, From: source}
	}
	if query == nil {
		return b.bind(e)
	}
	return b.bindSubquery(query, unlimitedRows, func(data Data) (sql.Expression, error) {
		data.Kind = SetData
		return b.addData("set", data), nil
	})
}

// evaluateConstant returns the value of a resolved expression. clause names its place for errors.
func (a *analyzer) evaluateConstant(e sql.Expression, clause string) (expr.Constant, error) {
	for _, name := range listNames(e) {
		if !a.constants[name] {
			return expr.Constant{}, errcode.New(errcode.BadArguments, "%s must be constant, but it uses column %s", clause, name)
		}
	}
	if err := a.applyTimeZone(&e); err != nil {
		return expr.Constant{}, err
	}
	options := a.host.GetExpressionOptions()
	options.OnNondeterministic = func() { a.volatileCount++ }
	constant, err := expr.EvaluateConstant(e, options)
	if nullable, ok := constant.Value.(*column.Nullable); ok && err == nil {
		if nullable.Nulls[0] != 0 {
			return expr.Constant{}, errcode.New(errcode.BadArguments, "%s must not be NULL", clause)
		}
		constant = expr.Constant{Type: constant.Type.Base(), Value: nullable.Values}
	}
	return constant, err
}

func (a *analyzer) evaluateNumber(e sql.Expression, clause string) (float64, error) {
	constant, err := a.evaluateConstant(e, clause)
	if err != nil {
		return 0, err
	}
	if kind := constant.Type.Kind; !kind.IsInteger() && !kind.IsFloat() && kind != column.KindDecimal {
		return 0, errcode.New(errcode.BadArguments, "%s has type %s, expected a number", clause, constant.Type)
	}
	value, err := cast.Convert(constant.Value, constant.Type, column.Float64)
	if err != nil {
		return 0, err
	}
	return value.(*column.Fixed[float64]).Values[0], nil
}

func (a *analyzer) evaluateString(e sql.Expression, clause string) (string, error) {
	constant, err := a.evaluateConstant(e, clause)
	if err != nil {
		return "", err
	}
	if constant.Type.Kind != column.KindString {
		return "", errcode.New(errcode.BadArguments, "%s has type %s, expected a String", clause, constant.Type)
	}
	return string(constant.Value.(column.StringVector).Get(0)), nil
}

// evaluateCount returns the value of e, which is unresolved, as a row count. An absent e gives defaultCount.
func (b *binder) evaluateCount(e sql.Expression, clause string, defaultCount uint64) (uint64, error) {
	if e == nil {
		return defaultCount, nil
	}
	resolved, err := b.bind(e)
	if err != nil {
		return 0, err
	}
	number, err := b.evaluateNumber(resolved.value, clause)
	if err != nil {
		return 0, err
	}
	if number < 0 || number != math.Trunc(number) {
		return 0, errcode.New(errcode.BadArguments, "%s is %v, but only a non-negative integer is supported", clause, number)
	}
	constant, err := b.evaluateConstant(newCast(resolved.value, column.UInt64), clause)
	if err != nil {
		return 0, err
	}
	return constant.Value.(*column.Fixed[uint64]).Values[0], nil
}
