package plan

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// maximumViewDepth also ends a cycle of views, which two concurrent statements or a RENAME can create.
const maximumViewDepth = 32

// analyzeNamedQuery is analyzeTable for a plain view or a dictionary.
func (b *binder) analyzeNamedQuery(table *scopeTable, definition *schema.Table, scope Scope) (*Pipeline, []scopeColumn, error) {
	if scope != ThisNode {
		return nil, nil, errcode.New(errcode.NotImplemented, "%s in a table function is not supported; read it by its name, which covers all shards", table.name)
	}
	result, err := b.expandNamedQuery(definition)
	if err != nil {
		return nil, nil, err
	}
	columns := make([]scopeColumn, len(result.names))
	for index, name := range result.names {
		columns[index] = scopeColumn{table: table, name: name, column: result.pipeline.Output[index]}
	}
	return result.pipeline, columns, b.addTableFilter(result.pipeline, table, columns)
}

// expandNamedQuery returns the rows of definition. Its query has the settings of the SELECT that names it, and none of its WITH items.
func (b *binder) expandNamedQuery(definition *schema.Table) (result relation, err error) {
	if b.viewDepth == maximumViewDepth {
		return relation{}, errcode.New(errcode.TooDeepAST, "views and dictionaries are nested more than %d levels deep, or read each other", maximumViewDepth)
	}
	scope := &withScope{settings: b.with.settings}
	if definition.Engine == schema.DictionaryEngine {
		defer b.suspendTimeZone()()
		scope.settings.ReadRejectedInserts = false
		if scope.settings.ReadScope == settings.ReadScopeReplica { // Every node has the whole dictionary.
			scope.settings.ReadScope = settings.ReadScopeCluster
		}
	}
	outerDatabase := b.database
	b.database, b.viewDepth = definition.NamedQuery.Database, b.viewDepth+1
	defer func() {
		if b.database, b.viewDepth = outerDatabase, b.viewDepth-1; err != nil && b.viewDepth == 0 {
			err = fmt.Errorf("the query of %s: %w", definition.GetQualifiedName(), err)
		}
	}()
	query, err := parseSelect(definition.NamedQuery.Query)
	if err == nil {
		result, err = b.analyzeSubquery(query, scope, false)
	}
	if err == nil {
		result, err = b.selectDeclaredColumns(result, definition.Columns)
	}
	if keyCount := len(definition.NamedQuery.KeyNames); err == nil && keyCount > 0 {
		result.pipeline.addStep(Step{Distinct: &Distinct{Keys: slices.Clone(result.pipeline.Output[:keyCount])}})
	}
	return result, err
}

// selectDeclaredColumns returns the columns of query that have the declared names, in the declared types. No two are one column of the pipeline.
func (a *analyzer) selectDeclaredColumns(query relation, declared []schema.Column) (relation, error) {
	result, available := relation{pipeline: query.pipeline}, query.pipeline.Output
	result.pipeline.Output = nil
	for _, c := range declared {
		index := slices.Index(query.names, c.Name)
		if index < 0 {
			return relation{}, errcode.New(errcode.UnknownIdentifier, "it returns no column %s", sql.QuoteName(c.Name))
		}
		name := available[index]
		if !a.types[name].Equal(c.Type) || slices.Contains(result.pipeline.Output, name) {
			var err error
			if name, err = a.addCastColumn(result.pipeline, newCast(sql.NewIdentifier(name), c.Type), c.Type); err != nil {
				return relation{}, fmt.Errorf("column %s: %w", sql.QuoteName(c.Name), err)
			}
		}
		result.names, result.pipeline.Output = append(result.names, c.Name), append(result.pipeline.Output, name)
	}
	return result, nil
}
