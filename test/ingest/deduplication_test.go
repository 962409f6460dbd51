package ingest_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDeduplicationAcrossNodesAndFormats(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	nodes[0].Query(t, `CREATE TABLE t (id UInt64, kind LowCardinality(String), score Nullable(Float32), tags Array(String),
		received DateTime64(6) MATERIALIZED now64(6)) ENGINE = ReplicatedMergeTree PARTITION BY id % 3 ORDER BY id`)
	// The first size is forwarded to the leader, and the second is built on the receiving node from several batches.
	for _, rowCount := range []int{10, 70_000} {
		for _, token := range []string{"", fmt.Sprint("token-", rowCount)} {
			nodes[0].Query(t, "TRUNCATE TABLE t")
			makeRequest := func(columns, format string) client.Request {
				data := nodes[0].MustExecute(t, client.Request{Format: format, Query: fmt.Sprintf(`SELECT %s FROM (SELECT number AS id,
					toString(number %% 5) AS kind, if(number %% 2 = 0, NULL, toFloat32(number / 4)) AS score, [kind] AS tags FROM numbers(%d)) ORDER BY id`,
					columns, rowCount)}).Body
				return client.Request{Query: "INSERT INTO t (" + columns + ") FORMAT " + format, Data: data, Token: token}
			}
			for index, format := range []string{"Native", "RowBinary", "CSVWithNames", "TSV", "JSONEachRow", "JSONCompactEachRow", "Values", "Parquet"} {
				request := makeRequest([]string{"id, kind, score, tags", "tags, score, kind, id"}[index%2], format)
				if result := nodes[index%len(nodes)].MustExecute(t, request); result.Duplicate != (index > 0) {
					t.Errorf("%d rows with token %q as %s: duplicate is %v", rowCount, token, format, result.Duplicate)
				}
			}
			if token != "" {
				if _, err := nodes[4].Execute(t, makeRequest("id, kind, score", "TSV")); !errcode.Is(err, errcode.IncorrectData) {
					t.Errorf("%d other rows under the same token: %v, expected code 117", rowCount, err)
				}
			}
			nodes[0].Query(t, fmt.Sprintf("ALTER TABLE t ADD COLUMN added_%d_%d UInt8 DEFAULT 1", rowCount, len(token)))
			request := makeRequest("id, kind, score, tags", "JSONEachRow")
			request.Query = "INSERT INTO t FORMAT JSONEachRow"
			if !nodes[5].MustExecute(t, request).Duplicate {
				t.Errorf("%d rows with token %q after ADD COLUMN are not a duplicate", rowCount, token)
			}
			nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 1")
			nodes[2].MustExecute(t, request)
			if actual, expected := nodes[3].Query(t, "SELECT count(), uniqExact(id) FROM t"), fmt.Sprintf("%d\t%[1]d", rowCount); actual != expected {
				t.Errorf("count and distinct IDs with token %q: %q, expected %q", token, actual, expected)
			}
		}
	}

	nodes[0].Query(t, "TRUNCATE TABLE t")
	for range 3 {
		nodes[0].Query(t, "INSERT INTO t (id) SETTINGS insert_deduplicate = 0, insert_shard_id = 2 VALUES (1)")
	}
	nodes[3].WaitForResult(t, "SELECT count() FROM t SETTINGS read_scope = 'replica'", "3")
}

// Each insert is sent through two nodes at once, while the leader is frozen and later killed.
func TestConcurrentSmallInsertsCountOnce(t *testing.T) {
	t.Parallel()
	const writerCount, insertsPerWriter = 32, 60
	cluster := clustertest.Start(t, localcluster.Options{})
	cluster.Nodes[0].Query(t, "CREATE TABLE t (id UInt64) ENGINE = MergeTree ORDER BY id")
	cluster.Nodes[0].Query(t, "SYSTEM STOP MERGES t")
	var leader *clustertest.Node
	var followers []*clustertest.Node
	for _, node := range cluster.Nodes {
		if node.Query(t, "SELECT is_leader FROM system.replicas WHERE table = 't'") == "1" {
			leader = node
		} else {
			followers = append(followers, node)
		}
	}
	var savedCount atomic.Int64
	var writers sync.WaitGroup
	for writer := range 2 * writerCount {
		writers.Go(func() {
			for index := range insertsPerWriter {
				id := strconv.Itoa(writer/2*insertsPerWriter + index)
				followers[writer%2].Insert(t, "t", "TSV", "token-"+id, []byte(id))
				if savedCount.Add(1) == writerCount*insertsPerWriter {
					require.NoError(t, leader.Pause())
				}
			}
		})
	}
	writers.Wait()
	leader.Kill()
	const insertCount = writerCount * insertsPerWriter
	for _, node := range followers {
		node.WaitForResult(t, "SELECT count(), uniqExact(id) FROM t SETTINGS read_scope = 'replica'", fmt.Sprintf("%d\t%[1]d", insertCount))
	}
	partCount, err := strconv.Atoi(strings.TrimSpace(followers[0].Query(t, "SELECT count() FROM system.parts WHERE table = 't' AND active")))
	if err != nil || partCount > insertCount/2 {
		t.Errorf("%d inserts made %d parts (%v), expected them to be combined", insertCount, partCount, err)
	}
}
