package catalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/migration"
)

func TestMigratedCatalogRecordsDetachedRows(t *testing.T) {
	records := migration.Records{
		"version": []byte("9"),
		"table/u": []byte(`{"definition": {"uuid": "u", "database": "default", "name": "old", "shard_count": 1, "version": 120,
			"columns": [{"id": 1, "name": "n", "type": "UInt8"}]}, "recent_after": 90}`),
	}
	c := startTestCluster(t, 1)
	for name := range c.catalogs {
		c.crashNode(name)
		c.disks[name] = vfs.NewCrashableMem()
		require.NoError(t, durable.WriteFile(c.disks[name], "/"+migration.FileName, manifest.EncodeValue(records)))
	}
	c.withLock(func() {
		c.etcd = simulatedEtcd{}
		state := c.getManifest(manifest.GroupID{Table: "u", Shard: 1})
		state.Version, state.Epochs = 120, []manifest.Position{{Epoch: 1, Index: 1}}
		partition := state.EnsurePartition("p")
		partition.Parts, partition.DetachedThrough = []manifest.Part{{Min: 2, Max: 2}}, 3
	})
	for _, node := range c.Topology.ListNodes() {
		c.startNode(node.Name)
	}
	hasRecordAfter := func(version uint64) (isRecorded bool) {
		options, _ := c.getStartOptions("s1r3", "u")
		return options.Table != nil && options.Table.Version > version &&
			options.Table.GetPartVisibility(manifest.Range{Partition: "p", Min: 2, Max: 2}, 1, 80) == manifest.Detached
	}
	waitUntil(t, "the group has the record", func() bool { return hasRecordAfter(0) })
	c.mustExecute("s1r1", "TRUNCATE TABLE default.old")
	c.mustExecute("s1r1", "ALTER TABLE default.old MODIFY COMMENT 'c'")
	version := c.catalogs["s1r1"].GetState().FindTableByUUID("u").Definition.Version
	c.withLock(func() { clear(c.manifests) })
	c.crashNode("s1r3")
	c.startNode("s1r3")
	waitUntil(t, "the record has survived DDL and a restart", func() bool { return hasRecordAfter(version - 1) })
}
