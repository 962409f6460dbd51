package ingest_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// listRetriedInserts returns one insert of each kind of identity into table t, whose values depend on id.
func listRetriedInserts(t *testing.T, id int) []client.Request {
	requests := []client.Request{{Query: "INSERT INTO t FORMAT Parquet", Data: encodeRowGroups(t, []wideDecimalRow{{A: int32(id), U: [32]byte{1}}})}}
	for index, clause := range []string{
		`FORMAT JSONEachRow {"a":%d,"m":{"y":1,"x":2},"unknown":1}`,
		`FORMAT JSONEachRow {"a":%d,"v":1,"d":1,"author":"supplied"}`,
		`SETTINGS insert_fallback_token = '%d' FORMAT JSONEachRow {"a":%[1]d}`,
		`SETTINGS insert_fallback_token = '%d' FORMAT JSONEachRow {"a":%[1]d,"v":1}`,
		`(a) SETTINGS insert_fallback_token = '%d' VALUES (%[1]d + 0)`,
		`SETTINGS insert_deduplication_token = '%d' FORMAT JSONEachRow {"a":%[1]d,"m":{"y":1,"x":2}}`,
		`(a) SELECT %d ORDER BY ALL`,
	} {
		requests = append(requests, client.Request{Query: "INSERT INTO t " + fmt.Sprintf(clause, id+index+1)})
	}
	return requests
}

func TestRetryCountsOnceAcrossBuildsAndFinalization(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Binary: clustertest.GetReleasedBinary(t)})
	previous, upgraded := cluster.Nodes[0], cluster.Nodes[1]
	upgrade := func(node *clustertest.Node) {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	replaceTable(t, previous, "(a UInt8, m Map(String, UInt8), v UInt8 DEFAULT toYear(now()) > 2000, s DateTime MATERIALIZED now(), "+
		"d UInt8 DEFAULT toYear(s) > 2000, author String DEFAULT currentUser()) ORDER BY a")
	upgrade(upgraded)
	first, second := listRetriedInserts(t, 0), listRetriedInserts(t, 100)
	rows := []wideDecimalRow{{A: 200, U: [32]byte{1}}, {A: 200, U: [32]byte{2}}}
	listed := client.Request{Query: "INSERT INTO t (a) FORMAT Parquet", Data: encodeRowGroups(t, rows)}
	reencoded := client.Request{Query: listed.Query, Data: encodeRowGroups(t, rows[:1], rows[1:])}

	checkNewInserts(t, previous, append(first, listed))
	selectIndex := len(first) - 1
	checkDuplicates(t, upgraded, first[:selectIndex])
	checkRefusal(t, upgraded, first[selectIndex], errcode.IncorrectData, "a retry is saved already") // No digest key can confirm the match.
	checkRefusal(t, upgraded, reencoded, errcode.NotImplemented, "upgrade finalize")
	checkNewInserts(t, upgraded, second)
	checkDuplicates(t, previous, second)

	for _, node := range cluster.Nodes {
		upgrade(node)
	}
	cluster.FinalizeUpgrade(t)
	checkDuplicates(t, upgraded, append(append(first, second...), listed))
	checkRefusal(t, upgraded, reencoded, errcode.IncorrectData, "a retry is saved already")
	checkRowCount(t, upgraded, "all retries", len(first)+len(second)+len(rows))
	checkKeyedDigest(t, upgraded)
}

func TestNewClusterKeysDigestOfInsertSelect(t *testing.T) {
	t.Parallel()
	checkKeyedDigest(t, clustertest.Start(t, localcluster.Options{}).Nodes[0])
}

// checkKeyedDigest reads the record of an INSERT ... SELECT into shard 1, to which node belongs.
func checkKeyedDigest(t *testing.T, node *clustertest.Node) {
	const insert = "INSERT INTO t SETTINGS insert_shard_id = 1 SELECT 1 ORDER BY ALL"
	replaceTable(t, node, "(a UInt8) ORDER BY a")
	runStatements(t, node, insert, insert, "SYSTEM SYNC REPLICA t", "ALTER TABLE t FREEZE WITH NAME 'keyed'")
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "shadow", "keyed", "*", "*.part"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("parts %q and error %v, expected one part", paths, err)
	}
	file := part.NewCache(vfs.Default, part.CacheOptions{}).NewFile(paths[0], 1)
	defer file.Close()
	require.NoError(t, file.ScanInserts(func(record part.Insert) error {
		if record.Keys.InputDigest == (schema.Digest{}) {
			return errors.New("the record has no keyed digest")
		}
		return nil
	}))
}

