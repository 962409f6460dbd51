package insertid

import (
	"cmp"
	"iter"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// The records of 7db1556 and 9e569eb have only a hash of the values.
var (
	errAddedColumns = errcode.New(errcode.IncorrectData, "insert_deduplication_token was used before the upgrade for these rows without their values of "+
		"added columns, and those values are not stored; if this is a retry, do not send it under a new token, because its other values are saved")
	errRoundedValues = errcode.New(errcode.IncorrectData, "insert_deduplication_token was used before the upgrade for rows that equal these in the type of a "+
		"dropped column, and its record does not have their exact values; a retry is saved already, and other rows need a new token")
)

// ListTokenIdentities returns the identities of the complete insert under its token. The first without a conflict decides.
//
// The first without a Refusal matches an attempt with the same values or input. The others match only a record that has no hash of
// its input: of an attempt with unsorted maps, or with skipped fields that have become columns.
func (h *Hasher) ListTokenIdentities() iter.Seq[Identity] {
	return func(yield func(Identity) bool) {
		yieldWritable := func(writable Identity) bool {
			if !h.values.mayEquateValues() {
				return yield(writable)
			}
			older := writable
			older.Keys, older.Refusal = schema.InsertKeys{ValueDigest: ComputeDigest("", nil)}, errRoundedValues // No record with digests matches.
			return yield(older) && yield(writable)
		}
		current := h.MakeTokenIdentity()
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

// MakeTokenIdentity returns the identity that matches an attempt with the same token, and the same values or input.
func (h *Hasher) MakeTokenIdentity() Identity {
	input := h.input
	token, valueHash, inputHash := input.GetToken(), h.values.sum(0), input.ComputeHash()
	if input.IsIdentifiedByText() {
		inputHash = input.computeTextHash()
	}
	keys := h.ComputeKeys(token, inputHash)
	if input.Kind == identity.Content && !input.hasVolatileValue { // Without its volatile defaults, a retry has IDs from both whole hashes.
		keys.RequestID = schema.BlockID(inputHash.JoinInputHash(valueHash))
	}
	blockID := identity.MakeTokenID(token)
	return Identity{BlockID: blockID, RoutingID: blockID, ContentHash: valueHash.JoinInputHash(inputHash), Keys: keys, IsPositional: input.CanMisalignRetry()}
}

// MakeInputIdentity returns the identity that finds an attempt with the same token by its input alone.
func (s *Input) MakeInputIdentity() Identity {
	blockID := identity.MakeTokenID(s.GetToken())
	return Identity{BlockID: blockID, RoutingID: blockID, ContentHash: schema.ContentHash{}.JoinInputHash(s.ComputeHash()), Keys: s.ComputeInputKeys(s.GetToken())}
}
