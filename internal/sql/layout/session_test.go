package layout

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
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
