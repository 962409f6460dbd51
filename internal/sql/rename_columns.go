package sql

import (
	"slices"
	"strings"
)

// RenameColumns returns a stored expression in which each column has the name that getNewName returns for it. That function
// reports whether a name is that of a column, because the longest dotted name takes precedence over the field of a tuple.
// isCaptured says that a parameter of a lambda hides one of the new names.
func RenameColumns(text string, getNewName func(name string) (newName string, isColumn bool)) (renamedText string, isCaptured bool) {
	expression, err := ParseFormattedExpression(text)
	if err != nil { // Only an absent, empty expression fails.
		return text, false
	}
	isChanged := false
	var rename func(node Expression, parameters []string) Expression
	rename = func(node Expression, parameters []string) Expression {
		if lambda, isLambda := node.(*Lambda); isLambda {
			parameters = slices.Concat(parameters, lambda.Parameters)
		}
		identifier, isIdentifier := node.(*Identifier)
		if !isIdentifier {
			node, _ = MapChildren(node, func(child Expression) (Expression, error) { return rename(child, parameters), nil })
			return node
		}
		for partCount := len(identifier.Parts); partCount > 0 && !slices.Contains(parameters, identifier.Parts[0]); partCount-- {
			name := strings.Join(identifier.Parts[:partCount], ".")
			if newName, isColumn := getNewName(name); isColumn && newName != name {
				isChanged, isCaptured = true, isCaptured || slices.Contains(parameters, newName)
				return NewIdentifier(append([]string{newName}, identifier.Parts[partCount:]...)...)
			} else if isColumn {
				break
			}
		}
		return node
	}
	if expression = rename(expression, nil); !isChanged {
		return text, false
	}
	return FormatExpression(expression), isCaptured
}
