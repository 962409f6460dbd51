package plan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

var missingRow = &sql.Literal{Value: uint64(expr.MissingRow)}

// dictionary is the content of a dictionary for one statement, which reads its source once.
type dictionary struct {
	definition *schema.Table
	set        sql.Expression
}

// lookupKind describes one of the functions that read a dictionary.
type lookupKind struct {
	isTest, hasDefault, isNullable bool
	typeName                       string // Of the attribute, as in dictGetUInt64.
}

var lookupTypeNames = strings.Fields("UInt8 UInt16 UInt32 UInt64 Int8 Int16 Int32 Int64 Float32 Float64 Date DateTime UUID IPv4 IPv6 String")

func findLookupKind(name string) (kind lookupKind, isFound bool) {
	rest, isGet := strings.CutPrefix(name, "dictGet")
	if !isGet || rest == "OrNull" {
		return lookupKind{isTest: !isGet, isNullable: isGet}, isGet || name == "dictHas"
	}
	kind.typeName, kind.hasDefault = strings.CutSuffix(rest, "OrDefault")
	return kind, kind.typeName == "" || slices.Contains(lookupTypeNames, kind.typeName)
}

// bindLookup resolves dictGet(dictionary, attribute, key) or one of its variants.
func (b *binder) bindLookup(call *sql.Function, kind lookupKind) (bound, error) {
	keyIndex := 2 - int(column.ToByte(kind.isTest))
	if expected := keyIndex + 1 + int(column.ToByte(kind.hasDefault)); len(call.Arguments) != expected || call.Parameters != nil || call.Distinct {
		return bound{}, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "function %s needs %d arguments", call.Name, expected)
	}
	expressions := slices.Clone(call.Arguments)
	if name, isName := expressions[0].(*sql.Identifier); isName && (len(name.Parts) > 1 || b.aliases[name.Parts[0]] == nil) {
		expressions[0] = &sql.Literal{Value: strings.Join(name.Parts, ".")}
	}
	arguments, err := b.bindEach(expressions)
	if err != nil {
		return bound{}, err
	}
	source, err := b.loadDictionary(arguments[0].value)
	if err != nil {
		return bound{}, err
	}
	row := sql.NewCall(expr.DictionaryRow, source.set)
	keys := source.definition.Columns[:len(source.definition.NamedQuery.KeyNames)]
	elements, err := splitTuple(arguments[keyIndex].value, len(keys), "the key of "+call.Name)
	for index, key := range elements {
		row.Arguments = append(row.Arguments, sql.NewCall(expr.DictionaryKey, key, &sql.Literal{Value: keys[index].Type.String()}))
	}
	var value sql.Expression = sql.NewCall("notEquals", row, missingRow)
	if err == nil && !kind.isTest {
		value, err = b.selectAttributes(source, kind, row, listValues(arguments))
	}
	if err == nil {
		value, err = b.internTree(value)
	}
	return bound{value: value, label: sql.NewCall(call.Name, listLabels(arguments)...)}, err
}

// bindEach is bindList without asterisks.
func (b *binder) bindEach(expressions []sql.Expression) (list []bound, err error) {
	list = make([]bound, len(expressions))
	for index := 0; index < len(list) && err == nil; index++ {
		list[index], err = b.bind(expressions[index])
	}
	return list, err
}

// splitTuple returns count elements of a resolved tuple. One element need not be in a tuple.
func splitTuple(e sql.Expression, count int, subject string) ([]sql.Expression, error) {
	call, isCall := e.(*sql.Function)
	switch {
	case isCall && call.Name == "tuple" && len(call.Arguments) != count:
		return nil, errcode.New(errcode.TypeMismatch, "%s has %d elements, expected %d", subject, len(call.Arguments), count)
	case isCall && call.Name == "tuple":
		return call.Arguments, nil
	case count == 1:
		return []sql.Expression{e}, nil
	}
	elements := make([]sql.Expression, count)
	for index := range elements {
		elements[index] = sql.NewCall("tupleElement", e, &sql.Literal{Value: uint64(index + 1)})
	}
	return elements, nil
}

// selectAttributes returns the value of the attribute that arguments name, or a tuple of several.
func (b *binder) selectAttributes(source *dictionary, kind lookupKind, row sql.Expression, arguments []sql.Expression) (sql.Expression, error) {
	names := sql.GetTupleElements(arguments[1])
	var defaults []sql.Expression
	if kind.hasDefault {
		var err error
		if defaults, err = splitTuple(arguments[3], len(names), "the default"); err != nil {
			return nil, err
		}
	}
	values, tupleType, isMissing := []sql.Expression{}, column.TupleOf(), sql.NewCall("equals", row, missingRow)
	for position, e := range names {
		name, err := b.evaluateString(e, "the attribute of a dictionary")
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(source.definition.Columns, func(c schema.Column) bool { return c.Name == name })
		if index < len(source.definition.NamedQuery.KeyNames) {
			return nil, errcode.New(errcode.BadArguments, "dictionary %s has no attribute %.255q", source.definition.GetQualifiedName(), name)
		}
		t := source.definition.Columns[index].Type.WithLowCardinality(false)
		if typeName, _, _ := strings.Cut(t.String(), "("); kind.typeName != "" && kind.typeName != typeName {
			return nil, errcode.New(errcode.TypeMismatch, "attribute %q has type %s, expected %s", name, t, kind.typeName)
		}
		value := sql.NewCall(expr.DictionaryValue, source.set, &sql.Literal{Value: uint64(index)}, row)
		if kind.hasDefault {
			fallback, err := b.requireCastType(newCast(defaults[position], t), t)
			if err != nil {
				return nil, err
			}
			value = sql.NewCall("if", isMissing, fallback, value)
		} else if kind.isNullable {
			value, t = sql.NewCall("if", isMissing, &sql.Literal{}, value), t.WithNullable(true)
		}
		values, tupleType.Elements, tupleType.FieldNames = append(values, value), append(tupleType.Elements, t), append(tupleType.FieldNames, name)
	}
	if len(values) == 1 {
		return values[0], nil
	}
	return newCast(sql.NewCall("tuple", values...), tupleType), nil
}

// internTree interns the calls and literals that the analyzer has put around interned expressions.
func (b *binder) internTree(e sql.Expression) (sql.Expression, error) {
	if _, isInterned := b.nodes.sizes[e]; isInterned {
		return e, nil
	}
	if literal, isLiteral := e.(*sql.Literal); isLiteral {
		return b.nodes.getLiteral(literal), nil
	}
	call, err := sql.MapChildren(e, b.internTree)
	if err != nil {
		return nil, err
	}
	return b.nodes.getCall(call.(*sql.Function))
}
