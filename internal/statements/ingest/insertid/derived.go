package insertid

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// This file has what the views of a Null table add to the identity of an insert into it.

// BindTokens returns the identity whose input matches only an attempt that had rows for exactly the views with these tokens. The records
// of those views then prove, without the rows, that no other view lacks any. The result is stored, so it must never change.
func (i Identity) BindTokens(tokens []string) Identity {
	if i.Keys.InputDigest != (schema.Digest{}) {
		i.Keys.InputDigest = ComputeDigest(fmt.Sprintf("%q", slices.Sorted(slices.Values(tokens))), i.Keys.InputDigest[:])
	}
	return i
}

// OmitInput returns the identity that matches an attempt only by its values.
func (i Identity) OmitInput() Identity {
	i.ContentHash, i.Keys.InputDigest = i.ContentHash.JoinInputHash(schema.ContentHash{}), schema.Digest{}
	return i
}

// DerivedAssignment is the Assignment of the rows of a view. The hashes of its source do not fix their partitions, because the
// query of the view can change.
type DerivedAssignment struct {
	input      Input
	assignment Assignment
}

// NewDerivedAssignment takes the input of the view's insert. Its rows and states have a fixed order if those of source have.
func NewDerivedAssignment(input, source *Input) *DerivedAssignment {
	return &DerivedAssignment{
		input:      Input{Table: input.Table, IsUnordered: source.IsUnordered, HasUnorderedStates: source.HasUnorderedStates},
		assignment: Assignment{readsVolatileDefault: true},
	}
}

// AddRows is Assignment.AddRows.
func (d *DerivedAssignment) AddRows(tableLayout *layout.Layout, partitions []layout.Partition, supplied SuppliedColumns, rowCount int) {
	d.assignment.AddRows(&d.input, tableLayout, partitions, supplied, rowCount)
}

// ComputeHash is Assignment.ComputeHash.
func (d *DerivedAssignment) ComputeHash(partitionCount int) uint32 {
	return d.assignment.ComputeHash(&d.input, partitionCount)
}
