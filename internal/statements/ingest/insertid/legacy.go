package insertid

import (
	"cmp"
	"iter"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// The records of 7db1556 and 9e569eb have only a hash of the values.
var (
	errAddedColumns = errcode.New(errcode.IncorrectData, "insert_deduplication_token was used before the upgrade for these rows without their values of "+
		"added columns, and those values are not stored; if this is a retry, do not send it under a new token, because its other values are saved")
	errRoundedValues = errcode.New(errcode.IncorrectData, "insert_deduplication_token was used before the upgrade for rows that equal these in the type of a "+
		"dropped column, and its record does not have their exact values; a retry is saved already, and other rows need a new token")
)

// addOlderIdentities returns current, and the identities that match the records of those releases.
//
// The first without a Refusal matches an attempt with the same values or input. The others match only a record that has no hash of
// its input: of an attempt with unsorted maps, or with skipped fields that have become columns.
func (h *Hasher) addOlderIdentities(current Identity) iter.Seq[Identity] {
	return func(yield func(Identity) bool) {
		yieldWritable := func(writable Identity) bool {
			if !h.values.mayEquateValues() {
				return yield(writable)
			}
			older := writable
			older.Keys = schema.InsertKeys{ValueDigest: ComputeDigest("", nil), DigestSeed: writable.Keys.DigestSeed} // No record with digests matches.
			older.Refusal = errRoundedValues
			return yield(older) && yield(writable)
		}
		replaceInputHash := func(valueHash schema.ContentHash, refusal error) Identity {
			older := current
			older.ContentHash, older.Refusal = current.ContentHash.JoinInputHash(valueHash), refusal
			return older
		}
		if !yieldWritable(current) || h.unsortedValues != nil && !yieldWritable(replaceInputHash(h.unsortedValues.sum(0), nil)) {
			return
		}
		if h.input.Columns != nil || !h.input.hasNames {
			return
		}
		for _, endID := range h.values.listAddedColumns() {
			if !yield(replaceInputHash(cmp.Or(h.unsortedValues, h.values).sum(endID), errAddedColumns)) {
				return
			}
		}
	}
}

// IsLegacyDroppedField reports whether 9e569eb has dropped the named one of ListDroppedFields. The stored hashes of tokens depend on
// which values that release could parse.
func (s *Input) IsLegacyDroppedField(name string) bool {
	for _, dropped := range slices.Backward(s.Table.Deduplication.DroppedColumns) {
		if dropped.Name == name {
			return dropped.FunctionVersion == 0
		}
	}
	return false
}