// A record of 76083bc has its token only in a hash with the input bytes, so a retry in other bytes looks like an equal insert with another token.
func TestFallbackTokenOfPreviousReleaseIsRefusedInOtherBytesAfterWindow(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetReleasedBinary(t)})
	node := cluster.Nodes[0]
	const endWindow = "INSERT INTO t SETTINGS insert_deduplicate = 0 VALUES (3)"
	csv, tsv := formatFallbackInsert("a", "CSV"), formatFallbackInsert("a", "TSV")
	replaceTable(t, node, "(id UInt8, author String MATERIALIZED currentUser()) ORDER BY id SETTINGS replicated_deduplication_window = 1")
	runStatements(t, node, csv)
	for _, upgraded := range cluster.Nodes {
		upgraded.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, upgraded.Restart(t.Context()))
	}
	checkDuplicates(t, node, []client.Request{{Query: tsv}})
	runStatements(t, node, endWindow, csv)
	checkRowCount(t, node, "other bytes within the window, and the same bytes after it", 3)
	checkRefusal(t, node, client.Request{Query: tsv}, errcode.IncorrectData, "cannot show whether it had this insert_fallback_token")
	checkNewInserts(t, node, []client.Request{{Query: formatFallbackInsert("b", "TSV"), Settings: map[string]string{"insert_is_first_attempt": "1"}}})
	runStatements(t, node, endWindow, csv, formatFallbackInsert("b", "CSV"), formatFallbackInsert("b", "TSVRaw"))
	checkRowCount(t, node, "an equal insert with another token, and its retries", 6)

	// The retry is the request of an equal insert with another token, so the refusal cannot last.
	t.Run("ExpectedFailureAfterFinalization", func(t *testing.T) {
		cluster.FinalizeUpgrade(t)
		runStatements(t, node, tsv)
		checkRowCount(t, node, "other bytes after the window", 8)
		runStatements(t, node, endWindow, csv, tsv, formatFallbackInsert("a", "TSVRaw"))
		checkRowCount(t, node, "retries of an attempt that this release has saved", 9)
	})
}

// By default, 76083bc identifies an asynchronous insert by its content, and this release by its fallback token.
func TestAsynchronousRetryIsNotDoubledAcrossBuilds(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetReleasedBinary(t)})
	previous, upgraded := cluster.Nodes[0], cluster.Nodes[1]
	upgrade := func(node *clustertest.Node) {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	makeInsert := func(id int, settings string) []client.Request {
		return []client.Request{{Query: fmt.Sprintf("INSERT INTO t SETTINGS async_insert = 1, insert_fallback_token = '%d'%s VALUES (%[1]d)", id, settings)}}
	}
	replaceTable(t, previous, "(id UInt8) ORDER BY id")
	upgrade(upgraded)
	checkNewInserts(t, previous, makeInsert(1, ""))
	checkRefusal(t, upgraded, makeInsert(1, "")[0], errcode.NotImplemented, "async_insert_deduplicate")
	checkDuplicates(t, upgraded, makeInsert(1, ", async_insert_deduplicate = 1"))

	checkRefusal(t, upgraded, makeInsert(2, "")[0], errcode.NotImplemented, "async_insert_deduplicate")
	checkNewInserts(t, previous, makeInsert(2, ""))
	checkNewInserts(t, upgraded, makeInsert(3, ", async_insert_deduplicate = 0"))
	checkDuplicates(t, previous, makeInsert(3, ", async_insert_deduplicate = 0"))
	checkNewInserts(t, upgraded, []client.Request{{Query: "INSERT INTO t SETTINGS async_insert = 1 VALUES (4)"}})

	upgrade(previous)
	upgrade(cluster.Nodes[2])
	cluster.FinalizeUpgrade(t)
	checkNewInserts(t, upgraded, makeInsert(5, ""))
	checkDuplicates(t, previous, makeInsert(5, ""))
	checkRowCount(t, upgraded, "five inserts and their retries", 5)
}
