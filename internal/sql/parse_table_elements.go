package sql

import (
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// AliasDefinition is an ALIAS column of CREATE TABLE.
type AliasDefinition struct {
	ColumnDefinition
	Position int // Among the columns and the aliases.
}

// IndexDefinition is a skip index.
type IndexDefinition struct {
	Name        string
	Expression  Expression
	Type        *Function // Without parentheses, its Arguments are nil.
	Granularity uint64    // 0 without the clause.
}

// The ALTER TABLE operations for skip indexes and the sampling key, as spelled in SQL.
const (
	AddIndex         AlterKind = "ADD INDEX"
	DropIndex        AlterKind = "DROP INDEX"
	MaterializeIndex AlterKind = "MATERIALIZE INDEX"
	ModifySampleBy   AlterKind = "MODIFY SAMPLE BY"
	RemoveSampleBy   AlterKind = "REMOVE SAMPLE BY"
)

// addColumn appends definition to the columns or the aliases, and a Nested one as its arrays.
func (s *CreateTable) addColumn(definition ColumnDefinition) {
	switch {
	case definition.Fields != nil:
		s.Columns = append(s.Columns, definition.Fields...)
	case definition.DefaultKind == schema.AliasKind:
		s.Aliases = append(s.Aliases, AliasDefinition{ColumnDefinition: definition, Position: len(s.Columns) + len(s.Aliases)})
	default:
		s.Columns = append(s.Columns, definition)
	}
}

// parseTableColumn is parseColumnDefinition for a table, which can also have ALIAS and Nested columns.
func (p *parser) parseTableColumn() ColumnDefinition {
	definition := ColumnDefinition{Name: p.parseColumnName()}
	if !p.accept("Nested (") {
		p.parseColumnProperties(&definition, !p.token.isIn(columnKeywords))
		return definition
	}
	definition.Fields = parseList(p, func() ColumnDefinition {
		name, start := p.parseName("a field name"), p.token.start
		p.refuse("a field of the type ", "Nested")
		element, simpleFunction := p.parseColumnType()
		if element == nil || simpleFunction != "" {
			p.failUnsupported("a SimpleAggregateFunction within Nested")
			return ColumnDefinition{}
		}
		array, err := column.ParseType("Array(" + element.String() + ")")
		if err != nil {
			p.failAt(start, errcode.Get(err), "%v", err)
		}
		return ColumnDefinition{Name: definition.Name + "." + name, Type: array}
	})
	p.expect(")")
	p.refuse("a Nested column with ", "DEFAULT", "MATERIALIZED", "ALIAS")
	p.parseColumnProperties(&definition, false)
	if definition.Default != nil {
		p.failUnsupported("a Nested column with an expression")
	}
	for index := range definition.Fields {
		definition.Fields[index].Comment, definition.Fields[index].Codec = definition.Comment, definition.Codec
	}
	return definition
}

// isAtIndexDefinition reports whether the second name is followed by an expression, which tells an index named date from a column named index.
func (p *parser) isAtIndexDefinition() bool {
	following := p.scanAfter(p.peek())
	return following.isName() && !following.isIn(columnKeywords) && !following.isIn(columnPropertyKeywords) && !following.is("NULL") && !following.is("NOT")
}

func (p *parser) parseIndexDefinition() IndexDefinition {
	definition := IndexDefinition{Name: p.parseName("an index name"), Expression: p.parseExpression()}
	p.expect("TYPE")
	definition.Type = &Function{Name: p.parseName("an index type")}
	if p.accept("(") {
		definition.Type.Arguments = append([]Expression{}, p.parseElements(")")...)
	}
	if p.accept("GRANULARITY") {
		start := p.token.start
		if definition.Granularity, _ = strconv.ParseUint(p.advance().text, 10, 64); definition.Granularity == 0 {
			p.failAt(start, errcode.BadArguments, "GRANULARITY must be a positive integer")
		}
	}
	return definition
}

func (p *parser) parseIndexCommand(command *AlterCommand) {
	if command.Kind == AddIndex {
		command.Conditional = p.accept("IF NOT EXISTS")
		command.Index = p.parseIndexDefinition()
		if command.First = p.accept("FIRST"); !command.First && p.accept("AFTER") {
			command.After = p.parseName("an index name")
		}
		return
	}
	command.Conditional = p.accept("IF EXISTS")
	command.Index.Name = p.parseName("an index name")
	if command.Kind == MaterializeIndex && p.accept("IN PARTITION") {
		command.Partition = p.parsePartition()
	}
}
