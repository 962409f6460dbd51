package schema

import (
	"crypto/sha256"
	"encoding/binary"
)

// Digest is the first half of a SHA-256 hash. Zero means unknown.
type Digest [16]byte

// InsertKeys identifies an insert where its block ID does not. All are zero in a record from before part format version 4.
type InsertKeys struct {
	// ValueDigest and InputDigest confirm a match of block IDs and content hashes, whose collisions can be constructed.
	ValueDigest Digest `cbor:"1,keyasint,omitzero"`
	InputDigest Digest `cbor:"2,keyasint,omitzero"`
	// RequestID is one more block ID, which only the attempts with one insert_fallback_token share. An insert without an alias
	// is not indexed under it: it holds the complement for ContentHash.RestoreHashes, from which a salvage derives the IDs of a retry.
	RequestID BlockID `cbor:"3,keyasint,omitzero"`
	// OriginID tells apart equal inserts without a token. It is random, or derives from an insert_fallback_token. A retry within the
	// window inherits it, even after a drop, and a replay keeps it. An insert that only can be such a retry inherits the high 32 bits.
	OriginID uint64 `cbor:"4,keyasint,omitempty"`
	// DigestSeed, if not 0, is the secret key of the hash that precedes SHA-256 in both digests. Only an insert with a token and
	// without a RequestID has one, from cluster format version 4. No user may see it.
	DigestSeed uint64 `cbor:"5,keyasint,omitempty"`
}

// HasOtherSeed reports whether both inserts have digests, which cannot be compared.
func (k InsertKeys) HasOtherSeed(other InsertKeys) bool {
	return k.DigestSeed != other.DigestSeed && k.ValueDigest != Digest{} && other.ValueDigest != Digest{}
}

// HasOtherDigests reports whether both inserts have digests, and those confirm neither the same values nor the same input.
func (k InsertKeys) HasOtherDigests(other InsertKeys) bool {
	if k.HasOtherSeed(other) {
		return true
	}
	hasSameInput := k.InputDigest == other.InputDigest && k.InputDigest != Digest{}
	if k.InputDigest != other.InputDigest && keyID(k.InputDigest[:]) == keyID(other.InputDigest[:]) {
		return true
	}
	return k.ValueDigest != Digest{} && other.ValueDigest != Digest{} && k.ValueDigest != other.ValueDigest && !hasSameInput
}

// HasOriginOf reports whether both are known to be keys of one insert.
func (k InsertKeys) HasOriginOf(other InsertKeys) bool {
	return k.OriginID != 0 && k.OriginID == other.OriginID
}

type keyID [len(Digest{}) / 2]byte

// MakeKeyedDigest returns the InputDigest of INSERT ... SELECT, which has no input: half of a digest that names a secret key, and half
// of the code of its values under that key. Another code under the same key proves other values. Under another key it proves nothing.
func MakeKeyedDigest(key, code Digest) Digest {
	return Digest(append(key[:len(keyID{})], code[len(keyID{}):]...))
}

// DeriveDigestKey returns the key for the secret of a catalog, or nil if that is empty.
func DeriveDigestKey(secret string) *[16]byte {
	if secret == "" {
		return nil
	}
	key := sha256.Sum256([]byte(secret))
	return (*[16]byte)(key[:])
}

// ComputeDigestKeyID returns a public name of key. It is 0 only for nil.
func ComputeDigestKeyID(key *[16]byte) uint32 {
	if key == nil {
		return 0
	}
	sum := sha256.Sum256(key[:])
	return max(binary.LittleEndian.Uint32(sum[:]), 1)
}
