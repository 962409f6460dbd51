package ingest_test

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestInsertSettingInSubqueryIsRefused(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(n UInt8) ORDER BY n")
	for name, value := range map[string]string{
		"insert_deduplication_token": "a", "insert_fallback_token": "a", "insert_shard_id": "1", "insert_deduplicate": "0",
		"deduplicate_insert": "disable", "deduplicate_insert_select": "enable_even_for_bad_queries",
	} {
		for _, template := range []string{
			"SELECT * FROM (SELECT 1 %s)", "SELECT 1 %s UNION ALL SELECT 2", "SELECT 1 UNION ALL (SELECT 2 %s) UNION ALL SELECT 3",
			"WITH source AS (SELECT 1 %s) SELECT * FROM source", "SELECT (SELECT 1 %s)", "SELECT 1 WHERE 1 IN (SELECT 1 %s)",
		} {
			query := "INSERT INTO t " + fmt.Sprintf(template, "SETTINGS "+name+" = '"+value+"'")
			checkRefusal(t, node, client.Request{Query: query}, errcode.NotImplemented, name)
		}
	}
	checkRowCount(t, node, "the refused statements", 0)
	for index, template := range []string{
		"SELECT 1 WHERE 0 UNION ALL SELECT 2 %s", "SELECT 1 UNION DISTINCT SELECT 1 %s", "(SELECT 1 %s)", "%s SELECT * FROM (SELECT 1 %[1]s)",
		"%s SELECT * FROM (SELECT 1 SETTINGS max_threads = 1)",
	} {
		query := "INSERT INTO t " + fmt.Sprintf(template, fmt.Sprintf("SETTINGS insert_deduplication_token = '%d'", index))
		runStatements(t, node, query, query)
		checkRowCount(t, node, query, index+1)
	}
}
