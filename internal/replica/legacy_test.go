package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const version2Identity = `{"format_version":2,"cluster":"main","shard":1,"node":"s1r1","disk_id":"7"}`

func hasOlderInsertsMarker(filesystem vfs.FS) bool {
	return (&Host{config: Config{FS: filesystem, DataDirectory: "/data"}}).MayHaveOlderInserts()
}

func TestMigrationOfDirectorySurvivesCrashAtEachOperation(t *testing.T) {
	memory := createDirectoryWithIdentity(t, version2Identity)
	var crashed []*vfs.MemFS
	require.NoError(t, openTestDirectory(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		crashed = append(crashed, memory.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})), "s1r1"))
	for index, filesystem := range append(crashed, memory.CrashClone(vfs.CrashCloneCfg{})) {
		require.NoError(t, openTestDirectory(filesystem, "s1r1"))
		var actual identity
		require.NoError(t, durable.ReadJSON(filesystem, "/data/"+identityFile, &actual))
		if actual.FormatVersion != rollbackDirectoryVersion || actual.DiskID != 7 || !hasOlderInsertsMarker(filesystem) {
			t.Errorf("after a crash before operation %d: identity %#v, marker %t; expected version 4, disk 7 and the marker",
				index, actual, hasOlderInsertsMarker(filesystem))
		}
	}
}

func TestDirectoryOfAnotherNodeIsNotMigrated(t *testing.T) {
	filesystem := createDirectoryWithIdentity(t, version2Identity)
	require.Contains(t, fmt.Sprint(openTestDirectory(filesystem, "s1r2")), "belongs to node s1r1")
	if hasOlderInsertsMarker(filesystem) {
		t.Error("the refused directory was changed")
	}
}
