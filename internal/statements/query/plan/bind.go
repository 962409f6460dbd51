package plan

import (
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// scopeColumn is a column that the FROM clause makes visible.
type scopeColumn struct {
	table  *scopeTable // Nil for an element of ARRAY JOIN.
	name   string
	column string // The unique name.
	// notInAsterisk is set for a MATERIALIZED column, the right side of USING and an element of ARRAY JOIN.
	notInAsterisk bool
}

// scopeTable holds the names that can qualify a column.
type scopeTable struct {
	alias  string
	name   sql.TableName
	stored *Table // Nil for any other source.
}

func (t *scopeTable) matches(qualifier []string) bool {
	switch {
	case len(qualifier) == 0:
		return true
	case t == nil:
		return false
	case len(qualifier) == 1:
		return qualifier[0] == t.alias || qualifier[0] == t.name.Name
	}
	return len(qualifier) == 2 && qualifier[0] == t.name.Database && qualifier[1] == t.name.Name
}

// bound is a resolved expression.
type bound struct {
	value sql.Expression // Interned.
	label sql.Expression // What sql.ColumnName turns into the name of a result column.
}

type alias struct {
	definition sql.Expression
	value      sql.Expression // Set once it is resolved.
	isActive   bool           // It is being resolved. Its name then refers to a column.
}

// binder resolves the expressions of one SELECT. An alias is visible everywhere in its SELECT and takes
// precedence over a column, except within its own definition.
type binder struct {
	*analyzer
	with    *withScope
	columns []scopeColumn
	aliases map[string]*alias
	// lambdaParameters holds the visible parameters, innermost last.
	lambdaParameters []scopeColumn
	depth            int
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
	for scope := b.with; scope != nil; scope = scope.parent {
		for _, item := range scope.items {
			if item.Select == nil && b.aliases[item.Name] == nil {
				b.aliases[item.Name] = &alias{definition: item.Expression}
			}
		}
	}
}

func (b *binder) bind(e sql.Expression) (bound, error) {
	if b.depth++; b.depth > 2*sql.MaximumDepth {
		return bound{}, errcode.New(errcode.TooDeepAST, "aliases are nested more than %d levels deep", 2*sql.MaximumDepth)
	}
	defer func() { b.depth-- }()
	switch node := e.(type) {
	case *sql.Literal:
		return bound{value: b.nodes.getLiteral(node), label: node}, nil
	case *sql.Identifier:
		return b.bindIdentifier(node.Parts)
	case *sql.Alias:
		if b.aliases[node.Name] == nil || len(b.lambdaParameters) > 0 {
			return b.bind(node.Expression)
		}
		return b.bindAlias(node.Name)
	case *sql.Function:
		return b.bindCall(node)
	case *sql.Lambda:
		return b.bindLambda(node)
	case *sql.Parameter:
		return b.bindParameter(node)
	case *sql.Subquery:
		return b.bindScalarSubquery(node.Select)
	}
	return bound{}, errcode.New(errcode.NotImplemented, "%s is not supported here", sql.FormatExpression(e))
}

// bindList resolves expressions and expands their asterisks.
func (b *binder) bindList(expressions []sql.Expression) ([]bound, error) {
	var list []bound
	for _, e := range expressions {
		if asterisk, ok := e.(*sql.Asterisk); ok {
			columns, err := b.expandAsterisk(asterisk)
			if err != nil {
				return nil, err
			}
			list = append(list, columns...)
			continue
		}
		item, err := b.bind(e)
		if err != nil {
			return nil, err
		}
		list = append(list, item)
	}
	return list, nil
}

func listValues(list []bound) []sql.Expression {
	var values []sql.Expression
	for _, item := range list {
		values = append(values, item.value)
	}
	return values
}

func listLabels(list []bound) []sql.Expression {
	var labels []sql.Expression
	for _, item := range list {
		labels = append(labels, item.label)
	}
	return labels
}

func (b *binder) expandAsterisk(asterisk *sql.Asterisk) ([]bound, error) {
	var list []bound
	for index, candidate := range b.columns {
		if candidate.table.matches(asterisk.Qualifier) && !candidate.notInAsterisk && !slices.Contains(asterisk.Except, candidate.name) {
			list = append(list, b.bindColumn(index))
			if table := candidate.table; table != nil && table.stored != nil {
				table.stored.IsExpanded = true
			}
		}
	}
	if list == nil {
		return nil, errcode.New(errcode.UnknownIdentifier, "%s matches no column", sql.FormatExpression(asterisk))
	}
	return list, nil
}

// findColumn returns the index of the first visible column that parts names, or -1.
func (b *binder) findColumn(parts []string) int {
	for split := range min(len(parts), 3) {
		name := strings.Join(parts[split:], ".")
		index := slices.IndexFunc(b.columns, func(c scopeColumn) bool { return c.name == name && c.table.matches(parts[:split]) })
		if index >= 0 {
			return index
		}
	}
	return -1
}

// bindColumn labels a column with its qualifier only if its name alone refers to another table's column.
func (b *binder) bindColumn(index int) bound {
	found := b.columns[index]
	label := sql.NewIdentifier(found.name)
	if first := b.columns[b.findColumn(label.Parts)]; found.table != nil && (first.table != found.table || b.isAmbiguousInMultipleJoins(found)) {
		for _, qualifier := range []string{found.table.name.Name, found.table.alias} {
			if qualifier != "" {
				label = sql.NewIdentifier(qualifier, found.name)
			}
		}
	}
	return bound{value: b.nodes.getIdentifier(found.column), label: label}
}

// isAmbiguousInMultipleJoins reports whether FROM has three or more tables, and another one has the name of
// target. ClickHouse then also qualifies the column of the first table.
func (b *binder) isAmbiguousInMultipleJoins(target scopeColumn) bool {
	tables, isShared := map[*scopeTable]bool{}, false
	for _, candidate := range b.columns {
		if candidate.table != nil {
			tables[candidate.table] = true
			isShared = isShared || candidate.table != target.table && candidate.name == target.name && !candidate.notInAsterisk
		}
	}
	return len(tables) > 2 && isShared
}

func (b *binder) bindIdentifier(parts []string) (bound, error) {
	result, isFound, err := b.findIdentifier(parts)
	if isFound || err != nil {
		return result, err
	}
	name := strings.Join(parts, ".")
	if b.aliases[name] != nil {
		return bound{}, errcode.New(errcode.UnknownIdentifier, "unknown column %s in the definition of the alias with that name", name)
	}
	return bound{}, errcode.New(errcode.UnknownIdentifier, "unknown column or alias %.200s", name)
}

func (b *binder) findIdentifier(parts []string) (result bound, isFound bool, err error) {
	if len(parts) == 1 {
		for _, parameter := range slices.Backward(b.lambdaParameters) {
			if parameter.name == parts[0] {
				return bound{value: b.nodes.getIdentifier(parameter.column), label: sql.NewIdentifier(parts...)}, true, nil
			}
		}
		if definition := b.aliases[parts[0]]; definition != nil && !definition.isActive {
			result, err = b.bindAlias(parts[0])
			return result, true, err
		}
	}
	if index := b.findColumn(parts); index >= 0 {
		return b.bindColumn(index), true, nil
	}
	if len(parts) == 1 || len(parts) > 8 {
		return bound{}, false, nil
	}
	// The last part can name a field of a tuple.
	if result, isFound, err = b.findIdentifier(parts[:len(parts)-1]); !isFound || err != nil {
		return bound{}, false, err
	}
	field := b.nodes.getLiteral(&sql.Literal{Value: parts[len(parts)-1]})
	value, err := b.nodes.getCall(sql.NewCall("tupleElement", result.value, field))
	return bound{value: value, label: sql.NewIdentifier(parts...)}, true, err
}

func (b *binder) bindAlias(name string) (bound, error) {
	definition := b.aliases[name]
	if definition.isActive {
		return bound{}, errcode.New(errcode.CyclicAliases, "alias %s is defined in terms of itself", name)
	}
	if definition.value == nil {
		parameters := b.lambdaParameters
		definition.isActive, b.lambdaParameters = true, nil
		result, err := b.bind(definition.definition)
		definition.isActive, b.lambdaParameters = false, parameters
		if err != nil {
			return bound{}, err
		}
		definition.value = result.value
	}
	return bound{value: definition.value, label: sql.NewIdentifier(name)}, nil
}

func (b *binder) bindLambda(lambda *sql.Lambda) (bound, error) {
	outer := b.lambdaParameters
	defer func() { b.lambdaParameters = outer }()
	resolved := &sql.Lambda{}
	for _, parameter := range lambda.Parameters {
		// The name depends only on the nesting, so that equal lambdas are interned as one.
		name := fmt.Sprintf("parameter#%d#", len(b.lambdaParameters))
		b.constants[name] = true
		resolved.Parameters = append(resolved.Parameters, name)
		b.lambdaParameters = append(slices.Clip(b.lambdaParameters), scopeColumn{name: parameter, column: name})
	}
	body, err := b.bind(lambda.Body)
	if err != nil {
		return bound{}, err
	}
	resolved.Body = body.value
	value, err := b.nodes.getLambda(resolved)
	return bound{value: value, label: &sql.Lambda{Parameters: lambda.Parameters, Body: body.label}}, err
}

var inOperators = map[string]string{"in": "in", "notIn": "notIn", "globalIn": "in", "globalNotIn": "notIn"}

func (b *binder) bindCall(call *sql.Function) (bound, error) {
	resolved := &sql.Function{Name: call.Name}
	arguments, err := b.bindArguments(call)
	if err != nil {
		return bound{}, err
	}
	parameters, err := b.bindList(call.Parameters)
	if err != nil {
		return bound{}, err
	}
	switch {
	case inOperators[call.Name] != "":
		resolved.Name = inOperators[call.Name]
	case isExists(call):
		return bound{value: arguments[0].value, label: sql.NewCall(call.Name, arguments[0].label)}, nil
	case call.Distinct && aggregate.IsFunction(call.Name):
		resolved.Name = aggregate.AddDistinct(call.Name)
	case call.Distinct:
		return bound{}, errcode.New(errcode.SyntaxError, "function %s is not an aggregate function and does not accept DISTINCT", call.Name)
	}
	resolved.Parameters, resolved.Arguments = listValues(parameters), listValues(arguments)
	value, err := b.nodes.getCall(resolved)
	label := &sql.Function{Name: call.Name, Parameters: listLabels(parameters), Arguments: listLabels(arguments)}
	if call.Distinct {
		label.Name = resolved.Name
	}
	return bound{value: value, label: label}, err
}

func isExists(call *sql.Function) bool {
	if !strings.EqualFold(call.Name, "exists") || len(call.Arguments) != 1 {
		return false
	}
	_, ok := call.Arguments[0].(*sql.Subquery)
	return ok
}

func (b *binder) bindArguments(call *sql.Function) ([]bound, error) {
	arguments := call.Arguments
	switch {
	case isExists(call):
		result, err := b.bindExists(arguments[0].(*sql.Subquery).Select)
		return []bound{result}, err
	case inOperators[call.Name] != "" && len(arguments) == 2:
		left, err := b.bind(arguments[0])
		if err != nil {
			return nil, err
		}
		right, err := b.bindSet(arguments[1])
		return []bound{left, right}, err
	case len(arguments) > 0 && !call.Distinct && (strings.EqualFold(call.Name, "count") || strings.EqualFold(call.Name, "countIf")):
		if _, ok := arguments[0].(*sql.Asterisk); ok {
			arguments = arguments[1:]
		}
	}
	return b.bindList(arguments)
}
