package contentid

import (
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

var errEqualOmittedValues = errcode.New(errcode.IncorrectData, "the deduplication window has an insert that omits the values which are empty strings in this one; "+
	"a retry is saved already, and a new insert needs an insert_deduplication_token")

// hashEmptyAsOmitted hashes batch as CSV gives it. Any later batch can have the first empty string, so no batch can be left out.
func (c *Identifier) hashEmptyAsOmitted(batch *format.Batch, supplied insertid.SuppliedColumns) {
	if c.emptyAsOmitted == nil {
		c.emptyAsOmitted = insertid.NewHasher(c.input, c.service.GetDigestKey())
	}
	converted := &format.Batch{Fields: batch.Fields, Block: batch.Block, Missing: make([][]uint8, len(batch.Fields))}
	copy(converted.Missing, batch.Missing)
	for fieldIndex, vector := range batch.Block.Vectors {
		if values, isString := vector.(*column.Strings); isString {
			missing := append(slices.Clone(converted.Missing[fieldIndex]), make([]uint8, batch.Block.RowCount-len(converted.Missing[fieldIndex]))...)
			for row := range missing {
				if values.Offsets[row] == values.Offsets[row+1] {
					missing[row] = 1
				}
			}
			converted.Missing[fieldIndex] = missing
		}
	}
	c.emptyAsOmitted.AddBatch(converted, supplied)
}

// addEmptyFieldLookup follows the computation of c.identity in scope.
func (c *Identifier) addEmptyFieldLookup(scope insertScope) {
	if c.emptyAsOmitted == nil {
		return
	}
	if content := scope.apply(c.makeContentIdentity(c.emptyAsOmitted, &c.defaults, c.getSkippedValues())); content.BlockID != c.identity.BlockID {
		content.Keys.InputDigest, content.AliasID, content.Refusal = schema.Digest{}, schema.BlockID{}, errEqualOmittedValues
		c.candidates = append(c.candidates, newLookup(ambiguousLookup, content))
	}
}
