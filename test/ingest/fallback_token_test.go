package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestFallbackTokenCountsOnceAfterDropOfVolatileDefault(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	replaceTable(t, node, "(id UInt8, day UInt8, r UInt64 DEFAULT rand64()) PARTITION BY day ORDER BY id")
	requests := makeNumberedInserts(`INSERT INTO t SETTINGS insert_fallback_token = '%d' FORMAT JSONEachRow {"id":%[1]d} {"day":1}`)
	checkNewInserts(t, node, requests)
	node.Query(t, "ALTER TABLE t DROP COLUMN r")
	checkDuplicates(t, node, requests)
	node.Query(t, "ALTER TABLE t DROP PARTITION 1")
	checkNewInserts(t, node, requests)
	checkDuplicates(t, node, requests)
	checkRefusal(t, node, client.Request{Query: requests[0].Query + `{"id":99}`}, errcode.IncorrectData, "other values")
	checkRowCount(t, node, "the retries", 2*len(requests))
}

func TestOverlappingFallbackAttemptsWithDerivedDefaultCountOnce(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	const insertCount = 10
	for _, input := range []string{`FORMAT JSONEachRow {"id":%[1]d}`, "VALUES (%[1]d + 1, NULL)"} {
		replaceTable(t, nodes[0], "(id UInt8, s UInt64 MATERIALIZED rand64(), d UInt64 DEFAULT s, author String MATERIALIZED currentUser()) ORDER BY id")
		var attempts sync.WaitGroup // While one insert is saved, the attempts of the others queue for one batch.
		for id := range insertCount {
			request := client.Request{Query: fmt.Sprintf("INSERT INTO t SETTINGS insert_fallback_token = '%d' "+input, id)}
			for _, node := range slices.Repeat(nodes, 2) {
				attempts.Go(func() {
					if _, err := node.ExecuteWithRetries(t, request); err != nil {
						t.Errorf("%s: %v", request.Query, err)
					}
				})
			}
		}
		attempts.Wait()
		checkRowCount(t, nodes[0], input, insertCount)
		runStatements(t, nodes[0], fmt.Sprintf("INSERT INTO t SETTINGS insert_fallback_token = 'other' "+input, 0), fmt.Sprintf("INSERT INTO t "+input, 0))
		checkRowCount(t, nodes[0], "another token, and none", insertCount+2)
	}
}

func formatFallbackInsert(token, formatName string) string {
	return "INSERT INTO t SETTINGS insert_fallback_token = '" + token + "' FORMAT " + formatName + "\n1\n2\n"
}

func TestFallbackTokenCountsOnceInAnotherFormatAfterWindow(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const expressions = "INSERT INTO t SETTINGS insert_fallback_token = 'a' VALUES (1), (1 + 1)"
	for _, first := range []string{formatFallbackInsert("a", "CSV"), expressions} {
		replaceTable(t, node, "(id UInt8) PARTITION BY id ORDER BY id SETTINGS replicated_deduplication_window = 1")
		retry := formatFallbackInsert("a", "TSV")
		runStatements(t, node, first, "INSERT INTO t VALUES (3)", retry)
		checkRowCount(t, node, "a retry", 3)
		runStatements(t, node, formatFallbackInsert("b", "TSV"))
		checkRowCount(t, node, "another token", 5)
		runStatements(t, node, "INSERT INTO t VALUES (4)", "ALTER TABLE t DROP PARTITION 2", retry, "INSERT INTO t VALUES (5)", first, retry, expressions)
		checkRowCount(t, node, "retries after a drop", 6)
		runStatements(t, node, formatFallbackInsert("b", "CSV"), retry+"6\n")
		checkRowCount(t, node, "a retry of the other token, and other rows", 10)
	}
}

func TestFallbackTokenCountsOnceAfterDropOfMaterializedUser(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(id UInt8, author String MATERIALIZED currentUser()) ORDER BY id SETTINGS replicated_deduplication_window = 1")
	insert := formatFallbackInsert("a", "CSV")
	runStatements(t, node, insert, "ALTER TABLE t DROP COLUMN author", "INSERT INTO t VALUES (3)", insert)
	checkRowCount(t, node, "the retry", 3)
	runStatements(t, node, formatFallbackInsert("b", "CSV"), insert+"4\n")
	checkRowCount(t, node, "another token, and other rows", 8)
}

