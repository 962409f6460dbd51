package ddl

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestStatementAwaitsEarlierDropsOfItsName(t *testing.T) {
	const createAlias = "CREATE TABLE IF NOT EXISTS d.alias ENGINE = Distributed(main, default, events)"
	c := newTestCatalog(t, createEvents, "CREATE DATABASE d", createAlias, "CREATE TABLE d.stored AS events",
		"CREATE TABLE d.dangling ENGINE = Distributed(main, d, stored)", "DROP TABLE d.alias", "DROP TABLE d.stored ON CLUSTER main", "DROP TABLE d.dangling")
	for _, step := range []struct {
		text               string
		expectedShardCount int
		awaitsTarget       bool
	}{
		{"DROP TABLE IF EXISTS d.unused", 0, false},
		{"DROP TABLE IF EXISTS d.stored", testShardCount, false},
		{"TRUNCATE TABLE IF EXISTS d.stored", testShardCount, false},
		{"DROP TABLE IF EXISTS d.dangling", testShardCount, false},
		{"DROP TABLE IF EXISTS d.alias", testShardCount, true},
		{createAlias, testShardCount, true},
		{createAlias, testShardCount, true},
		{"DROP DATABASE d", testShardCount, true},
		{"DROP DATABASE IF EXISTS d", testShardCount, true},
	} {
		entry, err := c.plan(t, c.state, step.text)
		require.NoError(t, err)
		if entry.ShardCount != step.expectedShardCount || slices.Contains(entry.Awaited, "uuid1") != step.awaitsTarget {
			t.Errorf("%s awaits %d shards and the tables %v, expected %+v", step.text, entry.ShardCount, entry.Awaited, step)
		}
		require.NoError(t, c.execute(t, step.text))
	}
}
