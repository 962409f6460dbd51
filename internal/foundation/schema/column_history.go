package schema

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// RENAME COLUMN and MODIFY COLUMN rewrite no part and no record of an insert. The types in this file keep what the readers of those
// need. They require cluster format version 4.

// EarlierType is a type that a column had before the table version EndVersion.
type EarlierType struct {
	Type       *column.Type `json:"type"`
	EndVersion uint64       `json:"end_version"`
	// NextHashID is the ID under which an insert hashes values that need the following type. No column has it.
	NextHashID ColumnID `json:"next_hash_id"`
}

// FormerName is a name that a column had before the table version EndVersion.
type FormerName struct {
	Name       string   `json:"name"`
	ID         ColumnID `json:"id"`
	EndVersion uint64   `json:"end_version"`
}

// PartDefault computes a column for the parts that are older than it, as its definition did when it was added.
type PartDefault struct {
	Type            *column.Type `json:"type"`
	Expression      string       `json:"expression,omitempty"`
	FunctionVersion int          `json:"function_version,omitempty"`
	Inputs          []Column     `json:"inputs,omitempty"` // The ID, and the name and type in Expression, of each column that it reads.
}

// ListHashedTypes returns each type that c has had, the oldest first, with the ID under which an insert hashes its values.
func (c *Column) ListHashedTypes() (columns []Column) {
	id := c.ID
	for _, earlier := range c.EarlierTypes {
		columns, id = append(columns, Column{ID: id, Name: c.Name, Type: earlier.Type}), earlier.NextHashID
	}
	return append(columns, Column{ID: id, Name: c.Name, Type: c.Type})
}

// GetTypeAt returns the type of c at a table version, except that an enum can have later members.
func (c *Column) GetTypeAt(version uint64) *column.Type {
	if index := slices.IndexFunc(c.EarlierTypes, func(earlier EarlierType) bool { return version < earlier.EndVersion }); index >= 0 {
		return c.EarlierTypes[index].Type
	}
	return c.Type
}

// GetNameAt returns the name that the column c of t had at a version.
func (t *Table) GetNameAt(c *Column, version uint64) string {
	if index := slices.IndexFunc(t.FormerNames, func(former FormerName) bool { return former.ID == c.ID && version < former.EndVersion }); index >= 0 {
		return t.FormerNames[index].Name
	}
	return c.Name
}

// FindInsertedColumn returns the column that an insert supplies under name, or nil. A former name serves until another column or an alias takes it.
func (t *Table) FindInsertedColumn(name string) *Column {
	if c := t.FindColumn(name); c != nil {
		return c
	}
	if slices.ContainsFunc(t.Aliases, func(alias Alias) bool { return alias.Name == name }) {
		return nil
	}
	for _, former := range slices.Backward(t.FormerNames) {
		if former.Name == name && !slices.ContainsFunc(t.Deduplication.DroppedColumns, func(dropped Column) bool { return dropped.Name == name }) {
			return t.FindColumnByID(former.ID)
		}
	}
	return nil
}