func TestFallbackTokenWithUserDefaultCountsOnceInAnotherFormat(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const expressions = "INSERT INTO t SETTINGS insert_fallback_token = 'a' VALUES (1), (1 + 1)"
	csv, tsv := formatFallbackInsert("a", "CSV"), formatFallbackInsert("a", "TSV")
	endWindow := func() {
		for shardID := 1; shardID <= 2; shardID++ {
			runStatements(t, node, fmt.Sprintf("INSERT INTO t SETTINGS insert_deduplicate = 0, insert_shard_id = %d VALUES (3)", shardID))
		}
	}
	for _, attempts := range [][]string{{csv, tsv, expressions}, {expressions, tsv, csv}} {
		replaceTable(t, node, "(id UInt8, author String MATERIALIZED currentUser()) PARTITION BY id ORDER BY id SETTINGS replicated_deduplication_window = 1")
		for _, attempt := range attempts {
			runStatements(t, node, attempt)
			endWindow()
		}
		checkRowCount(t, node, "three attempts", 8)
		for _, attempt := range slices.Backward(attempts) {
			runStatements(t, node, "ALTER TABLE t DROP PARTITION 2", attempt)
			endWindow()
			runStatements(t, node, attempts...)
		}
		checkRowCount(t, node, "retries after drops", 14)
		runStatements(t, node, formatFallbackInsert("b", "TSV"), tsv+"6\n")
		checkRowCount(t, node, "another token, and other rows", 19)
	}
}

// Only 64 bits of the token and the values link such attempts, which is too few to discard one.
func TestFallbackTokenWithDerivedDefaultIsRefusedInOtherBytes(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	const template, insertCount = `INSERT INTO t SETTINGS insert_fallback_token = '%d' FORMAT JSONEachRow {"id":%s1}`, 10
	replaceTable(t, nodes[0], "(id UInt8, s UInt64 MATERIALIZED rand64(), d UInt64 DEFAULT s) ORDER BY id SETTINGS replicated_deduplication_window = 1")
	var attempts sync.WaitGroup
	for token := range insertCount {
		for index, node := range nodes {
			attempts.Go(func() {
				request := client.Request{Query: fmt.Sprintf(template, token, strings.Repeat(" ", index))}
				if _, err := node.ExecuteWithRetries(t, request); err != nil && !errcode.Is(err, errcode.IncorrectData) {
					t.Errorf("%s: %v", request.Query, err)
				}
			})
		}
	}
	attempts.Wait()
	checkRefusal(t, nodes[0], client.Request{Query: fmt.Sprintf(template, 0, "\t")}, errcode.IncorrectData, "a retry is saved already")
	checkRowCount(t, nodes[0], "attempts with other bytes", insertCount)
}

func TestBackupRefusesInsertWhoseFallbackRetryFollowedDrop(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const insert = `INSERT INTO t SETTINGS insert_fallback_token = 'a' FORMAT JSONEachRow {"id":1}`
	for _, column := range []string{"r UInt64 DEFAULT rand64()", "r String DEFAULT hostName()", "r String DEFAULT currentUser()"} {
		replaceTable(t, node, "(id UInt8, "+column+") ORDER BY id")
		runStatements(t, node, insert, strings.Replace(insert, "'a'", "'b'", 1), "SYSTEM SYNC REPLICA t", "ALTER TABLE t FREEZE WITH NAME 'b'", "TRUNCATE TABLE t", "ALTER TABLE t DROP COLUMN r", insert)
		checkRowCount(t, node, "the retry of dropped rows", 1)
		for range 2 {
			checkRefusal(t, node, client.Request{Query: "ALTER TABLE t ATTACH BACKUP 'b'" + allowNewerRows}, errcode.IncorrectData, "all other inserts were loaded")
			checkRowCount(t, node, "the retry, and the equal insert with another token", 2)
		}
	}
}

func TestOverlappingPositionalAttemptsSucceed(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	const insertCount = 10
	replaceTable(t, nodes[0], "(id UInt8, s UInt64 MATERIALIZED rand64(), d UInt64 DEFAULT s) ORDER BY id")
	for id := range byte(insertCount) {
		request := client.Request{Query: fmt.Sprintf("INSERT INTO t SETTINGS insert_fallback_token = '%d' FORMAT RowBinaryWithDefaults", id), Data: []byte{0, id, 1}}
		var attempts sync.WaitGroup
		for _, node := range nodes {
			attempts.Go(func() {
				if _, err := node.ExecuteWithRetries(t, request); err != nil {
					t.Errorf("%s: %v", request.Query, err)
				}
			})
		}
		attempts.Wait()
		if !nodes[0].MustExecuteWithRetries(t, request).Duplicate {
			t.Errorf("%s: a later attempt is not a duplicate", request.Query)
		}
	}
	checkRowCount(t, nodes[0], "overlapping attempts", insertCount)
}
