package compatibility

import (
	"bytes"
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

var identitiesArchiveName = flag.String("write-identities-archive", "", "write testdata/identities/`NAME`.zip; never replace the archive of a release")

// identityTable is a table of an identities archive, with inserts for which this build computes other block IDs. A change
// to them makes the archive unverifiable.
type identityTable struct {
	name, columns string
	inserts       []client.Request
	rowCount      int
}

func listIdentityTables(t *testing.T) []identityTable {
	t.Helper()
	const insertCount, longRowCount, groupRowCount = 12, 70_000, 1_100_000
	defineTable := func(name, columns, columnList, fields string) identityTable {
		result := identityTable{name: name, columns: columns, rowCount: 2 * insertCount}
		for id := range insertCount {
			result.inserts = append(result.inserts, client.Request{
				Query: "INSERT INTO " + name + columnList + " FORMAT JSONEachRow", Data: fmt.Appendf(nil, `{"id":%d,"day":1%s} {"day":2}`, id, fields),
			})
		}
		return result
	}
	batches := identityTable{name: "batches", columns: "x String DEFAULT timezone()", rowCount: insertCount*(longRowCount+1) + groupRowCount + 1}
	for id := range insertCount {
		batches.inserts = append(batches.inserts, client.Request{
			Query: "INSERT INTO batches FORMAT CSVWithNames", Data: fmt.Appendf(nil, "id,day\n%d,2\n%s", id, strings.Repeat("0,1\n", longRowCount)),
		})
	}
	type row struct {
		Day int32 `parquet:"day"`
	}
	var file bytes.Buffer
	writer := parquet.NewGenericWriter[row](&file)
	for _, group := range [][]row{{{Day: 1}}, make([]row, groupRowCount)} {
		_, err := writer.Write(group)
		require.NoError(t, err)
		require.NoError(t, writer.Flush())
	}
	require.NoError(t, writer.Close())
	batches.inserts = append(batches.inserts, client.Request{Query: "INSERT INTO batches FORMAT Parquet", Data: file.Bytes()})
	const wideRowCount = 30_000 // Their text exceeds one batch, and their values are larger than their text.
	wideRows := client.Request{
		Query: "INSERT INTO wide_rows FORMAT TSVWithNames",
		Data:  []byte("day\ttexts\n" + strings.Repeat("1\t["+strings.Repeat("'',", 199)+"'']\n", wideRowCount)),
	}
	wide := defineTable("wide_rows", "texts Array(String), x String DEFAULT timezone()", "", "")
	wide.inserts, wide.rowCount = append(wide.inserts, wideRows), wide.rowCount+wideRowCount
	return []identityTable{
		batches, wide,
		defineTable("authors", "x String DEFAULT currentUser()", "", ""),
		defineTable("unlisted_authors", "x String DEFAULT currentUser()", " (id, day)", ""),
		defineTable("derived", "s DateTime MATERIALIZED now(), x UInt8 DEFAULT toYear(s) > 2000", "", ""),
		defineTable("maps", "x Map(String, UInt8)", "", `,"x":{"b":1,"a":2}`),
		defineTable("unknown_fields", "x UInt8", "", `,"unknown":1`),
		defineTable("unlisted_fields", "x UInt8", " (id, day)", `,"unknown":1`),
		defineTable("tuples", "x Tuple(a UInt8)", "", `,"x":{"a":1,"unknown":2}`),
	}
}

func writeIdentitiesArchive(t *testing.T, path string) {
	cluster := startCluster(t, 2)
	node := cluster.Nodes[0].ConnectAs(t, "loader")
	for _, stored := range listIdentityTables(t) {
		node.Query(t, "CREATE TABLE "+stored.name+" (id UInt8, day UInt8, "+stored.columns+") ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id")
		for _, request := range stored.inserts {
			node.MustExecuteWithRetries(t, request)
		}
		node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER main "+stored.name)
		runInEachShard(t, cluster, "ALTER TABLE "+stored.name+" FREEZE WITH NAME '"+stored.name+"'")
	}
	saveArchive(t, cluster, path)
}

func runInEachShard(t *testing.T, cluster *clustertest.Cluster, query string) {
	t.Helper()
	for _, name := range []string{"s1r1", "s2r1"} {
		cluster.FindNode(name).MustExecuteWithRetries(t, client.Request{Query: query})
	}
}

func TestStoredIdentitiesRefuseRetriesAndLoadFromBackups(t *testing.T) {
	directory := filepath.Join("testdata", "identities")
	if *identitiesArchiveName != "" {
		t.Run("write", func(t *testing.T) { writeIdentitiesArchive(t, filepath.Join(directory, *identitiesArchiveName+".zip")) })
	}
	verifyArchives(t, directory, func(t *testing.T, path string) {
		cluster := startWithBarrier(t, 2, path)
		for _, stored := range listIdentityTables(t) {
			t.Run(stored.name, func(t *testing.T) {
				t.Parallel()
				verifyIdentityTable(t, cluster, stored)
			})
		}
	})
}

func verifyIdentityTable(t *testing.T, cluster *clustertest.Cluster, stored identityTable) {
	node := cluster.Nodes[4].ConnectAs(t, "loader")
	requireRefusedRetries := func(step string) {
		t.Helper()
		for _, request := range stored.inserts {
			requireBarrier(t, node, request)
		}
		if actual := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT count() FROM " + stored.name}).Text(); actual != fmt.Sprint(stored.rowCount) {
			t.Fatalf("after %s: %s rows, expected %d", step, actual, stored.rowCount)
		}
	}
	requireRefusedRetries("the upgrade")
	runStatements(t, node, "TRUNCATE TABLE "+stored.name)
	runStatements(t, node, fmt.Sprintf("ALTER TABLE %s ON CLUSTER main ATTACH BACKUP '%[1]s'%s, backup_row_count = %d", stored.name, allowNewerRows, stored.rowCount))
	requireRefusedRetries("ATTACH BACKUP")
}

// A stored record does not name its user, and does not cover a skipped field inside a tuple or beside a column list.
func TestStoredInsertHidesNoDistinctInsert(t *testing.T) {
	cluster := startWithBarrier(t, 2, "testdata/identities/version2.zip")
	type insert struct {
		node    *clustertest.Node
		request client.Request
	}
	var inserts []insert
	addInsert := func(user, query string) {
		inserts = append(inserts, insert{cluster.Nodes[0].ConnectAs(t, user), client.Request{Query: query}})
	}
	for _, user := range []string{"default", "other"} {
		addInsert(user, `INSERT INTO authors FORMAT JSONEachRow {"id":0,"day":1} {"day":2}`)
	}
	for _, skippedField := range []string{`,"unknown":7`, `,"unknown":8`, ""} {
		addInsert("default", `INSERT INTO unlisted_fields (id, day) FORMAT JSONEachRow {"id":0,"day":1`+skippedField+`} {"day":2}`)
		addInsert("default", `INSERT INTO tuples FORMAT JSONEachRow {"id":0,"day":1,"x":{"a":1`+skippedField+`}} {"day":2}`)
	}
	for _, refused := range inserts {
		requireBarrier(t, refused.node, refused.request)
	}
	cluster.FinalizeUpgrade(t)
	for _, expectedDuplicate := range []bool{false, true} {
		for _, saved := range inserts {
			if actual := saved.node.MustExecuteWithRetries(t, saved.request).Duplicate; actual != expectedDuplicate {
				t.Errorf("%s: duplicate %t, expected %t", saved.request.Query, actual, expectedDuplicate)
			}
		}
	}
}
