package catalog

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// forceTwoGenerations returns a cluster whose only group has logged a generation of which no node has a copy.
func forceTwoGenerations(t *testing.T, unavailableShard int) (*testCluster, manifest.GroupID) {
	t.Helper()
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
		c.unavailableShard = unavailableShard
	})

	for err = errRestoreContinues; errors.Is(err, errRestoreContinues); {
		err = r.runStep(t.Context())
	}
	require.NoError(t, err)
	return c, group
}

func checkDropTakesEffect(t *testing.T, c *testCluster, group manifest.GroupID) {
	t.Helper()
	c.mustExecute("s1r1", "ALTER TABLE t DROP PARTITION 1")
	c.withLock(func() {
		if partition := c.getManifest(group).Partitions["1"]; partition == nil || len(partition.Tombstones) == 0 {
			t.Error("DROP PARTITION has succeeded, but the group has logged no drop")
		}
	})
}

func TestDropTakesEffectAfterGenerationNumberIsForcedTwice(t *testing.T) {
	c, group := forceTwoGenerations(t, 0)
	checkDropTakesEffect(t, c, group)
}

func TestDropIsRefusedUntilGroupHasLoggedForcedGeneration(t *testing.T) {
	c, group := forceTwoGenerations(t, 1)
	waitUntil(t, "the refusal names the shard", func() bool { // An unavailable catalog has the same code.
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		err := c.execute(ctx, "s1r1", "ALTER TABLE t DROP PARTITION 1")
		if !errcode.Is(err, errcode.TableIsReadOnly) {
			t.Fatalf("error %v, expected a refusal", err)
		}
		return strings.Contains(err.Error(), "shard 1 has not confirmed")
	})
	if operations := c.catalogs["s1r1"].GetState().FindTableByUUID(group.Table).Operations; len(operations) > 0 {
		t.Fatalf("the catalog has the refused operations %v", operations)
	}
	c.withLock(func() { c.unavailableShard = 0 })
	_, err := c.catalogs["s1r1"].Restore(t.Context(), shard.RestoreOptions{AbandonDDL: true}) // The group can be ahead.
	require.NoError(t, err)
	checkDropTakesEffect(t, c, group)
}
