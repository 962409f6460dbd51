package sql

import "reflect"

// ProjectionDefinition is PROJECTION Name (Select).
type ProjectionDefinition struct {
	Name   string
	Select *Select // It has only Columns, GroupBy, GroupByAll and With.
}

func (p *parser) parseProjectionDefinition() ProjectionDefinition {
	definition := ProjectionDefinition{Name: p.parseName("a projection name")}
	p.refuse("a projection with ", "INDEX")
	query := p.parseParenthesizedSelect()
	definition.Select = &Select{With: query.With, Columns: query.Columns, GroupBy: query.GroupBy, GroupByAll: query.GroupByAll}
	switch {
	case query.OrderBy != nil:
		p.failUnsupported("a projection with ORDER BY")
	case !reflect.DeepEqual(query, definition.Select):
		p.failUnsupported("a projection with a clause other than WITH, SELECT and GROUP BY")
	}
	return definition
}

func (p *parser) parseProjectionCommand(command *AlterCommand) {
	if command.Kind == AddProjection {
		command.Conditional = p.accept("IF NOT EXISTS")
		command.Projection = p.parseProjectionDefinition()
		return
	}
	command.Conditional = p.accept("IF EXISTS")
	command.Projection.Name = p.parseName("a projection name")
	if command.Kind == MaterializeProjection && p.accept("IN PARTITION") {
		command.Partition = p.parsePartition()
	}
}

// isAtProjectionQuery reports whether the second name is followed by a query, which tells a projection named date from a column.
func (p *parser) isAtProjectionQuery() bool {
	opening := p.scanAfter(p.peek())
	first := p.scanAfter(opening)
	return opening.is("(") && (first.is("SELECT") || first.is("WITH"))
}
