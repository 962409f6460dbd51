package ddl

import (
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const createExpiring = "CREATE TABLE t (a UInt8, d Date) PARTITION BY a ORDER BY a TTL d + INTERVAL 1 DAY"

func TestFenceFollowsColumnsAndNames(t *testing.T) {
	c := newTestCatalog(t, createExpiring, "CREATE DATABASE other",
		"CREATE TABLE first AS t ENGINE = Distributed(main, default, t)", "CREATE TABLE other.second AS t ENGINE = Distributed(main, default, t)",
		"CREATE TABLE other.third AS t ENGINE = Distributed(main, default, t)")
	for _, step := range []struct {
		text                  string
		version, fenceVersion uint64
	}{
		{"ALTER TABLE t ON CLUSTER main DROP PARTITION 1, DROP PARTITION 2", 3, 0},
		{"ALTER TABLE t ADD COLUMN b UInt8", 4, 4},
		{"ALTER TABLE t COMMENT COLUMN b 'text', REMOVE TTL", 5, 4},
		{"ALTER TABLE t ON CLUSTER main DROP COLUMN b, ADD COLUMN b UInt8", 6, 6},
		{"DROP TABLE first", 7, 7},
		{"DROP DATABASE other", 8, 8},
	} {
		entry, err := c.plan(t, c.state, step.text)
		require.NoError(t, err)
		c.state = c.state.Apply(entry.Change)
		table := c.state.ListStoredTables()[0]
		if table.Version != step.version || table.FenceVersion != step.fenceVersion || !slices.Equal(entry.Awaited, []string{table.UUID}) {
			t.Errorf("%s: version %d, fence %d, awaited %v; expected %+v", step.text, table.Version, table.FenceVersion, entry.Awaited, step)
		}
	}
}

func TestEveryOperationIsKept(t *testing.T) {
	const dropCount = 300
	c := newTestCatalog(t, createExpiring)
	var earlier *Table
	for index := range dropCount {
		earlier = c.state.ListTables()[0]
		require.NoError(t, c.execute(t, fmt.Sprint("ALTER TABLE t DROP PARTITION ", index%200)))
		require.NoError(t, c.execute(t, fmt.Sprintf("ALTER TABLE t MODIFY COMMENT '%d'", index)))
	}
	table := c.state.ListTables()[0].BuildGroupTable(1)
	if len(table.Operations) != dropCount || len(earlier.Operations) != dropCount-1 || table.GetVisibility("199", 1) != manifest.Dropped {
		t.Errorf("%d operations, and %d in the earlier state; expected %d", len(table.Operations), len(earlier.Operations), dropCount)
	}
}

func TestTombstonesDoNotReachEarlierStates(t *testing.T) {
	sets := []tombstoneSet{nil}
	for index := range 70 {
		sets = append(sets, sets[index].add(fmt.Sprint(index)))
	}
	for count, set := range sets {
		for index := range sets {
			if actual := set.contains(fmt.Sprint(index)); actual != (index < count) {
				t.Fatalf("the set of %d tombstones contains number %d: %t", count, index, actual)
			}
		}
	}
}

func TestOnlyTTLStatementsResumeTTL(t *testing.T) {
	for text, expectedSuspension := range map[string]bool{
		"ALTER TABLE t MODIFY TTL d + INTERVAL 1 DAY": false, "ALTER TABLE t REMOVE TTL": false,
		"ALTER TABLE t ADD COLUMN b UInt8": true, "TRUNCATE t": true,
	} {
		c := newTestCatalog(t, createExpiring)
		c.state = c.state.Apply(&Change{ForcedGenerationCount: 1})
		require.NoError(t, c.execute(t, text))
		if actual := c.state.ListTables()[0].BuildGroupTable(1).IsTTLSuspended; actual != expectedSuspension {
			t.Errorf("%s: suspended %t, expected %t", text, actual, expectedSuspension)
		}
	}
}

func TestRecordsOfExpiredRowsStayReadable(t *testing.T) {
	const stored = `{"summary":"(a shard has reported its expired rows)","expired_rows":{"table_uuid":"u","shard":1,"rows":{"version":3,` +
		`"epochs":[{"Epoch":1,"Index":1}],"ranges":[{"Partition":"1","Min":2,"Max":2}]}},"reloaded_rows":{"table_uuid":"u","shard":1,"max_indexes":{"1":2}}}`
	change, err := DecodeChange([]byte(stored))
	require.NoError(t, err)
	if encoded, version := string(change.Encode()), NewState().Apply(change).Version; encoded != stored || version != 1 {
		t.Errorf("the change gives version %d and is encoded as %s, expected 1 and %s", version, encoded, stored)
	}
}
