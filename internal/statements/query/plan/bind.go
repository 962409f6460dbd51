package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// scopeColumn is a column that the FROM clause makes visible.
type scopeColumn struct {
	table  *scopeTable // Nil for a key of USING and for an alias of ARRAY JOIN.
	name   string
	column string // The unique name.
	// array is the unique name from before ARRAY JOIN replaced the column with its elements. table.* selects it.
	array string
	// alias is set in place of column for an ALIAS column that no step computes.
	alias *schema.Column
	// notInAsterisk is set for a MATERIALIZED or ALIAS column and for an alias of ARRAY JOIN.
	notInAsterisk bool
	// isMerged says that a key of USING stands for the column in an unqualified asterisk.
	isMerged bool
	// isOuterKey says that the key of USING takes its values from the other side only.
	isOuterKey bool
	// isCopyOfKey says that the column has the name of a key of USING on its side, so an unqualified asterisk omits it.
	isCopyOfKey bool
	// isShadowed says that the name refers to another column of the same subquery.
	isShadowed bool
}

// scopeTable holds the names that can qualify a column.
type scopeTable struct {
	alias   string
	name    sql.TableName
	isFinal bool          // FINAL has not been applied yet.
	stored  *schema.Table // Nil for another source.
	aliases []schema.Alias
	// refusesAliases is set in a stored query, whose results would not follow a changed alias.
	refusesAliases bool
	columns        []scopeColumn // The inputs of aliases.
}

// hasQualifier reports whether qualifier names t. The name of a table with an alias is not valid if it is the alias
// of another table, or the name of one without an alias.
func (b *binder) hasQualifier(t *scopeTable, qualifier []string) bool {
	switch {
	case len(qualifier) == 0:
		return true
	case t == nil:
		return false
	case len(qualifier) == 1:
		return qualifier[0] == t.getQualifier() || qualifier[0] == t.name.Name &&
			!slices.ContainsFunc(b.tables, func(other *scopeTable) bool { return other.getQualifier() == qualifier[0] })
	}
	return len(qualifier) == 2 && qualifier[0] == t.name.Database && qualifier[1] == t.name.Name &&
		(t.alias == "" || !slices.ContainsFunc(b.tables, func(other *scopeTable) bool { return other.alias == "" && other.name == t.name }))
}

func (t *scopeTable) getQualifier() string { return cmp.Or(t.alias, t.name.Name) }

// bound is a resolved expression.
type bound struct {
	value sql.Expression // Interned.
	label sql.Expression // What sql.ColumnName turns into the name of a result column.
}

// binder resolves the expressions of one SELECT. An alias is visible everywhere in its SELECT and takes
// precedence over a column, except within its own definition.
type binder struct {
	*analyzer
	with       *withScope
	sources    []*sql.TableSource // Of FROM and the joins.
	tables     []*scopeTable
	columns    []scopeColumn // An unqualified name refers to its first column.
	aliases    map[string]*alias
	subqueries map[subqueryKey]subqueryResult
	// aliasColumns is nil for a single expression, in which an ALIAS column is its value.
	aliasColumns *aliasColumns
	// separatesCopies says that two names of one column in a subquery must be two columns, for WITH FILL, grouping sets or rand(name).
	separatesCopies bool
	// activeAliases holds the aliases that are being resolved, innermost last.
	activeAliases []*alias
	// lambdaParameters holds the visible parameters, innermost last.
	lambdaParameters []scopeColumn
	lambdaAliases    map[string]sql.Expression // The values of the aliases that use one of lambdaParameters.
	depth            int
	windows          map[string]sql.Window // The WINDOW clause, with the parents applied.
}

func (b *binder) bind(e sql.Expression) (bound, error) {
	if b.depth++; b.depth > 2*sql.MaximumDepth {
		return bound{}, errcode.New(errcode.TooDeepAST, "aliases are nested more than %d levels deep", 2*sql.MaximumDepth)
	}
	defer func() { b.depth-- }()
	previousCount := b.nodeCount
	result, err := b.bindNode(e)
	if err != nil {
		return bound{}, err
	}
	// The operands have been counted, unless they come from an alias that was resolved before.
	return result, b.addNodes(max(b.nodes.sizes[result.value].nodeCount-(b.nodeCount-previousCount), 1))
}

