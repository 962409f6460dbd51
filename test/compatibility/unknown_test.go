package compatibility

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// buildPartOfVersion returns an intact part whose footer consists of version.
func buildPartOfVersion(version byte) []byte {
	const magic = "LODEPART"
	offset := uint64(len(magic))
	footer := binary.LittleEndian.AppendUint64([]byte{version}, xxh3.Hash([]byte{version})^offset*0x9e3779b97f4a7c15)
	return append(binary.LittleEndian.AppendUint32(append([]byte(magic), footer...), uint32(len(footer))), magic...)
}

func TestStatusNamesSalvagedPartOfLaterRelease(t *testing.T) {
	cluster := startCluster(t, 1)
	node := cluster.Nodes[0]
	node.Query(t, "CREATE TABLE t (x UInt8) ENGINE = ReplicatedMergeTree ORDER BY x")
	tableUUID := node.Query(t, "SELECT uuid FROM system.tables WHERE name = 't'")
	node.Kill()
	path := filepath.Join(node.DataDirectory, "tables", tableUUID, "salvage", "abandoned_all_9_9_0.1_1_1.part")
	require.NoError(t, os.WriteFile(path, buildPartOfVersion(99), 0o600))
	require.NoError(t, node.Start(t.Context()))
	clustertest.WaitUntil(t, "status names the part and its version", func() error {
		status := clustertest.RunCommand(t, "status", "--config", cluster.ConfigPath).Stdout
		if !strings.Contains(status, path+": unsupported part format version 99") || !strings.Contains(status, "Install the release") {
			return errors.New(status)
		}
		_, err := os.Stat(path)
		return err
	})
}
