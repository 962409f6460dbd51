package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

func createDirectoryWithIdentity(t *testing.T, content string) *vfs.MemFS {
	t.Helper()
	filesystem := vfs.NewCrashableMem()
	require.NoError(t, durable.CreateDirectory(filesystem, "/data"))
	require.NoError(t, durable.WriteFile(filesystem, "/data/"+identityFile, []byte(content)))
	return filesystem
}

func openTestDirectory(filesystem vfs.FS, nodeName string) error {
	config := Config{FS: filesystem, DataDirectory: "/data", Topology: &topology.Topology{ClusterName: "main"}}
	_, _, err := openDataDirectory(config, topology.Node{Name: nodeName, Shard: 1})
	return err
}

func openDirectoryWithIdentity(t *testing.T, content string) (*vfs.MemFS, error) {
	t.Helper()
	filesystem := createDirectoryWithIdentity(t, content)
	return filesystem, openTestDirectory(filesystem, "s1r1")
}

func TestDirectoryOfVersion1IsUpgradedDurably(t *testing.T) {
	filesystem, err := openDirectoryWithIdentity(t, `{"format_version":1,"cluster":"main","shard":1,"node":"s1r1","disk_id":"7"}`)
	require.NoError(t, err)
	var actual identity
	require.NoError(t, durable.ReadJSON(filesystem.CrashClone(vfs.CrashCloneCfg{}), "/data/"+identityFile, &actual))
	if expected := (identity{FormatVersion: 4, Cluster: "main", Shard: 1, Node: "s1r1", DiskID: 7}); actual != expected {
		t.Fatalf("identity after a crash: %#v, expected %#v", actual, expected)
	}
}

func TestDirectoryOfUnknownFormatIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		`{"shard":["of another type"],"zone":"a","format_version":7}`:              "has format version 7",
		`{"format_version":2,"cluster":"main","shard":1,"node":"s1r1","zone":"a"}`: `unknown field "zone"`,
	} {
		filesystem, err := openDirectoryWithIdentity(t, content)
		require.Contains(t, fmt.Sprint(err), expected)
		if _, err := filesystem.Stat("/data/" + tablesDirectory); err == nil {
			t.Fatal("the refused directory was changed")
		}
	}
}
