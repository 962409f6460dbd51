package reports

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDeleteErasesValuesFromQueryLog(t *testing.T) {
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	runScript(t, nodes[0], `
		CREATE TABLE t (id UInt64, name String) ORDER BY id
		CREATE TABLE t_all AS t ENGINE = Distributed('{cluster}', default, t)
		CREATE TABLE other (name String) ORDER BY name
		CREATE VIEW v AS SELECT * FROM t_all
		INSERT INTO t_all VALUES (1, 'erased')`)
	for _, node := range nodes {
		runScript(t, node, `
			SELECT id FROM t_all WHERE name = 'erased' => 1
			SELECT id FROM v WHERE name = 'erased' => 1
			INSERT INTO t_all SELECT toUInt64(name), name FROM t_all => error: erased
			SELECT count() FROM other WHERE name = 'kept' => 0`)
	}
	nodes[0].Query(t, "DELETE FROM t ON CLUSTER '{cluster}' WHERE name = 'erased' SETTINGS mutations_sync = 2")
	for _, node := range nodes {
		logged := node.Query(t, "SELECT query, exception FROM system.query_log FORMAT TSVRaw")
		require.Contains(t, logged, "SELECT id FROM v WHERE name = ?", "name = 'kept'")
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "query_log", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			logged += string(content)
		}
		if strings.Contains(logged, "erased") {
			t.Fatalf("the query log of %s has the erased value:\n%s", node.Name, logged)
		}
	}
}
