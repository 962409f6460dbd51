package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

type alias struct {
	definition  sql.Expression
	value       sql.Expression // Set once it is resolved.
	isActive    bool           // It is being resolved. Its name then refers to a column.
	isInherited bool           // It is from the WITH clause of an enclosing SELECT, so a column of its name has precedence.
	isInCycle   bool           // As in `a AS b, b AS a`. Its value depends on which aliases are active, and is not cached.
}

// collectAliases registers the aliases that are defined anywhere in e.
func (b *binder) collectAliases(e sql.Expression) (err error) {
	sql.Walk(e, func(node sql.Expression) bool {
		if definition, ok := node.(*sql.Alias); ok {
			previous := b.aliases[definition.Name]
			if previous != nil && sql.FormatExpression(previous.definition) != sql.FormatExpression(definition.Expression) {
				err = errcode.New(errcode.MultipleExpressionsForAlias, "alias %s has two different definitions", definition.Name)
			}
			b.aliases[definition.Name] = &alias{definition: definition.Expression}
		}
		return err == nil
	})
	return err
}

// inheritAliases registers the expressions of the visible WITH clauses, unless their names are taken.
func (b *binder) inheritAliases() {
	isInherited := false
	for scope := b.with; scope != nil; scope = scope.parent {
		isInherited = isInherited || scope.isSubquery
		for _, item := range scope.items {
			if item.Select == nil && b.aliases[item.Name] == nil {
				b.aliases[item.Name] = &alias{definition: item.Expression, isInherited: isInherited}
			}
		}
	}
}

// isVisibleAlias reports whether name refers to an alias. It marks the cycle that name closes, if any.
func (b *binder) isVisibleAlias(name string) bool {
	definition := b.aliases[name]
	if definition == nil || definition.isInherited && b.findColumn([]string{name}) >= 0 {
		return false
	}
	if !definition.isActive {
		return true
	}
	if cycle := b.activeAliases[slices.Index(b.activeAliases, definition):]; len(cycle) > 1 {
		for _, member := range cycle {
			member.isInCycle = true
		}
	}
	return false
}

func (b *binder) bindAlias(name string) (result bound, err error) {
	definition := b.aliases[name]
	switch {
	case definition.isActive:
		return bound{}, errcode.New(errcode.CyclicAliases, "alias %s is defined in terms of itself", name)
	case b.lambdaAliases[name] != nil:
		result.value = b.lambdaAliases[name]
	case b.lambdaParameters != nil && b.usesLambdaParameter(definition, map[*alias]bool{}):
		result.value, err = b.resolveAlias(definition, b.lambdaParameters, b.lambdaAliases)
		b.lambdaAliases[name] = result.value
	case definition.value != nil && !definition.isInCycle:
		result.value = definition.value
	default:
		result.value, err = b.resolveAlias(definition, nil, nil)
		definition.value = result.value
	}
	result.label = sql.NewIdentifier(name)
	return result, err
}

// resolveAlias binds a definition in the scope of the given lambda parameters.
func (b *binder) resolveAlias(definition *alias, parameters []scopeColumn, lambdaAliases map[string]sql.Expression) (sql.Expression, error) {
	if err := b.ctx.Err(); err != nil {
		return nil, err
	}
	inner := *b
	inner.activeAliases, inner.lambdaParameters, inner.lambdaAliases = append(b.activeAliases, definition), parameters, lambdaAliases
	definition.isActive = true
	result, err := inner.bind(definition.definition)
	definition.isActive = false
	return result.value, err
}

// usesLambdaParameter reports whether definition, with its aliases expanded, names a visible lambda parameter. As in
// ClickHouse, an alias is substituted where it is used, so that name then means the parameter.
func (b *binder) usesLambdaParameter(definition *alias, visited map[*alias]bool) bool {
	if definition == nil || visited[definition] {
		return false
	}
	visited[definition] = true
	return slices.ContainsFunc(listNames(definition.definition), func(name string) bool {
		return slices.ContainsFunc(b.lambdaParameters, func(c scopeColumn) bool { return c.name == name }) ||
			b.usesLambdaParameter(b.aliases[name], visited)
	})
}
