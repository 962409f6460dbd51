package insertid

import (
	"iter"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// ListTokenIdentities returns the identities of the complete insert under its token. The first without a conflict decides.
func (h *Hasher) ListTokenIdentities() iter.Seq[Identity] {
	return h.addOlderIdentities(h.MakeTokenIdentity())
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
	return Identity{BlockID: blockID, RoutingID: blockID, IsToken: true, ContentHash: valueHash.JoinInputHash(inputHash), Keys: keys, IsPositional: input.CanMisalignRetry()}
}

// MakeInputIdentity returns the identity that finds an attempt with the same token by its input alone.
func (s *Input) MakeInputIdentity() Identity {
	blockID := identity.MakeTokenID(s.GetToken())
	return Identity{BlockID: blockID, RoutingID: blockID, IsToken: true, ContentHash: schema.ContentHash{}.JoinInputHash(s.ComputeHash()), Keys: s.ComputeInputKeys(s.GetToken())}
}
