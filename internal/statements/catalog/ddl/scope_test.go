package ddl

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
)

// applyStatements returns the state after statements, in a cluster with the given format version and shard count.
func applyStatements(t *testing.T, state *State, version clusterformat.Version, shardCount int, statements ...string) *State {
	t.Helper()
	for _, text := range statements {
		statement, err := sql.Parse(text)
		require.NoError(t, err)
		entry, err := Plan(state, Request{Statement: statement, UUID: text, ShardCount: shardCount, FormatVersion: func() clusterformat.Version { return version }})
		require.NoError(t, err)
		state = state.Apply(entry.Change)
	}
	return state
}

func TestOnlyNewDistributedTableOverSeveralShardsRequiresScope(t *testing.T) {
	const createTarget, createDistributed = "CREATE TABLE l (id UInt8) ORDER BY id", "CREATE TABLE d (id UInt8) ENGINE = Distributed(main, default, l)"
	for name, test := range map[string]struct {
		state      *State
		isRequired bool
	}{
		"new table":           {applyStatements(t, NewState(), clusterformat.Version4, 2, createTarget, createDistributed), true},
		"later target":        {applyStatements(t, NewState(), clusterformat.Version4, 2, createDistributed, createTarget), true},
		"one shard":           {applyStatements(t, NewState(), clusterformat.Version4, 1, createTarget, createDistributed), false},
		"before finalization": {applyStatements(t, NewState(), clusterformat.Version3, 2, createTarget, createDistributed), false},
	} {
		target := Qualify(sql.TableName{Name: "l"}, "")
		readError := test.state.CheckUnscopedRead(target)
		_, removalError := Plan(test.state, Request{Statement: &sql.Truncate{Table: target}})
		if (readError != nil) != test.isRequired || (removalError != nil) != test.isRequired {
			t.Errorf("%s: errors %v and %v, expected a refusal: %t", name, readError, removalError, test.isRequired)
		}
	}
}