func (b *binder) bindNode(e sql.Expression) (bound, error) {
	switch node := e.(type) {
	case *sql.Literal:
		return bound{value: b.nodes.getLiteral(node), label: node}, nil
	case *sql.Identifier:
		return b.bindIdentifier(node.Parts)
	case *sql.Alias:
		if b.aliases[node.Name] == nil {
			return b.bind(node.Expression)
		}
		return b.bindAlias(node.Name)
	case *sql.Function:
		return b.bindCall(node)
	case *sql.WindowCall:
		return b.bindWindowCall(node)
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
	isQualified := len(asterisk.Qualifier) > 0
	for _, candidate := range b.columns {
		if !b.hasQualifier(candidate.table, asterisk.Qualifier) || candidate.notInAsterisk || (candidate.isMerged || candidate.isCopyOfKey) && !isQualified ||
			slices.Contains(asterisk.Except, candidate.name) {
			continue
		}
		if err := b.addNodes(1 + len(candidate.name)/textBytesPerNode); err != nil {
			return nil, err
		}
		if isQualified {
			candidate.column = cmp.Or(candidate.array, candidate.column)
		}
		isArrayJoinAlias := func(c scopeColumn) bool { return c.table == nil && c.notInAsterisk && c.name == candidate.name }
		list = append(list, b.bindColumn(candidate, slices.ContainsFunc(b.columns, isArrayJoinAlias)))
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
		index := slices.IndexFunc(b.columns, func(c scopeColumn) bool {
			return c.name == name && !c.isShadowed && b.hasQualifier(c.table, parts[:split])
		})
		if index >= 0 {
			return index
		}
	}
	return -1
}

// bindColumn labels a column with its qualifier if needsQualifier is set, or if its name alone can refer to an alias
// or to another table. The label is also the name by which an outer SELECT refers to the column.
func (b *binder) bindColumn(found scopeColumn, needsQualifier bool) bound {
	label := sql.NewIdentifier(found.name)
	isAlias := b.aliases[found.name] != nil && !b.aliases[found.name].isInherited
	if table := found.table; table != nil && (needsQualifier || isAlias || b.isAmbiguous(found)) {
		if qualifier := table.getQualifier(); qualifier != "" {
			label = sql.NewIdentifier(qualifier, found.name)
		}
	}
	return bound{value: b.nodes.getIdentifier(found.column), label: label}
}

// isAmbiguous reports whether another table has a column with the name of target. Of exactly two tables, the first
// has precedence.
func (b *binder) isAmbiguous(target scopeColumn) bool {
	return (len(b.tables) > 2 || b.tables[0] != target.table) && slices.ContainsFunc(b.columns, func(c scopeColumn) bool {
		return c.table != nil && c.table != target.table && c.name == target.name
	})
}

func (b *binder) bindIdentifier(parts []string) (bound, error) {
	result, isFound, err := b.findIdentifier(parts)
	if isFound || err != nil {
		return result, err
	}
	if fields := b.listNestedFields(parts); fields != nil {
		value, err := b.bindNested(fields)
		return bound{value: value, label: sql.NewIdentifier(parts[len(parts)-1])}, err
	}
	if err := b.checkRefusedColumn(parts[len(parts)-1]); err != nil {
		return bound{}, err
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
		if b.isVisibleAlias(parts[0]) {
			result, err = b.bindAlias(parts[0])
			return result, true, err
		}
	}
	if index := b.findColumn(parts); index >= 0 {
		found := b.columns[index]
		value, err := b.bindColumnValue(found)
		if strings.Join(parts, ".") == found.name || err != nil {
			return bound{value: value, label: sql.NewIdentifier(parts...)}, true, err
		}
		result = bound{value: value, label: b.bindColumn(found, found.array != "" || found.isOuterKey).label}
		for split := 1; split < min(len(parts), 3); split++ {
			if label := result.label.(*sql.Identifier); len(label.Parts) == 2 && strings.Join(parts[split:], ".") == found.name {
				label.Parts[0] = parts[split-1] // The name of a table stays, also if that has an alias.
			}
		}
		return result, true, nil
	}
	if len(parts) == 1 || len(parts) > 8 {
		return bound{}, false, nil
	}
	// The last part can name a field of a tuple.
	if result, isFound, err = b.findIdentifier(parts[:len(parts)-1]); !isFound || err != nil {
		return bound{}, false, err
	}
	field := b.nodes.getLiteral(&sql.Literal{Value: parts[len(parts)-1]})
	value, err := b.internCall(sql.NewCall("tupleElement", result.value, field))
	label := append(slices.Clip(result.label.(*sql.Identifier).Parts), parts[len(parts)-1])
	return bound{value: value, label: sql.NewIdentifier(label...)}, true, err
}

func (b *binder) bindLambda(lambda *sql.Lambda) (bound, error) {
	outerParameters, outerAliases := b.lambdaParameters, b.lambdaAliases
	defer func() { b.lambdaParameters, b.lambdaAliases = outerParameters, outerAliases }()
	b.lambdaAliases = map[string]sql.Expression{}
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
	if kind, isLookup := findLookupKind(call.Name); isLookup {
		return b.bindLookup(call, kind)
	}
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
	case call.RespectNulls && call.Distinct:
		return bound{}, errcode.New(errcode.NotImplemented, "function %s with both DISTINCT and RESPECT NULLS is not supported", call.Name)
	case call.RespectNulls:
		resolved.Name += aggregate.RespectNullsSuffix
	case call.Distinct && aggregate.IsFunction(call.Name):
		resolved.Name = aggregate.AddDistinct(call.Name)
	case call.Distinct:
		return bound{}, errcode.New(errcode.SyntaxError, "function %s is not an aggregate function and does not accept DISTINCT", call.Name)
	case isGroupingCall(call):
		resolved.Name = "grouping"
	}
	resolved.Parameters, resolved.Arguments = listValues(parameters), listValues(arguments)
	resolved.Name = expr.QualifyByVersion(resolved, b.functionVersion)
	value, err := b.internCall(resolved)
	label := &sql.Function{Name: call.Name, Parameters: listLabels(parameters), Arguments: listLabels(arguments), IsShorthand: call.IsShorthand}
	if label.Distinct = call.Distinct && !call.IsShorthand; call.Distinct && call.IsShorthand || isGroupingCall(call) {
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
		if asterisk, ok := arguments[0].(*sql.Asterisk); ok && len(asterisk.Qualifier) == 0 {
			arguments = arguments[1:]
		}
	}
	return b.bindList(arguments)
}
