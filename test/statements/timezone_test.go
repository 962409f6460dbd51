package statements

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestTablesUseOnlyEmbeddedTimeZones(t *testing.T) {
	archive, err := zip.OpenReader(filepath.Join(clustertest.GetModuleDirectory(t), "internal", "foundation", "timezone", "zoneinfo.zip"))
	require.NoError(t, err)
	defer archive.Close()
	tokyo, err := fs.ReadFile(archive, "Asia/Tokyo")
	require.NoError(t, err)
	directory := t.TempDir()
	for _, name := range []string{"HostZone", "Iceland"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), tokyo, 0o600))
	}
	t.Setenv("ZONEINFO", directory)
	node := clustertest.Start(t, localcluster.Options{Shards: 1}).Nodes[0]

	expectResult(t, node, "SELECT toHour(toDateTime(0, 'Iceland'))", "0")
	node.Query(t, "CREATE TABLE t (time DateTime('Iceland')) ORDER BY time")
	for _, query := range []string{
		"CREATE TABLE u (times Array(DateTime('HostZone'))) ORDER BY tuple()",
		"CREATE TABLE u (time DateTime) ORDER BY toDate(time, 'HostZone')",
		"CREATE TABLE u (time DateTime) ORDER BY time PARTITION BY toDate(time, 'HostZone')",
		`ALTER TABLE t ADD COLUMN day Date DEFAULT CAST(time, 'DateTime(\'HostZone\')')`,
		"ALTER TABLE t MODIFY TTL toDate(time, 'HostZone') + 1",
	} {
		expectError(t, node, query, errcode.BadArguments, "only in the files of this host")
	}
}
