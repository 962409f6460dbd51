package insertid

import (
	"cmp"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// This file has what the views of a Null table add to the identity of an insert into it.

// BindTokens returns the identity whose input matches only an attempt that had rows for exactly the views with these tokens. The records
// of those views then prove, without the rows, that no other view lacks any. The result is stored, so it must never change.
func (i Identity) BindTokens(tokens []string) Identity {
	digest := cmp.Or(i.Keys.InputDigest, i.Keys.ValueDigest) // An insert without a digest of its bytes has only values.
	i.Keys.InputDigest = ComputeDigest(fmt.Sprintf("%q", slices.Sorted(slices.Values(tokens))), digest[:])
	return i
}

// HashQueries takes the token and the query of each view with one target, in any order. The result is stored, so it must never change.
func HashQueries(views [][2]string) schema.ContentHash {
	views = slices.SortedFunc(slices.Values(views), func(a, b [2]string) int { return cmp.Compare(a[0], b[0]) })
	return schema.ContentHash(ComputeDigest(fmt.Sprintf("%q", views), nil))
}

// BindQueries returns the identity with a nonzero queriesHash, from HashQueries, in place of the hash of its input. Under the same queries,
// the digests alone then decide a match. Under others, the hash of the values must be equal too.
func (i Identity) BindQueries(queriesHash schema.ContentHash) Identity {
	if queriesHash != (schema.ContentHash{}) {
		i.ContentHash = i.ContentHash.JoinInputHash(queriesHash)
	}
	return i
}

// RequireSameQueries returns the identity that, after BindQueries, matches only an attempt with the same queriesHash.
func (i Identity) RequireSameQueries() Identity {
	i.ContentHash, i.IsPositional = schema.ContentHash{}, false // IsPositional would compare the hash of the values.
	return i
}

// RequireSameTokens returns the identity that matches only an attempt with the same argument of BindTokens.
func (i Identity) RequireSameTokens() Identity {
	i.Keys.ValueDigest = ComputeDigest("", nil) // No insert has these values.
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
