package sql

// Rename is RENAME TABLE or EXCHANGE TABLES. Its pairs apply in their order, and all at once for other statements.
type Rename struct {
	Options
	Pairs      []RenamePair
	IsExchange bool
}

// RenamePair is From TO To, or From AND To.
type RenamePair struct {
	From, To TableName
	IfExists bool
}

func (p *parser) parseRename(isExchange bool) *Rename {
	prefix, separator, kinds := "RENAME ", "TO", []string{"TABLE", "DICTIONARY"}
	if isExchange {
		prefix, separator, kinds = "EXCHANGE ", "AND", []string{"TABLES", "DICTIONARIES"}
	}
	if acceptAny(p, kinds...) == "" {
		p.refuseKeywords(prefix)
	}
	defer p.acceptOnCluster()
	return &Rename{IsExchange: isExchange, Pairs: parseList(p, func() RenamePair {
		pair := RenamePair{IfExists: !isExchange && p.accept("IF EXISTS"), From: p.parseTableName()}
		p.expect(separator)
		pair.To = p.parseTableName()
		return pair
	})}
}
