package sql

import "lodestone.example/lodestone.git/internal/foundation/errcode"

// CreateView is CREATE MATERIALIZED VIEW. Exactly one of To and Storage is set.
type CreateView struct {
	Options
	Name        TableName
	IfNotExists bool
	To          *TableName
	Columns     []ColumnDefinition
	Storage     *CreateTable // The ENGINE clause and those that follow it. It has no name and no columns.
	Populate    bool
	Select      *Select
	Comment     string
}

// isAtComment reports whether the COMMENT clause that ends a view is next, which is no alias.
func (p *parser) isAtComment() bool { return p.token.is("COMMENT") && p.peek().kind == tokenString }

func (p *parser) parseCreateView() *CreateView {
	statement := &CreateView{IfNotExists: p.accept("IF NOT EXISTS"), Name: p.parseTableName()}
	p.refuse("CREATE MATERIALIZED VIEW with ", "UUID")
	p.acceptOnCluster()
	p.refuse("CREATE MATERIALIZED VIEW with ", "REFRESH", "TO INNER UUID")
	if p.accept("TO") {
		statement.To = new(p.parseTableName())
	}
	storage := &CreateTable{}
	if p.accept("(") {
		p.parseTableElements(storage)
	}
	if storage.Aliases != nil || storage.Indexes != nil {
		p.failUnsupported("an ALIAS column or an INDEX in the column list of a materialized view")
	}
	clausesStart := p.token.start
	for !p.token.is("AS") && p.parseTableClause(storage) {
		continue
	}
	statement.Columns, statement.Comment, storage.Columns, storage.Comment = storage.Columns, storage.Comment, nil, ""
	switch hasStorage := storage.Engine != nil || storage.OrderBy != nil || storage.PrimaryKey != nil; {
	case statement.To == nil && !hasStorage:
		p.failExpected("TO or ENGINE")
	case statement.To == nil:
		statement.Storage = storage
	case hasStorage || storage.PartitionBy != nil || storage.SampleBy != nil || storage.TTL != nil || storage.TableSettings != nil:
		p.failAt(clausesStart, errcode.SyntaxError, "Syntax error: a view with TO has no ENGINE, keys or settings of its own")
	}
	statement.Populate = p.accept("POPULATE")
	p.refuse("CREATE MATERIALIZED VIEW with ", "DEFINER", "SQL SECURITY", "EMPTY")
	if p.accept("COMMENT") {
		statement.Comment = p.parseString()
	}
	p.expect("AS")
	statement.Select = p.parseOutermostSelect()
	if p.accept("COMMENT") {
		statement.Comment = p.parseString()
	}
	return statement
}
