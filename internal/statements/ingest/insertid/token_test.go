package insertid

import (
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// hashVector returns the hasher of an insert with one value vector for the only column of table.
func hashVector(t *testing.T, input Input, digestKey *[16]byte, vector column.Vector) *Hasher {
	target := input.Table.Columns[0]
	input.Fields, input.ColumnIndexes = []column.Field{{Name: target.Name, Type: target.Type}}, map[string]int{target.Name: 0}
	hasher, vectors := NewHasher(&input, digestKey), []column.Vector{vector}
	t.Cleanup(hasher.Release)
	hasher.AddBatch(&format.Batch{Fields: input.Fields, Block: &column.Block{RowCount: vector.Len(), Vectors: vectors}}, SuppliedColumns{Vectors: vectors})
	return hasher
}

func TestTokenFindsRecordWithUnsortedMap(t *testing.T) {
	mapType, err := nativeblock.ParseType([]byte("Map(String, UInt8)"))
	require.NoError(t, err)
	table := &schema.Table{Columns: []schema.Column{{ID: 1, Name: "labels", Type: mapType}}}
	labels := &column.Array{Offsets: []uint32{0, 2}, Elements: &column.Tuple{Fields: []column.Vector{column.NewStrings("b", "a"), column.NewFixed[uint8](1, 2)}}}
	stored := hashColumns([]hashedColumn{{1, mapType, labels, nil}})
	identities := slices.Collect(hashVector(t, Input{Table: table, Kind: identity.Token, Token: "token"}, nil, labels).ListTokenIdentities())
	if !slices.ContainsFunc(identities, func(candidate Identity) bool {
		return candidate.Refusal == nil && candidate.ContentHash.HasInputOf(stored)
	}) {
		t.Error("no identity matches the hash of the map in the order of the input")
	}
}

// No collision of the sums was constructed, so the test copies them.
func TestKeyedDigestTellsApartEqualSums(t *testing.T) {
	input := Input{Table: &schema.Table{Columns: []schema.Column{{ID: 1, Name: "x", Type: column.UInt8}}}, Kind: identity.Content, IsUnordered: true}
	key, otherKey := &[16]byte{1}, &[16]byte{2}
	sums := hashVector(t, input, nil, column.NewFixed[uint8](1, 2)).values.unordered.digestSums
	computeKeys := func(key *[16]byte, values ...uint8) schema.InsertKeys {
		hasher := hashVector(t, input, key, column.NewFixed(values...))
		hasher.values.unordered.digestSums = sums
		keys := hasher.ComputeKeys("", schema.ContentHash{})
		keys.InputDigest = hasher.ComputeKeyedDigest(keys.ValueDigest)
		return keys
	}
	stored := computeKeys(key, 1, 2)
	for name, c := range map[string]struct {
		keys            schema.InsertKeys
		expectedIsOther bool
	}{
		"other rows":              {computeKeys(key, 3, 4), true},
		"retry in another order":  {computeKeys(key, 2, 1), false},
		"retry without a key":     {computeKeys(nil, 1, 2), false},
		"retry under another key": {computeKeys(otherKey, 1, 2), false},
	} {
		if actual := stored.HasOtherDigests(c.keys); actual != c.expectedIsOther || c.keys.HasOtherDigests(stored) != actual {
			t.Errorf("%s: HasOtherDigests returned %t, expected %t", name, actual, c.expectedIsOther)
		}
	}
}

func TestSeededDigestsAreComparableOnlyUnderOneSeed(t *testing.T) {
	table := &schema.Table{Columns: []schema.Column{{ID: 1, Name: "x", Type: column.UInt8}}}
	computeKeys := func(seed uint64, values ...uint8) schema.InsertKeys {
		input := Input{Table: table, Kind: identity.Token, Token: "token", GetDigestSeed: func() uint64 { return seed }}
		return hashVector(t, input, nil, column.NewFixed(values...)).MakeTokenIdentity().Keys
	}
	seed := DeriveDigestSeed(&[16]byte{1}, "token")
	stored := computeKeys(seed, 1, 2)
	if actual, expected := fmt.Sprintf("%x %x", stored.DigestSeed, stored.ValueDigest), "3212b6af4a90a892 8ccae26e923115c25ae689182e1ff23c"; actual != expected {
		t.Errorf("the seed and the digest are %s, expected the stored %s", actual, expected)
	}
	if stored.ValueDigest == computeKeys(seed+1, 1, 2).ValueDigest {
		t.Error("the digest does not depend on the seed")
	}
	for name, c := range map[string]struct {
		keys            schema.InsertKeys
		expectedIsOther bool
	}{
		"other rows":               {computeKeys(seed, 2, 1), true},
		"retry":                    {computeKeys(seed, 1, 2), false},
		"retry without a seed":     {computeKeys(0, 1, 2), true},
		"retry under another seed": {computeKeys(seed+1, 1, 2), true},
		"record without digests":   {schema.InsertKeys{}, false},
	} {
		if actual := stored.HasOtherDigests(c.keys); actual != c.expectedIsOther || c.keys.HasOtherDigests(stored) != actual {
			t.Errorf("%s: HasOtherDigests returned %t, expected %t", name, actual, c.expectedIsOther)
		}
	}
}
