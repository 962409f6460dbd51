package sql

import (
	"cmp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// CreateNamedQuery is CREATE VIEW, or CREATE DICTIONARY if it has KeyNames.
type CreateNamedQuery struct {
	Options
	Name                   TableName
	IfNotExists, OrReplace bool
	Columns                []ColumnDefinition // Nil if the query determines them.
	Select                 *Select
	Comment                string
	KeyNames               []string
	HasComplexKey          bool     // The layout keeps the type of an integer key.
	Clauses                []string // SOURCE without credentials, LIFETIME and LAYOUT.
	// ReadNames lists the qualified names that Select reads. The engine sets it, with Columns.
	ReadNames []TableName
}

func (p *parser) parseCreateNamedQuery(orReplace bool, construct string) *CreateNamedQuery {
	statement := &CreateNamedQuery{OrReplace: orReplace, IfNotExists: !orReplace && p.accept("IF NOT EXISTS"), Name: p.parseTableName()}
	p.refuse(construct+" with ", "UUID")
	p.acceptOnCluster()
	return statement
}

func (p *parser) parseCreatePlainView(orReplace bool) *CreateNamedQuery {
	statement := p.parseCreateNamedQuery(orReplace, "CREATE VIEW")
	var aliases []string
	if p.token.is("(") {
		if afterName := p.scanAfter(p.peek()); afterName.is(",") || afterName.is(")") {
			aliases = p.parseColumnNames()
		} else {
			p.advance()
			statement.Columns = parseList(p, p.parseColumnDefinition)
			p.expect(")")
		}
	}
	p.accept("SQL SECURITY INVOKER")
	p.refuse("CREATE VIEW with ", "DEFINER", "SQL SECURITY")
	statement.Comment = p.parseOptionalComment()
	p.expect("AS")
	start := p.token.start
	statement.Select = p.parseOutermostSelect()
	statement.Comment = cmp.Or(p.parseOptionalComment(), statement.Comment)
	columns := statement.Select.Columns
	if aliases != nil && (len(columns) != len(aliases) || slices.ContainsFunc(columns, func(e Expression) bool { _, ok := e.(*Asterisk); return ok })) {
		p.failAt(start, errcode.BadArguments, "the view has %d column names, so its SELECT must list as many expressions", len(aliases))
		return statement
	}
	for index, name := range aliases {
		columns[index] = &Alias{Expression: columns[index], Name: name}
	}
	return statement
}

func (p *parser) parseOptionalComment() string {
	if !p.accept("COMMENT") {
		return ""
	}
	return p.parseString()
}

func (p *parser) parseCreateDictionary(orReplace bool) *CreateNamedQuery {
	statement := p.parseCreateNamedQuery(orReplace, "CREATE DICTIONARY")
	p.expect("(")
	statement.Columns = parseList(p, func() ColumnDefinition {
		definition := p.parseColumnDefinition()
		p.accept("INJECTIVE") // It only permits an optimization.
		p.refuse("a dictionary attribute with ", "EXPRESSION", "HIERARCHICAL", "BIDIRECTIONAL", "IS_OBJECT_ID")
		return definition
	})
	p.expect(")")
	var source, lifetime, layout string
	for {
		p.refuse("a dictionary with ", "RANGE (", "SETTINGS (")
		switch {
		case statement.KeyNames == nil && p.accept("PRIMARY KEY"):
			isParenthesized := p.accept("(")
			if statement.KeyNames = parseList(p, p.parseColumnName); isParenthesized {
				p.expect(")")
			}
		case source == "" && p.accept("SOURCE ("):
			source = p.parseDictionarySource(statement)
		case lifetime == "" && p.accept("LIFETIME"):
			lifetime = "LIFETIME(" + p.parseParenthesizedText() + ")"
		case layout == "" && p.accept("LAYOUT ("):
			layout = p.parseDictionaryLayout(statement)
		case p.accept("COMMENT"):
			statement.Comment = p.parseString()
		default:
			if statement.KeyNames == nil || source == "" || layout == "" {
				p.failExpected("PRIMARY KEY, SOURCE and LAYOUT")
			}
			statement.Clauses = slices.DeleteFunc([]string{source, lifetime, layout}, func(clause string) bool { return clause == "" })
			return statement
		}
	}
}

// dictionaryLayouts differ only in their use of memory. Each also has a spelling with complexKeyPrefix.
var dictionaryLayouts = newKeywordSet("FLAT HASHED SPARSE_HASHED HASHED_ARRAY CACHE DIRECT")

const complexKeyPrefix = "COMPLEX_KEY_"

func (p *parser) parseDictionaryLayout(statement *CreateNamedQuery) string {
	name := strings.ToUpper(p.token.text)
	kind, hasComplexKey := strings.CutPrefix(name, complexKeyPrefix)
	if statement.HasComplexKey = hasComplexKey; p.token.isName() && !dictionaryLayouts[kind] {
		p.failUnsupported("the dictionary layout " + name[:min(len(name), 100)])
	}
	p.parseName("a layout")
	parameters := ""
	if p.token.is("(") {
		parameters = p.parseParenthesizedText()
	}
	p.expect(")")
	return "LAYOUT(" + name + "(" + parameters + "))"
}

// parseDictionarySource sets statement.Select, and returns the clause. Every user may read every table, so it discards USER and PASSWORD.
func (p *parser) parseDictionarySource(statement *CreateNamedQuery) string {
	if !p.accept("CLICKHOUSE (") {
		p.refuseKeywords("the dictionary source ")
	}
	values, texts, start := map[string]string{}, []string{}, p.token.start
	for p.token.isName() {
		key := acceptAny(p, "DB", "TABLE", "WHERE", "QUERY", "USER", "PASSWORD", "INVALIDATE_QUERY")
		if key == "" {
			p.refuseKeywords("a dictionary reads this cluster, and the source parameter ")
		}
		if p.token.kind != tokenString && !p.token.isName() {
			p.failExpected("a string")
		}
		if values[key] = p.advance().text; key != "USER" && key != "PASSWORD" {
			texts = append(texts, key+" "+QuoteString(values[key]))
		}
	}
	p.expect(") )")
	text := values["QUERY"]
	if (text == "") == (values["TABLE"] == "") || text != "" && values["WHERE"] != "" {
		p.failAt(start, errcode.BadArguments, "the source of a dictionary needs either TABLE, with an optional WHERE, or QUERY")
	}
	if text == "" {
		text = "SELECT * FROM " + TableName{Database: values["DB"], Name: values["TABLE"]}.String()
		if values["WHERE"] != "" {
			text += " WHERE " + values["WHERE"]
		}
	}
	inner := newParser(text, nil)
	inner.depth = p.depth
	statement.Select = inner.parseOutermostSelect()
	inner.accept(";")
	if inner.expectEnd(); inner.err != nil {
		p.failAt(start, errcode.Get(inner.err), "the query of the dictionary source: %v; its clause is at", inner.err)
	} else if values["QUERY"] == "" {
		statement.Select.Columns = nil
		for _, definition := range statement.Columns {
			statement.Select.Columns = append(statement.Select.Columns, NewIdentifier(definition.Name))
		}
	}
	return "SOURCE(CLICKHOUSE(" + strings.Join(texts, " ") + "))"
}
