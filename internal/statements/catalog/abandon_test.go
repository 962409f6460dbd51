package catalog

import (
	"errors"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

func TestDropTakesEffectAfterGenerationNumberIsForcedTwice(t *testing.T) {
	c := startTestCluster(t, 1)
	c.mustExecute("s1r1", "CREATE TABLE t (a UInt8) PARTITION BY a ORDER BY a")
	catalog := c.catalogs["s1r1"]
	group := manifest.GroupID{Table: catalog.ListTables()[0].UUID, Shard: 1}
	// The clock is behind minimumGeneration, so both forced entries get that number.
	r := &restorer{Catalog: catalog, options: shard.RestoreOptions{AbandonDDL: true}, minimumGeneration: getClockGeneration(time.Now().Add(time.Hour))}
	observation, err := r.observeNodes(t.Context())
	require.NoError(t, err)
	lostEntry, err := r.planForcedEntry(t.Context(), observation)
	require.NoError(t, err)
	lostChange, err := ddl.DecodeChange(lostEntry.Change)
	require.NoError(t, err)
	lostCopy, err := catalog.fetchCopy(t.Context(), "s1r1")
	require.NoError(t, err)
	lostTable := lostCopy.state.Apply(lostChange).FindTableByUUID(group.Table).BuildGroupTable(group.Shard)
	c.withLock(func() {
		c.getManifest(group).Version, c.getManifest(group).GenerationID = lostTable.Version, lostTable.GetGenerationID()
	})

	for err = errRestoreContinues; errors.Is(err, errRestoreContinues); {
		err = r.runStep(t.Context())
	}
	require.NoError(t, err)
	c.mustExecute("s1r1", "ALTER TABLE t DROP PARTITION 1")
	c.withLock(func() {
		if partition := c.getManifest(group).Partitions["1"]; partition == nil || len(partition.Tombstones) == 0 {
			t.Error("DROP PARTITION has succeeded, but the group has logged no drop")
		}
	})
}
