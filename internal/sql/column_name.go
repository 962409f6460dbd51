package sql

import "strings"

// ColumnName returns the name that ClickHouse gives a result column with the expression e.
// An identifier keeps its qualifiers.
func ColumnName(e Expression) string {
	var f formatter
	f.writeColumnName(e)
	return f.String()
}

func (f *formatter) writeColumnName(e Expression) {
	switch node := e.(type) {
	case *Literal:
		if text, ok := node.Value.(string); ok { // A name keeps bytes that are not UTF-8.
			f.write("'", stringEscaper.Replace(text), "'")
		} else {
			f.write(formatValue(node.Value))
		}
	case *Identifier:
		f.write(strings.Join(node.Parts, "."))
	case *Alias:
		f.write(node.Name)
	case *Lambda:
		f.write("lambda(tuple(", strings.Join(node.Parameters, ", "), "), ")
		f.writeColumnName(node.Body)
		f.write(")")
	case *Function:
		f.writeCallName(node)
	case *WindowCall:
		f.writeCallName(&node.Function)
		f.writeOver(node, windowSpelling{quoteName: func(name string) string { return name }, writeChild: f.writeColumnName})
	default:
		f.writeExpression(e, 0)
	}
}

func (f *formatter) writeCallName(call *Function) {
	writeNames := func(opening string, elements []Expression, closing string) {
		f.write(opening)
		writeList(f, elements, ", ", f.writeColumnName)
		f.write(closing)
	}
	switch {
	case isPlainCall(call, "array"):
		if literal, isLiteral := unifyArrayLiteral(call); isLiteral {
			f.writeLiteralName(literal)
		} else {
			writeNames("[", call.Arguments, "]")
		}
		return
	case !isPlainCall(call, "tuple"):
		f.write(call.Name)
	}
	if call.Distinct {
		f.write("Distinct")
	}
	if call.Parameters != nil {
		writeNames("(", call.Parameters, ")")
	}
	if isOnlyAsterisk(call.Arguments) && strings.EqualFold(call.Name, "count") {
		f.write("()")
	} else {
		writeNames("(", call.Arguments, ")")
	}
}

// writeLiteralName writes a result of unifyArrayLiteral, whose nested arrays are already unified.
func (f *formatter) writeLiteralName(e Expression) {
	array, isArray := e.(*Function)
	if !isArray {
		f.writeColumnName(e)
		return
	}
	f.write("[")
	writeList(f, array.Arguments, ", ", f.writeLiteralName)
	f.write("]")
}

// unifyArrayLiteral returns array with its numbers in their common type, if it consists of only brackets and literals.
func unifyArrayLiteral(array *Function) (Expression, bool) {
	isLiteral, hasFloat, hasInteger := true, false, false
	Walk(array, func(node Expression) bool {
		switch node := node.(type) {
		case *Function:
			isLiteral = isLiteral && node.IsShorthand && node.Name == "array"
		case *Literal:
			switch node.Value.(type) {
			case float64:
				hasFloat = true
			case uint64, int64:
				hasInteger = true
			}
		default:
			isLiteral = false
		}
		return isLiteral
	})
	if !isLiteral || !hasFloat && !hasInteger {
		return array, isLiteral
	}
	return convertNumbers(array, hasFloat), true
}

// convertNumbers returns e with its booleans as integers. With toFloat, those and the other integers become floats.
func convertNumbers(e Expression, toFloat bool) Expression {
	literal, ok := e.(*Literal)
	if !ok {
		result, _ := MapChildren(e, func(child Expression) (Expression, error) { return convertNumbers(child, toFloat), nil }) // It cannot fail.
		return result
	}
	value := literal.Value
	if isTrue, isBool := value.(bool); isBool {
		value = map[bool]uint64{true: 1}[isTrue]
	}
	if unsigned, ok := value.(uint64); ok && toFloat {
		value = float64(unsigned)
	} else if signed, ok := value.(int64); ok && toFloat {
		value = float64(signed)
	}
	return &Literal{Value: value}
}
