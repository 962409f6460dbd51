package faults

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	packedPartitionCount, packedInsertCount = 40, 3
	packedContentQuery                      = "SELECT count(), sum(cityHash64(id, bucket)) FROM packed"
)

// startPackedFixture returns a shard whose table packed has one pack for each insert, and stopped merges.
func startPackedFixture(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t, localcluster.Options{})
	f.query(f.Nodes[0], "CREATE TABLE packed (id UInt64, bucket UInt8, secret String) ENGINE = MergeTree PARTITION BY bucket ORDER BY id")
	f.query(f.Nodes[0], "SYSTEM STOP MERGES packed")
	for batch := range packedInsertCount {
		f.insertPacked(batch)
	}
	f.requirePackedRows("1")
	return f
}

func (f *fixture) insertPacked(batch int) (isDuplicate bool) {
	var data []byte
	for bucket := range packedPartitionCount {
		data = fmt.Appendf(data, "%d,%d,secret-%d-\n", batch*packedPartitionCount+bucket, bucket, bucket)
	}
	return f.Nodes[0].Insert(f.t, "packed", "CSV", fmt.Sprint("batch-", batch), data).Duplicate
}

// requirePackedRows checks that every replica has the inserted rows that satisfy condition.
func (f *fixture) requirePackedRows(condition string) {
	f.t.Helper()
	expected := f.query(f.Nodes[0], fmt.Sprintf("SELECT count(), sum(cityHash64(number AS id, toUInt8(number %% %d) AS bucket)) FROM numbers(%d) WHERE %s",
		packedPartitionCount, packedInsertCount*packedPartitionCount, condition))
	for _, node := range f.Nodes {
		f.query(node, "SYSTEM SYNC REPLICA packed")
		if actual := f.query(node, packedContentQuery+replicaScope); actual != expected {
			f.t.Fatalf("%s has the rows %q, expected %q", node.Name, actual, expected)
		}
	}
}

// findPack returns a node that has batch in a pack, and its path. Two replicas have synced each
// insert. The third can have fetched it.
func (f *fixture) findPack(batch int) (node *clustertest.Node, path string) {
	f.t.Helper()
	for _, node := range f.Nodes {
		paths := strings.Fields(f.query(node, "SELECT path FROM system.parts WHERE table = 'packed' AND active AND partition_id = '1' ORDER BY min_block_number"))
		if strings.HasSuffix(paths[batch], ".pack") {
			return node, paths[batch]
		}
	}
	f.t.Fatalf("no replica has a pack of batch %d", batch)
	return nil, ""
}

func TestDamagedPackIsFetched(t *testing.T) {
	t.Parallel()
	f := startPackedFixture(t)
	for batch, damage := range []func(data []byte) []byte{
		func(data []byte) []byte { data[len(data)/2] ^= 1; return data }, // One part.
		func(data []byte) []byte { data[20] ^= 1; return data },          // The table of contents.
		func(data []byte) []byte { return data[:len(data)/2] },
	} {
		node, path := f.findPack(batch)
		if result := clustertest.RunCommand(t, "inspect", path); result.ExitCode != 0 || strings.Count(result.Stdout, "packed part") != packedPartitionCount {
			t.Fatalf("inspect: exit code %d, expected 0 and %d parts:\n%s%s", result.ExitCode, packedPartitionCount, result.Stdout, result.Stderr)
		}
		node.Kill()
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, damage(data), 0o600))
		if result := clustertest.RunCommand(t, "inspect", path); result.ExitCode != 3 {
			t.Fatalf("inspect of damaged batch %d: exit code %d, expected 3", batch, result.ExitCode)
		}
		f.startNodes(node)
		f.query(node, "CHECK TABLE packed")
		f.requirePackedRows("1")
		if f.queryNumber(node, "SELECT count() FROM system.detached_parts WHERE table = 'packed' AND reason = 'broken'") == 0 {
			t.Fatalf("%s has kept no damaged file of batch %d", node.Name, batch)
		}
	}
}

func TestDeletedPackIsFetched(t *testing.T) {
	t.Parallel()
	f := startPackedFixture(t)
	node, path := f.findPack(0)
	require.NoError(t, os.Remove(path))
	f.requirePackedRows("1")
	node.WaitForResult(t, "SELECT count() FROM system.parts WHERE table = 'packed' AND path = '"+path+"'", "0")
}

// The nodes stop before they have rewritten their packs, so those still have the dropped parts.
func TestRestoreFromPacksKeepsDropAndTokens(t *testing.T) {
	t.Parallel()
	f := startPackedFixture(t)
	f.query(f.Nodes[0], "ALTER TABLE packed DROP PARTITION 7")
	f.requirePackedRows("bucket != 7")
	killNodes(f.Nodes...)
	for _, node := range f.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	f.wipeRegistry()
	f.startNodes(f.Nodes...)
	f.requireCommand("restore --from-parts --keep-unproven --table default.packed", 0) // No file proves that the inserts had only the dropped partition besides.
	f.requirePackedRows("bucket != 7")
	for batch := range packedInsertCount { // A retry writes only the dropped partition.
		f.insertPacked(batch)
	}
	f.requirePackedRows("1")
}

func TestBackupOfPackedPartsLoads(t *testing.T) {
	t.Parallel()
	f := startPackedFixture(t)
	node, _ := f.findPack(0)
	f.query(node, "ALTER TABLE packed FREEZE WITH NAME 'nightly'")
	f.requirePackedRows("1")
	f.query(node, "TRUNCATE TABLE packed")
	f.query(node, "ALTER TABLE packed ATTACH BACKUP 'nightly'")
	f.requirePackedRows("1")
}

// The other parts of the packs stay, and OPTIMIZE must not leave the column of its partition among them.
func TestOptimizeRemovesDroppedColumnFromPacks(t *testing.T) {
	t.Parallel()
	f := startPackedFixture(t)
	node, path := f.findPack(0)
	secret := []byte("secret-7-")
	if data, err := os.ReadFile(path); err != nil || !bytes.Contains(data, secret) {
		t.Fatalf("the pack lacks %q: error %v", secret, err)
	}
	for _, statement := range []string{"ALTER TABLE packed DROP COLUMN secret", "SYSTEM START MERGES packed", "OPTIMIZE TABLE packed PARTITION 7 FINAL"} {
		f.query(node, statement)
	}
	if data, _ := os.ReadFile(path); bytes.Contains(data, secret) { // Merges can have emptied the pack.
		t.Fatalf("%s still has %q", path, secret)
	}
	f.requirePackedRows("1")
}
