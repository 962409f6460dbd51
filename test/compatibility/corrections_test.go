package compatibility

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var correctionsArchiveName = flag.String("write-corrections-archive", "", "write testdata/corrections/`NAME`.zip; never replace the archive of a release")

// A corrections archive has inserts whose defaults or fields have other values in this build. A change to them makes it unverifiable.

// makeKeyedInsert returns 200 rows. A code of fewer than 8 digits has padding, which the default of its partition key now keeps.
func makeKeyedInsert(digitCount int, token string) client.Request {
	request := client.Request{Query: "INSERT INTO keyed SETTINGS insert_deduplication_token = '" + token + "' FORMAT JSONEachRow"}
	for id := range 199 {
		request.Data = fmt.Appendf(request.Data, `{"id":%d,"token":%q,"code":"%0*d"}`, id, token, digitCount, id)
	}
	request.Data = fmt.Appendf(request.Data, `{"id":199,"token":%q,"code":"a","campaign":"supplied"}`, token)
	return request
}

func listDroppedFieldInserts() (requests []client.Request) {
	for id, field := range []string{`"price":"12345.5"`, `"day":"9999-12-31"`, `"time":"0.000"`, `"time":"253402300799"`, `"price":"1.5"`} {
		for _, token := range []string{"", fmt.Sprint(id)} {
			query := fmt.Sprintf(`INSERT INTO dropped SETTINGS insert_deduplication_token = '%s' FORMAT JSONEachRow {"id":%d,%s}`, token, id, field)
			requests = append(requests, client.Request{Query: query})
		}
	}
	return requests
}

func writeCorrectionsArchive(t *testing.T, path string) {
	cluster := startCluster(t, 1)
	node := cluster.Nodes[0]
	node.Query(t, `CREATE TABLE keyed (id UInt8, token String, code FixedString(8), campaign String DEFAULT if(code = '', 'none', code),
		bucket UInt8 MATERIALIZED cityHash64(campaign) % 2) ENGINE = ReplicatedMergeTree PARTITION BY bucket ORDER BY id`)
	node.Query(t, "CREATE TABLE dropped (id UInt8, price Decimal(5, 2), day Date32, time DateTime64(3)) ENGINE = ReplicatedMergeTree ORDER BY id")
	node.Query(t, "ALTER TABLE dropped DROP COLUMN price, DROP COLUMN day, DROP COLUMN time")
	for _, request := range append(listDroppedFieldInserts(), makeKeyedInsert(4, "padded"), makeKeyedInsert(8, "unpadded")) {
		node.MustExecuteWithRetries(t, request)
	}
	node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER main keyed")
	node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER main dropped")
	saveArchive(t, cluster, path)
}

func TestCorrectionsKeepStoredInsertsExact(t *testing.T) {
	directory := filepath.Join("testdata", "corrections")
	if *correctionsArchiveName != "" {
		t.Run("write", func(t *testing.T) {
			writeCorrectionsArchive(t, filepath.Join(directory, *correctionsArchiveName+".zip"))
		})
	}
	verifyArchives(t, directory, func(t *testing.T, path string) {
		node := startWithBarrier(t, 1, path).Nodes[0]
		t.Run("partition key", func(t *testing.T) { verifyKeyedRetries(t, node) })
		t.Run("dropped fields", func(t *testing.T) {
			for _, request := range listDroppedFieldInserts() {
				if strings.Contains(request.Query, "insert_deduplication_token = ''") {
					requireBarrier(t, node, request)
				} else if result, err := node.ExecuteWithRetries(t, request); err != nil || !result.Duplicate {
					t.Errorf("%s: error %v, expected a duplicate", request.Query, err)
				}
			}
		})
	})
}

func verifyKeyedRetries(t *testing.T, node *clustertest.Node) {
	if !node.MustExecuteWithRetries(t, makeKeyedInsert(4, "padded")).Duplicate {
		t.Error("the retry of a complete insert is not a duplicate")
	}
	for _, request := range []client.Request{
		makeKeyedInsert(4, "new"), {Query: "ALTER TABLE keyed DROP PARTITION 1"}, makeKeyedInsert(4, "new"), makeKeyedInsert(8, "unpadded"),
	} {
		node.MustExecuteWithRetries(t, request)
	}
	if _, err := node.ExecuteWithRetries(t, makeKeyedInsert(4, "padded")); !errcode.Is(err, errcode.BadArguments) {
		t.Errorf("retry with reassigned rows: error %v, expected code %d", err, errcode.BadArguments)
	}
	const query = "SELECT countIf(token != 'padded'), count() - uniqExact(token, id) FROM keyed"
	if actual, expected := node.MustExecuteWithRetries(t, client.Request{Query: query}).Text(), "400\t0"; actual != expected {
		t.Errorf("completed and doubled rows: %q, expected %q", actual, expected)
	}
}
