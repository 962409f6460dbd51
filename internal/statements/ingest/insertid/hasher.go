package insertid

import (
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// SuppliedColumns is the input of layout.Complete.
type SuppliedColumns struct {
	Vectors []column.Vector
	Missing [][]uint8
}

// HasOmittedValue reports whether some row takes the default of the column with index.
func (s SuppliedColumns) HasOmittedValue(index int) bool {
	return s.Vectors[index] == nil || slices.Contains(s.GetMissing(index), 1)
}

// GetMissing returns nil, or 1 for each row that omits the column with index.
func (s SuppliedColumns) GetMissing(index int) []uint8 {
	if s.Missing == nil {
		return nil
	}
	return s.Missing[index]
}

// GetMissing is SuppliedColumns.GetMissing for a field of batch.
func GetMissing(batch *format.Batch, fieldIndex int) []uint8 {
	return SuppliedColumns{Missing: batch.Missing}.GetMissing(fieldIndex)
}

// Hasher hashes the values that an insert supplies.
type Hasher struct {
	input  *Input
	values *valueHasher
	// unsortedValues hashes maps in the order of the input, as older records of tokens did. It is nil without a map or a token.
	unsortedValues *valueHasher
}

// NewHasher returns the hasher of input. The caller must call Release. digestKey is nil, or see ComputeKeyedDigest.
func NewHasher(input *Input, digestKey *[16]byte) *Hasher {
	table := input.Table
	newValueHasher := func() *valueHasher {
		return &valueHasher{deduplication: &table.Deduplication, allowsRounding: input.Kind == identity.Token || input.Kind == identity.Stream, supplied: newColumnSetHasher(input.newSecureHash)}
	}
	h := &Hasher{input: input, values: newValueHasher()}
	if input.IsUnordered {
		h.values.unordered = newUnorderedHasher(digestKey)
		h.values.unordered.skipsDigests = input.Kind == identity.Stream
		return h
	}
	h.values.sortsMaps = hasMapColumn(table.Columns) || hasMapColumn(table.Deduplication.DroppedColumns)
	if h.values.sortsMaps && input.GetToken() != "" && !table.IsInput() {
		h.unsortedValues = newValueHasher()
	}
	return h
}

// AddBatch takes a batch as it was read, and with the types of the table.
func (h *Hasher) AddBatch(batch *format.Batch, supplied SuppliedColumns) {
	h.addValues(h.values, batch, supplied)
	if h.unsortedValues != nil {
		h.addValues(h.unsortedValues, batch, supplied)
	}
}

func (h *Hasher) addValues(values *valueHasher, batch *format.Batch, supplied SuppliedColumns) {
	columns := h.input.Table.Columns
	if values.unordered != nil {
		values.unordered.addRows(columns, h.input.sortStates(supplied.Vectors), batch.Block.RowCount)
		return
	}
	for fieldIndex, field := range batch.Fields {
		if index, isColumn := h.input.ColumnIndexes[field.Name]; isColumn {
			field.Type = columns[index].Type
			values.addColumn(&columns[index], field, supplied.Vectors[index], GetMissing(batch, fieldIndex))
		} else {
			values.addColumn(nil, field, batch.Block.Vectors[fieldIndex], GetMissing(batch, fieldIndex))
		}
	}
	values.supplied.finishBatch(batch.Block.RowCount)
}

// SumValues returns the hash of the columns with an ID below endID, or of all if that is 0. An unordered hash covers all.
func (h *Hasher) SumValues(endID schema.ColumnID) schema.ContentHash { return h.values.sum(endID) }

// ComputeKeys returns the digests under token, which can be empty. That of the input is set only if inputHash is.
func (h *Hasher) ComputeKeys(token string, inputHash schema.ContentHash) schema.InsertKeys {
	keys := schema.InsertKeys{ValueDigest: ComputeDigest(token, h.values.summarizeDigests()), DigestSeed: h.input.getDigestSeed()}
	if inputHash != (schema.ContentHash{}) {
		keys.InputDigest = h.input.computeDigest(token)
	}
	return keys
}

// ComputeKeyedDigest returns a schema.MakeKeyedDigest that confirms valueDigest, or zero unless the insert is unordered and has a digest key.
func (h *Hasher) ComputeKeyedDigest(valueDigest schema.Digest) schema.Digest {
	if h.values.unordered == nil {
		return schema.Digest{}
	}
	return h.values.unordered.computeKeyedDigest(valueDigest)
}

// Release ends the use of h.
func (h *Hasher) Release() {
	h.values.supplied.Release()
	if h.unsortedValues != nil {
		h.unsortedValues.supplied.Release()
	}
}
