package ddl

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// Release 81409328 derives the same state from each entry of cluster format version 4.
func TestForcedGenerationReissuesUnfinishedDeletes(t *testing.T) {
	for formatVersion, isReissued := range map[clusterformat.Version]bool{clusterformat.Version4: false, clusterformat.Version5: true} {
		c := newReplacementCatalog(t)
		getTable := func() *Table { return c.state.FindTableByUUID(replacedUUID) }
		earlier := c.state
		for _, id := range []string{"finished", "pending"} {
			require.NoError(t, c.executeStep(&DeleteRows{Table: GetName(getTable().Definition), Definition: getTable().Definition, Delete: schema.Delete{ConditionID: id}}))
		}
		finished, pending := getTable().Deletes[0], getTable().Deletes[1]
		require.NoError(t, c.executeStep(&FinishDeletes{TableUUID: replacedUUID, Version: finished.Version}))
		if listed, _ := c.state.ListDeletesToRepeat(earlier, formatVersion); len(listed) != map[bool]int{false: 2, true: 1}[isReissued] {
			t.Errorf("format version %d: the deletes to repeat are %q, expected those that are not reissued", formatVersion, listed)
		}
		forced := &Change{FormatVersion: formatVersion}
		forced.ForceGeneration(1, 7)
		c.state = c.state.Apply(forced)
		expectedVersion := pending.Version
		if isReissued {
			expectedVersion = getTable().Definition.Version
		}
		if table := getTable(); table.Deletes[0].ReissuedVersion != 0 || table.Deletes[1].GetRequiredVersion() != expectedVersion || table.Definition.Deletes.GetLastVersion() != expectedVersion {
			t.Errorf("format version %d: the deletes are %+v, expected that only the second requires version %d", formatVersion, table.Deletes, expectedVersion)
		}
		// The replicas have reported this version before the forced generation.
		require.NoError(t, c.executeStep(&FinishDeletes{TableUUID: replacedUUID, Version: pending.Version}))
		if isPending := getTable().Definition.Deletes.Pending != nil; isPending != isReissued {
			t.Errorf("format version %d: the delete is pending: %t, expected %t", formatVersion, isPending, isReissued)
		}
	}
}

func TestStatementOfClientIsNoDeleteProgress(t *testing.T) {
	for statement, expected := range map[string]bool{
		"": true, "ALTER TABLE source DROP PARTITION 1": true, "ALTER TABLE t DROP PARTITION 1": false, "TRUNCATE TABLE t": false,
		"ALTER TABLE t DETACH PARTITION 1": false, "ALTER TABLE t ADD COLUMN y UInt8": false, "RENAME TABLE t TO other": false, "DELETE": false,
	} {
		c := newReplacementCatalog(t)
		getTable := func() *Table { return c.state.FindTableByUUID(replacedUUID) }
		deleteRows := func(id string) {
			require.NoError(t, c.executeStep(&DeleteRows{Table: GetName(getTable().Definition), Definition: getTable().Definition, Delete: schema.Delete{ConditionID: id}}))
		}
		deleteRows("first")
		earlier := getTable().Definition
		if getTable().HasOnlyDeleteProgressSince(earlier) {
			t.Fatal("an unchanged table has progress")
		}
		if statement == "DELETE" {
			deleteRows("second")
		} else if statement != "" {
			require.NoError(t, c.execute(t, statement))
		}
		require.NoError(t, c.executeStep(&FinishDeletes{TableUUID: replacedUUID, Version: earlier.Version}))
		if actual := getTable().HasOnlyDeleteProgressSince(earlier); actual != expected {
			t.Errorf("after %q and the end of a delete: %t, expected %t", statement, actual, expected)
		}
	}
}

func TestExpiryIsDeleteProgress(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE t (day Date) ORDER BY tuple() TTL day + INTERVAL 1 DAY")
	earlier := c.state.FindTableByUUID(replacedUUID).Definition
	require.NoError(t, c.executeStep(&ExpireRows{TableUUID: replacedUUID, UnixTime: 1}))
	if table := c.state.FindTableByUUID(replacedUUID); !table.HasOnlyDeleteProgressSince(earlier) {
		t.Errorf("the start of an expiry is no progress: %+v", table.Definition.Deletes)
	}
}
