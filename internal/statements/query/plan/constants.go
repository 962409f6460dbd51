package plan

import (
	"fmt"
	"math"
	"slices"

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
	constant, err := EvaluateParameter(parameter, b.options.Parameters)
	if err != nil {
		return bound{}, err
	}
	t, value := constant.Type, constant.Value
	// Every use of a parameter is the same constant, so that it can match a GROUP BY key.
	name := sql.FormatExpression(parameter)
	if !b.constants[name] {
		b.addConstant(name, t, value)
	}
	literal := sql.NewIdentifier(string(textvalue.NewLiteralFormatter(t)(nil, value, 0)))
	return bound{value: b.nodes.getIdentifier(name), label: sql.NewCall("_CAST", literal, &sql.Literal{Value: t.String()})}, nil
}

// EvaluateParameter returns the value of parameter, given the text of each query parameter.
func EvaluateParameter(parameter *sql.Parameter, values map[string]string) (expr.Constant, error) {
	text, ok := values[parameter.Name]
	if !ok {
		return expr.Constant{}, errcode.New(errcode.UnknownQueryParameter, "query parameter %s is not set", parameter.Name)
	}
	t, err := column.ParseType(parameter.Type)
	if err != nil {
		return expr.Constant{}, err
	}
	value, err := parseParameter(text, t)
	if err != nil {
		return expr.Constant{}, errcode.New(errcode.BadQueryParameter, "value %.100q of query parameter %s is not of type %s: %w", text, parameter.Name, t, err)
	}
	return expr.Constant{Type: t, Value: value}, nil
}

// parseParameter reads text as one field of TabSeparated.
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
	return value, textvalue.NewParser(t, textvalue.Options{})(value, field)
}

// collectSubquery runs query, and reads at most rowLimit of its rows.
func (b *binder) collectSubquery(query *sql.Select, rowLimit uint64) (data Data, label sql.Expression, err error) {
	b.subqueryCount++
	label = sql.NewIdentifier(fmt.Sprintf("_subquery_%d", b.subqueryCount))
	result, err := b.analyzeSubquery(query, b.getSubqueryScope())
	if err != nil {
		return Data{}, nil, err
	}
	if rowLimit != unlimitedRows {
		result.pipeline.addStep(Step{Limit: &Limit{Count: rowLimit}})
	} else {
		result.pipeline.addStep(Step{Distinct: &Distinct{Keys: result.pipeline.Output}})
	}
	data.Fields = b.getFields(result)
	data.Block, err = b.host.Collect(b.ctx, optimizePipeline(result.pipeline))
	return data, label, err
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
	data, label, err := b.collectSubquery(query, 2)
	if err != nil {
		return bound{}, err
	}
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
		return bound{}, errcode.New(errcode.IncorrectResultOfScalarSubquery, "a scalar subquery returned more than one row")
	case data.Block.RowCount == 0 && !t.Nullable:
		return bound{}, errcode.New(errcode.IncorrectResultOfScalarSubquery, "a scalar subquery of type %s, which cannot be NULL, returned no row", t)
	case data.Block.RowCount == 0:
		column.AppendDefaults(value, t, 1)
	}
	return bound{value: b.addConstant("subquery", t, value), label: label}, nil
}

func (b *binder) bindExists(query *sql.Select) (bound, error) {
	data, label, err := b.collectSubquery(query, 1)
	if err != nil {
		return bound{}, err
	}
	return bound{value: b.nodes.getLiteral(&sql.Literal{Value: uint64(data.Block.RowCount)}), label: label}, nil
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
		query = &sql.Select{Columns: []sql.Expression{&sql.Asterisk{}}, From: &sql.TableSource{Table: table}}
	}
	if query == nil {
		return b.bind(e)
	}
	data, label, err := b.collectSubquery(query, unlimitedRows)
	if err != nil {
		return bound{}, err
	}
	data.Kind = SetData
	return bound{value: b.addData("set", data), label: label}, nil
}

// evaluateConstant returns the value of a resolved expression. clause names its place for errors.
func (a *analyzer) evaluateConstant(e sql.Expression, clause string) (expr.Constant, error) {
	for _, name := range listNames(e) {
		if !a.constants[name] {
			return expr.Constant{}, errcode.New(errcode.BadArguments, "%s must be constant, but it uses column %s", clause, name)
		}
	}
	constant, err := expr.EvaluateConstant(e, a.host.GetExpressionOptions())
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
