package insertid

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

func TestWideningChangesNoHash(t *testing.T) {
	vectortest.VisitWidenings(t, func(from, to *column.Type, values column.Vector) {
		widened, err := cast.Convert(values, from, to)
		require.NoError(t, err)
		before := &schema.Table{Columns: []schema.Column{{ID: 1, Name: "x", Type: from}}}
		after := &schema.Table{Columns: []schema.Column{{ID: 1, Name: "y", Type: to, EarlierTypes: []schema.EarlierType{{Type: from, NextHashID: 2}}}}}
		for _, input := range []Input{{Kind: identity.Token}, {Kind: identity.Content}, {Kind: identity.Content, IsUnordered: true}} {
			computeHashes := func(table *schema.Table, vector column.Vector) string {
				input.Table = table
				hasher := hashVector(t, input, nil, vector)
				return fmt.Sprint(hasher.SumValues(0), hasher.ComputeKeys("", schema.ContentHash{}))
			}
			expected := computeHashes(before, values)
			if actual := computeHashes(after, widened); actual != expected {
				t.Errorf("%s to %s, kind %v, unordered %t: hashes %s, expected %s", from, to, input.Kind, input.IsUnordered, actual, expected)
			}
			if other := vectortest.Generate(rand.New(rand.NewPCG(7, 7)), to, values.Len()); !column.HaveEqualBytes(other, widened) && computeHashes(after, other) == expected {
				t.Errorf("%s to %s, kind %v, unordered %t: other values have the same hashes", from, to, input.Kind, input.IsUnordered)
			}
		}
	})
}
