package operations

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// These tests run the SQL of the runbook's repairs on a table with computed columns, a view and deletes.

const (
	selectInputs = "SELECT count(), sum(cityHash64(day, id, user, bucket)) FROM "
	selectValues = "SELECT count(), sum(cityHash64(day, id, user, bucket, event_id, received)) FROM "
	selectDays   = "SELECT day, user, sum(events) FROM ads.days GROUP BY day, user ORDER BY day, user"
	copySettings = " SETTINGS insert_allow_materialized_columns = 1, asterisk_include_materialized_columns = 1"
)

var sqlBlockPattern = regexp.MustCompile("(?s)```sql\n(.*?)```")

// startRepairFixture returns a cluster with the backup destination s3, and the empty table with its view.
func startRepairFixture(t *testing.T, shardCount int) *fixture {
	t.Parallel()
	f := &fixture{t: t, Cluster: clustertest.Start(t, localcluster.Options{Shards: shardCount, Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "s3", Directory: t.TempDir()}}
	}})}
	f.runStatements("CREATE DATABASE ads",
		"CREATE TABLE ads.events (day Date, id UInt64, user UInt8, bucket UInt8 MATERIALIZED id % 7, event_id UUID MATERIALIZED generateUUIDv4(), "+
			"received DateTime64(9) DEFAULT now64(9)) ENGINE = MergeTree PARTITION BY toYYYYMMDD(day) ORDER BY id",
		"CREATE TABLE ads.days (day Date, user UInt8, events UInt64) ENGINE = SummingMergeTree ORDER BY (day, user)",
		"CREATE MATERIALIZED VIEW ads.days_view TO ads.days AS SELECT day, user, count() AS events FROM ads.events GROUP BY day, user")
	return f
}

func requireEqual[T any](t *testing.T, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("actual %#v, expected %#v", actual, expected)
	}
}

// runQuery retries, and reads the acknowledged inserts of all shards.
func (f *fixture) runQuery(query string) string {
	f.t.Helper()
	return f.Nodes[0].MustExecuteWithRetries(f.t, client.Request{Query: query, Settings: map[string]string{"select_sequential_consistency": "1"}}).Text()
}

func (f *fixture) runStatements(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		f.runQuery(statement)
	}
}

// requireRefusal requires code 36 from each node, so from the leader and from those that would forward an insert.
func (f *fixture) requireRefusal(query, expectedText string) {
	f.t.Helper()
	for _, node := range f.Nodes {
		clustertest.WaitUntil(f.t, "the statement has a final outcome", func() error {
			_, err := node.Execute(f.t, client.Request{Query: query})
			if err != nil && client.IsRetryable(err) {
				return err
			}
			if !errcode.Is(err, errcode.BadArguments) || !strings.Contains(err.Error(), expectedText) {
				f.t.Fatalf("%.200s: error %v, expected code 36 and %q", query, err, expectedText)
			}
			return nil
		})
	}
}

// readSection returns the runbook from a heading to the next one.
func readSection(t *testing.T, title string) string {
	_, rest, isFound := strings.Cut(readRepositoryFile(t, "docs/runbook.md"), "# "+title+"\n")
	if !isFound {
		t.Fatalf("the runbook has no heading %q", title)
	}
	section, _, _ := strings.Cut(rest, "\n#")
	return section
}

// runSection runs the SQL blocks under a heading of the runbook, and one of steps between each two.
func (f *fixture) runSection(title string, steps ...func()) {
	f.t.Helper()
	blocks := sqlBlockPattern.FindAllStringSubmatch(readSection(f.t, title), -1)
	requireEqual(f.t, len(blocks), len(steps)+1)
	for index, block := range blocks {
		if index > 0 {
			steps[index-1]()
		}
		f.runStatements(strings.Split(strings.TrimSuffix(block[1], ";\n"), ";\n")...)
	}
}

// formatRows returns the end of an INSERT with one row of each user in each partition.
func formatRows(batch int, users ...int) string {
	var rows []string
	for _, user := range users {
		rows = append(rows, fmt.Sprintf("('2027-03-01', %d, %d), ('2027-03-02', %[1]d, %[2]d)", 100*batch+user, user))
	}
	return " VALUES " + strings.Join(rows, ", ")
}

func formatTokenInsert(tableName string, batch int, users ...int) string {
	return fmt.Sprintf("INSERT INTO %s (day, id, user) SETTINGS insert_deduplication_token = 'batch-%d'", tableName, batch) + formatRows(batch, users...)
}

func (f *fixture) sendBatches(tableName string, batches ...int) {
	f.t.Helper()
	for _, batch := range batches {
		f.runQuery(formatTokenInsert(tableName, batch, 1, 2, 3, 4))
	}
}

