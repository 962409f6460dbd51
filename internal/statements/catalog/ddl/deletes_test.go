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
