package schema

import "slices"

// AliasKind is the DefaultKind of an Alias. No element of Table.Columns has it.
const AliasKind DefaultKind = "ALIAS"

// Alias is a column that each query computes from its Expression. It has no ID, and no part stores it.
type Alias struct {
	Column
	// Position is the index among the visible columns and the aliases of the table.
	Position int `json:"position"`
}

// FindAlias returns the index in Aliases of the alias with the given name, or -1.
func (t *Table) FindAlias(name string) int {
	return slices.IndexFunc(t.Aliases, func(alias Alias) bool { return alias.Name == name })
}