func TestRunbookRepairsDroppedPartition(t *testing.T) {
	f := startRepairFixture(t, 1)
	f.sendBatches(table, 1, 2)
	f.runSection("Backup and load")
	f.sendBatches(table, 3)
	f.runQuery("DELETE FROM ads.events WHERE user = 1")
	const backedUpValues = selectValues + "ads.events WHERE id < 300"
	expected := []string{f.runQuery(selectInputs + table), f.runQuery(backedUpValues), f.runQuery(selectDays)}
	f.runQuery("ALTER TABLE ads.events DROP PARTITION ID '" + evenPartition + "'")
	f.runSection("A dropped partition", func() {
		f.sendBatches("ads.lost", 2, 3)
		f.requireRefusal("INSERT INTO ads.events SELECT * FROM ads.lost", `MATERIALIZED column "event_id"`)
		f.requireRefusal("INSERT INTO ads.events"+copySettings+" SELECT * FROM (SELECT * FROM ads.lost)", "can have counted these rows")
	})
	verifyRows := func() {
		requireEqual(t, []string{f.runQuery(selectInputs + table), f.runQuery(backedUpValues), f.runQuery(selectDays)}, expected)
	}
	verifyRows()
	// The delete archives the view, and the merge rewrites the record of the copy.
	f.runStatements("OPTIMIZE TABLE ads.events FINAL", "DELETE FROM ads.days WHERE user = 9")
	verifyRows()

	f.runStatements("RESTORE TABLE ads.events AS ads.lost FROM Disk('s3', '2027-03-08')", "DELETE FROM ads.events WHERE user = 2")
	const copyUser = "INSERT INTO ads.events" + copySettings + ", insert_view_mode = 'skip'%s SELECT * FROM ads.lost WHERE user = 2"
	f.requireRefusal(fmt.Sprintf(copyUser, ""), "restore it again")
	f.runQuery(fmt.Sprintf(copyUser, ", allow_deleted_rows = 1"))
	requireEqual(t, f.runQuery(backedUpValues), expected[1])
	requireEqual(t, f.runQuery(selectDays), expected[2])
}

func TestRunbookRepairsDroppedTable(t *testing.T) {
	f := startRepairFixture(t, 1)
	const streamInsert = "INSERT INTO ads.events (day, id, user) SETTINGS insert_stream = 's', insert_stream_from = 0, insert_stream_to = 1"
	laterInserts := []string{
		formatTokenInsert(table, 3, 1, 4), streamInsert + formatRows(4, 1, 4), "INSERT INTO ads.input SETTINGS insert_deduplication_token = 'input'" + formatRows(5, 1, 4),
		formatTokenInsert(table, 6, 2), formatTokenInsert(table, 7, 3),
	}
	f.runStatements("CREATE TABLE ads.input (day Date, id UInt64, user UInt8) ENGINE = Null", "CREATE MATERIALIZED VIEW ads.input_view TO ads.events AS SELECT * FROM ads.input")
	f.sendBatches(table, 1, 2)
	f.runSection("Backup and load")
	f.runStatements(laterInserts...)
	f.runStatements("DELETE FROM ads.events WHERE user = 1", "DELETE FROM ads.days WHERE user = 2", "DELETE FROM ads.events IN PARTITION ID '"+oddPartition+"' WHERE user = 3")
	const otherPartitionInsert = "INSERT INTO ads.events (day, id, user) SETTINGS insert_deduplication_token = 'other' VALUES ('2027-03-01', 800, 3)"
	f.runQuery(otherPartitionInsert)
	expected := []string{f.runQuery(selectInputs + table), f.runQuery(selectDays)}

	f.runStatements("DROP DATABASE ads", "RESTORE DATABASE ads FROM Disk('s3', '2027-03-08')")
	for _, insert := range laterInserts {
		f.requireRefusal(insert, "SUSPEND RESTORED DELETES")
	}
	f.sendBatches(table, 2) // A duplicate can have matching rows.
	f.runQuery(otherPartitionInsert)
	requireEqual(t, f.runQuery("SELECT count(), countIf(user = 1) FROM ads.events"), "11\t0")
	requireEqual(t, len(f.waitForHealth(admin.Healthy).Notices), 2)
	if _, err := f.Nodes[0].Execute(t, client.Request{Query: "ALTER TABLE ads.events DROP COLUMN user"}); err == nil {
		t.Fatal("the column of a restored delete was dropped")
	}
	// A backup passes the deletes on.
	f.runStatements("BACKUP TABLE ads.events TO Disk('s3', 'second')", "RESTORE TABLE ads.events AS ads.second FROM Disk('s3', 'second')")
	f.requireRefusal(formatTokenInsert("ads.second", 3, 1), "ALTER TABLE ads.second FORGET RESTORED DELETES")
	f.runStatements("ALTER TABLE ads.second FORGET RESTORED DELETES", formatTokenInsert("ads.second", 3, 1), "DROP DATABASE ads")

	f.runSection("A dropped table or a lost cluster", func() {
		f.sendBatches(table, 2)
		f.runStatements(append(laterInserts, otherPartitionInsert)...)
		f.waitForProblem(admin.Degraded, "can show deleted rows")
	})
	f.runStatements(laterInserts...)
	requireEqual(t, []string{f.runQuery(selectInputs + table), f.runQuery(selectDays)}, expected)
	f.runQuery(formatTokenInsert(table, 9, 1))
	requireEqual(t, f.runQuery("SELECT count() FROM ads.events WHERE user = 1"), "2")
	requireEqual(t, len(f.waitForHealth(admin.Healthy).Notices), 0)
}

