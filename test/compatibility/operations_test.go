package compatibility

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var operationsArchiveName = flag.String("write-operations-archive", "", "write testdata/operations/`NAME`.zip; never replace the archive of a release")

// The inserts of an operations archive. A change to them makes it unverifiable.
var (
	insertsBeforeAlter = []client.Request{
		{Query: "INSERT INTO charges FORMAT CSV\n1,1,10\n2,1,20\n", Token: "first"},
		{Query: "INSERT INTO charges FORMAT CSV\n3,1,30\n"},
		{Query: "INSERT INTO charges (id, day, cost) FORMAT CSV\n4,1,40\n"},
		{Query: "INSERT INTO charges FORMAT JSONEachRow\n" + `{"id":5,"day":1,"cost":50}`, Token: "named"},
	}
	detachedInsert = client.Request{Query: "INSERT INTO charges (id, day, cost) FORMAT CSV\n6,2,60\n", Token: "detached"}
	droppedInserts = []client.Request{
		{Query: "INSERT INTO charges (id, day, cost) FORMAT CSV\n7,3,70\n8,1,80\n", Token: "dropped"},
		{Query: "INSERT INTO charges (id, day, cost) FORMAT CSV\n9,3,90\n"},
	}
	insertsAfterAlter = []client.Request{
		{Query: "INSERT INTO charges FORMAT CSV\n10,1,100,7\n", Token: "altered"},
		{Query: "INSERT INTO charges FORMAT CSV\n11,1,110,8\n"},
		{Query: "INSERT INTO charges (id, day, cost) FORMAT CSV\n12,1,120\n"},
	}
)

func writeOperationsArchive(t *testing.T, path string) {
	cluster := startCluster(t, 1)
	node := cluster.Nodes[0]
	sendInserts := func(requests ...client.Request) {
		for _, request := range requests {
			node.MustExecuteWithRetries(t, request)
		}
		node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER main charges")
	}
	node.Query(t, "CREATE TABLE charges (id UInt32, day UInt8, cost UInt64) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id"+
		" SETTINGS replicated_deduplication_window = 100, replicated_deduplication_window_seconds = 1800")
	sendInserts(insertsBeforeAlter...)
	sendInserts(append(droppedInserts, detachedInsert)...)
	node.Query(t, "OPTIMIZE TABLE charges FINAL")
	node.Query(t, "SYSTEM STOP MERGES charges")
	node.Query(t, "ALTER TABLE charges ADD COLUMN tax UInt64 DEFAULT intDiv(cost, 10)")
	sendInserts(insertsAfterAlter...)
	node.Query(t, "ALTER TABLE charges FREEZE WITH NAME 'nightly'")
	node.Query(t, "ALTER TABLE charges DETACH PARTITION 2")
	node.Query(t, "ALTER TABLE charges DROP PARTITION 3")
	sendInserts()
	saveArchive(t, cluster, path)
}

func requireCharges(t *testing.T, cluster *clustertest.Cluster, expected string) {
	t.Helper()
	cluster.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA ON CLUSTER main charges"})
	requireResult(t, cluster, "SELECT groupArray((id, tax)) FROM (SELECT id, tax FROM charges WHERE cost = 10 * id ORDER BY id) SETTINGS read_scope = 'replica'", expected)
}

// Each archive has tokens, inserts inside a deduplication window, an added column, a detached partition, and a
// dropped partition in a backup.
func TestStoredOperationsContinue(t *testing.T) {
	directory := filepath.Join("testdata", "operations")
	if *operationsArchiveName != "" {
		t.Run("write", func(t *testing.T) { writeOperationsArchive(t, filepath.Join(directory, *operationsArchiveName+".zip")) })
	}
	verifyArchives(t, directory, func(t *testing.T, path string) {
		runOnUpgradePaths(t, func(t *testing.T, upgrade upgradePath) { verifyOperationsArchive(t, path, upgrade) })
	})
}

func verifyOperationsArchive(t *testing.T, path string, upgrade upgradePath) {
	cluster := startCluster(t, 1)
	restoreArchive(t, cluster, upgrade.loadArchive(t, cluster, path))
	const rows = "[(1,1),(2,2),(3,3),(4,4),(5,5),%s,(10,7),(11,8),(12,12)]"
	requireCharges(t, cluster, fmt.Sprintf(rows, "(8,8)"))

	node := cluster.Nodes[0]
	// The first two have no column list, so they lack a field after ADD COLUMN.
	upgrade.requireRetries(t, node, insertsBeforeAlter[2:]...)
	upgrade.requireRetries(t, node, insertsAfterAlter...)
	if _, err := node.Execute(t, client.Request{Query: "INSERT INTO charges FORMAT CSV\n10,1,101,7\n", Token: "altered"}); !errcode.Is(err, errcode.IncorrectData) {
		t.Fatalf("other values under a stored token: error %v, expected code %d", err, errcode.IncorrectData)
	}

	node.Query(t, "ALTER TABLE charges ATTACH PARTITION 2")
	requireCharges(t, cluster, fmt.Sprintf(rows, "(6,6),(8,8)"))
	for range 2 {
		runStatements(t, node, "ALTER TABLE charges ATTACH BACKUP 'nightly' PARTITION 3 SETTINGS backup_row_count = 12")
		upgrade.requireRetries(t, node, detachedInsert, droppedInserts[0])
		requireCharges(t, cluster, fmt.Sprintf(rows, "(6,6),(7,7),(8,8),(9,9)"))
		node.Query(t, "SYSTEM START MERGES charges")
		node.Query(t, "OPTIMIZE TABLE charges FINAL")
	}
}
