package sql

import "slices"

// Walk calls visit for e and, if visit returns true, for the expressions inside it. It does not enter subqueries.
func Walk(e Expression, visit func(Expression) bool) {
	if e == nil || !visit(e) {
		return
	}
	switch node := e.(type) {
	case *Function:
		for _, parameter := range node.Parameters {
			Walk(parameter, visit)
		}
		for _, argument := range node.Arguments {
			Walk(argument, visit)
		}
	case *WindowCall:
		for _, child := range node.listChildren() {
			Walk(*child, visit)
		}
	case *Lambda:
		Walk(node.Body, visit)
	case *Alias:
		Walk(node.Expression, visit)
	}
}

// MapChildren returns a copy of e in which each direct child is replaced by replace(child). It returns a node
// without children, or a subquery, unchanged.
func MapChildren(e Expression, replace func(Expression) (Expression, error)) (Expression, error) {
	var err error
	switch node := e.(type) {
	case *Function:
		result := *node
		result.Parameters, result.Arguments = slices.Clone(node.Parameters), slices.Clone(node.Arguments)
		for _, children := range [][]Expression{result.Parameters, result.Arguments} {
			for index, child := range children {
				if children[index], err = replace(child); err != nil {
					return nil, err
				}
			}
		}
		return &result, nil
	case *WindowCall:
		return node.mapChildren(replace)
	case *Lambda:
		result := *node
		result.Body, err = replace(node.Body)
		return &result, err
	case *Alias:
		result := *node
		result.Expression, err = replace(node.Expression)
		return &result, err
	}
	return e, nil
}
