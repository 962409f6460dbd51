package ingest_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// reassignedRowCount makes it certain that two random assignments differ, and that each has both partitions.
	reassignedRowCount = 100
	randomKeyColumns   = "(id UInt64, salt UInt64 DEFAULT rand64(), bucket UInt8 MATERIALIZED salt % 2) ENGINE = ReplicatedMergeTree PARTITION BY bucket ORDER BY id"
)

func formatNumberedRows(rowFormat string) string {
	var rows strings.Builder
	for id := range reassignedRowCount {
		fmt.Fprintf(&rows, rowFormat, id)
	}
	return strings.TrimSuffix(rows.String(), ",")
}

func checkDistinctIDs(t *testing.T, node *clustertest.Node, description string) {
	t.Helper()
	if actual, expected := node.Query(t, "SELECT count(), uniqExact(id) FROM t"), fmt.Sprintf("%d\t%[1]d", reassignedRowCount); actual != expected {
		t.Errorf("%s: rows and distinct IDs %q, expected %q", description, actual, expected)
	}
}

func checkReassignmentIsRefused(t *testing.T, nodes []*clustertest.Node, request client.Request) {
	t.Helper()
	const query = "SELECT id FROM t ORDER BY id"
	expected := nodes[0].Query(t, query)
	for _, node := range nodes {
		checkRefusal(t, node, request, errcode.BadArguments, "in other partitions")
	}
	if actual := nodes[0].Query(t, query); actual != expected {
		t.Errorf("IDs %q after a refusal, expected %q", actual, expected)
	}
}

func TestIncompleteRepeatWithReassignedRowsIsRefused(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	for _, request := range []client.Request{
		{Query: "INSERT INTO t (id) FORMAT CSV", Data: []byte(formatNumberedRows("%d\n")), Token: "a"},
		{Query: "INSERT INTO t (id) FORMAT CSV", Data: []byte(formatNumberedRows("%d\n"))},
		{Query: "INSERT INTO t FORMAT JSONEachRow", Data: []byte(formatNumberedRows(`{"id":%d}`)), Token: "a"},
		{Query: fmt.Sprintf("INSERT INTO t (id) SELECT number FROM numbers(%d)", reassignedRowCount), Token: "a"},
		{Query: "INSERT INTO t VALUES " + formatNumberedRows("(%d, rand64()),"), Settings: map[string]string{"insert_fallback_token": "a"}},
	} {
		replaceTable(t, nodes[0], randomKeyColumns)
		for _, node := range nodes {
			node.MustExecuteWithRetries(t, request)
		}
		checkDistinctIDs(t, nodes[0], request.Query)
		nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 1")
		checkReassignmentIsRefused(t, nodes, request)
		nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 0")
		nodes[0].MustExecuteWithRetries(t, request)
		checkDistinctIDs(t, nodes[0], "after a drop of all partitions, "+request.Query)
	}
}

func TestOnlyEqualAssignmentCompletesInsert(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	definition := fmt.Sprintf("(id UInt64, host String DEFAULT hostName()) ENGINE = ReplicatedMergeTree PARTITION BY (id + (host = '%s')) %% 2 ORDER BY id", nodes[0].Query(t, "SELECT hostName()"))
	values, selection := "VALUES "+formatNumberedRows("(%d),"), fmt.Sprintf("SELECT number FROM numbers(%d)", reassignedRowCount)
	for first, retry := range map[string]string{values: values, selection: selection + " ORDER BY number DESC"} {
		replaceTable(t, nodes[0], definition)
		nodes[1].MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t (id) " + first, Token: "a"})
		request := client.Request{Query: "INSERT INTO t (id) " + retry, Token: "a"}
		for _, node := range nodes[1:] {
			nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 1")
			checkReassignmentIsRefused(t, nodes[:1], request)
			node.MustExecuteWithRetries(t, request)
			checkDistinctIDs(t, node, retry)
		}
	}
}

func TestBackupDoesNotCompleteReassignedRetry(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, randomKeyColumns)
	insert := "INSERT INTO t (id) SETTINGS insert_deduplication_token = 'a' VALUES " + formatNumberedRows("(%d),")
	runStatements(t, node, insert, "ALTER TABLE t FREEZE WITH NAME 'first'", "TRUNCATE TABLE t",
		insert, "ALTER TABLE t FREEZE WITH NAME 'retry'", "ALTER TABLE t DROP PARTITION 1")
	checkRefusal(t, node, client.Request{Query: "ALTER TABLE t ATTACH BACKUP 'first' PARTITION 1"}, errcode.IncorrectData, "other values or partitions")
	runStatements(t, node, "ALTER TABLE t ATTACH BACKUP 'retry' PARTITION 1")
	checkDistinctIDs(t, node, "the backup of the retry")
}

func TestReassignedRetryDoesNotReturnExpiredRows(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	replaceTable(t, nodes[0], "(id UInt64, expiry DateTime DEFAULT toDateTime(1000000000 + rand64() % 2 * 3000000000)) PARTITION BY toYear(expiry) ORDER BY id TTL expiry")
	request := client.Request{Query: "INSERT INTO t (id) VALUES " + formatNumberedRows("(%d),"), Token: "a"}
	nodes[0].MustExecuteWithRetries(t, request)
	nodes[0].WaitForResult(t, "SELECT count() FROM t WHERE toYear(expiry) = 2001", "0")
	nodes[0].Query(t, "ALTER TABLE t DROP PARTITION 2096")
	checkReassignmentIsRefused(t, nodes, request)
}