func TestRunbookExportsStoredValues(t *testing.T) {
	f := startRepairFixture(t, 1)
	f.runQuery("ALTER TABLE ads.events ADD COLUMN n.a Array(UInt8) DEFAULT [user]")
	f.sendBatches(table, 1, 2)
	f.runStatements("DELETE FROM ads.events WHERE user = 1", "ALTER TABLE ads.events ADD COLUMN n.c Array(UInt8) DEFAULT []")
	expectedDays := f.runQuery(selectDays)
	f.runBlock(blockPattern.FindStringSubmatch(readSection(t, "Exports"))[1], t.TempDir())
	requireEqual(t, f.runQuery(selectValues+"ads.events_copy WHERE n.a = [user] AND n.c = []"), f.runQuery(selectValues+table))
	requireEqual(t, f.runQuery("SELECT count() FROM ads.events_copy"), "12")
	requireEqual(t, f.runQuery(selectDays), expectedDays)
}

func TestRunbookRepairsRejectedInserts(t *testing.T) {
	f := startRepairFixture(t, 2)
	f.runQuery("ALTER TABLE ads.events MODIFY SETTING insert_queue = 1")
	var homeBatch int // Its token belongs to shard 2.
	for ; f.Nodes[3].Query(t, "SELECT count() FROM ads.events SETTINGS read_scope = 'replica'") == "0"; homeBatch++ {
		f.runQuery(formatTokenInsert(table, homeBatch, 4))
		f.Nodes[3].Query(t, "SYSTEM SYNC REPLICA ads.events")
	}
	clustertest.KillNodes(f.ListReplicas(2)...)
	if !f.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: formatTokenInsert(table, homeBatch-1, 1, 2)}).Queued {
		t.Fatal("the insert with a reused token was not queued")
	}
	clustertest.StartNodes(t, f.ListReplicas(2)...)
	const readsRejected = " SETTINGS read_rejected_inserts = 1"
	f.Nodes[0].WaitForResult(t, "SELECT count() FROM ads.events"+readsRejected, "4")
	f.runQuery("DELETE FROM ads.events WHERE user = 1")
	expected := f.runQuery(selectValues + table + readsRejected)
	f.requireRefusal("INSERT INTO ads.events SELECT * FROM ads.events"+readsRejected, `MATERIALIZED column "event_id"`)
	f.requireRefusal("INSERT INTO ads.events"+copySettings+" SELECT * FROM ads.events"+readsRejected, "can have counted these rows")
	f.runSection("Queued inserts were rejected")
	requireEqual(t, f.runQuery(selectValues+"ads.events WHERE user != 4"), expected)
	requireEqual(t, f.runQuery("SELECT user, sum(events) FROM ads.days WHERE user != 4 GROUP BY user"), "2\t2")
	requireEqual(t, f.runQuery("SELECT count() FROM ads.events"+readsRejected), "0")
}

func TestRunbookRepairsDroppedKafkaTarget(t *testing.T) {
	f := startRepairFixture(t, 1)
	broker, producer := f.startBroker()
	defer producer.Close()
	f.runStatements(fmt.Sprintf("CREATE TABLE ads.queue (day Date, id UInt64, user UInt8) ENGINE = Kafka('%s', 'messages', 'readers', 'CSV')", broker.ListenAddrs()[0]),
		"CREATE MATERIALIZED VIEW ads.queue_view TO ads.events AS SELECT * FROM ads.queue")
	const selectUsers = "SELECT arraySort(groupArray(user)) FROM ads.events"
	f.runSection("Backup and load")
	require.NoError(t, producer.Send(t.Context(), 0, kafkaload.Plain, []byte("2027-03-01,1,1\n2027-03-01,2,2\n")))
	f.Nodes[0].WaitForResult(t, selectUsers, "[1,2]")
	f.runStatements("DELETE FROM ads.events WHERE user = 1", "DROP DATABASE ads", "RESTORE DATABASE ads FROM Disk('s3', '2027-03-08')", "SYSTEM START KAFKA CONSUMERS ads.queue")
	f.waitForStatus("the consumer reports the refusal", func(status admin.ClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return strings.Contains(p.Description, "a row matches the DELETE") })
	})
	requireEqual(t, f.runQuery(selectUsers), "[]")
	f.runQuery("ALTER TABLE ads.events SUSPEND RESTORED DELETES")
	f.Nodes[0].WaitForResult(t, selectUsers, "[1,2]")
	f.runQuery("ALTER TABLE ads.events REPEAT RESTORED DELETES")
	requireEqual(t, f.runQuery(selectUsers), "[2]")
}
