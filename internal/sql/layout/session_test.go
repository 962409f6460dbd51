package layout

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestDefaultsSeeTheirUser(t *testing.T) {
	table := &schema.Table{UUID: t.Name(), Columns: []schema.Column{
		{ID: 1, Name: "author", Type: column.String, Expression: "if(currentUser() = 'loader', source, currentUser())"},
		{ID: 2, Name: "source", Type: column.String, Expression: "hostName()"},
	}}
	for user, expected := range map[string]string{"admin": "admin", "loader": "s1r1"} {
		compiled, err := GetForSession(table, user, "s1r1")
		require.NoError(t, err)
		block, err := compiled.Complete(make([]column.Vector, 2), nil, 1, nil)
		require.NoError(t, err)
		if actual := block.Vectors[0].(column.StringVector).Get(0); string(actual) != expected {
			t.Errorf("user %s: %q, expected %q", user, actual, expected)
		}
	}
}

func TestOverflowOfSessionDefaultIsRefused(t *testing.T) {
	for _, expression := range []string{
		"if(currentUser() = 'archive', at + INTERVAL 100 YEAR, at + INTERVAL 30 DAY)",
		"addYears(at, if(currentUser() = 'archive', 100, 1))",
	} {
		table := &schema.Table{UUID: t.Name(), TTL: "expiry", Deduplication: schema.Deduplication{FollowsEngine: true}, Columns: []schema.Column{
			{ID: 1, Name: "at", Type: column.DateTime}, {ID: 2, Name: "expiry", Type: column.DateTime, Expression: expression},
		}}
		for user, expectedCode := range map[string]errcode.Code{"archive": errcode.ArgumentOutOfBound, "loader": 0} {
			compiled, err := GetForSession(table, user, "s1r1")
			require.NoError(t, err)
			times := column.NewFixed[uint32](1_800_000_000)
			if _, err = compiled.Complete([]column.Vector{times, nil}, nil, 1, nil); (err != nil || expectedCode != 0) && !errcode.Is(err, expectedCode) {
				t.Errorf("%s for user %s: error %v, expected code %d", expression, user, err, expectedCode)
			}
			_, err = compiled.Complete([]column.Vector{times, times}, nil, 1, nil)
			require.NoError(t, err)
		}
	}
}
