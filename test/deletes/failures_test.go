package deletes

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestStatusReportsErasureThatCannotAdvance(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("first", 1, 2)
	f.run("SYSTEM STOP MERGES events")
	f.erase(1, 0)
	f.waitForCommand("status", 2, "a delete or an expiry cannot advance: a delete leaves its rows")
	f.run("SYSTEM START MERGES events")
	f.waitForCommand("status", 0, "HEALTHY")
}

func TestStatementsCheckTheStoredRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	const addNumber = " ADD COLUMN number UInt32 DEFAULT toUInt32(text)"
	f.run("CREATE TABLE t (day UInt8, size UInt32, text String) ENGINE = MergeTree PARTITION BY day ORDER BY size",
		"INSERT INTO t SETTINGS insert_shard_id = 2 VALUES (1, 5, '1'), (1, 6, 'n/a'), (2, 100000000, '300'), (2, 9, '4')")

	f.expectError("DELETE FROM t WHERE size NOT IN (SELECT size FROM t) SETTINGS read_rejected_inserts = 1", "read_rejected_inserts")

	// A query has more memory, and decides the second condition from the partition.
	f.expectError("DELETE FROM t WHERE has(range(size), 7)", "an expression would use")
	f.expectError("DELETE FROM t WHERE toUInt32(text) > 100 OR day = 1", "nothing was deleted")
	f.expectError("ALTER TABLE t MODIFY TTL toDateTime(toUInt32(text)) + INTERVAL 100 YEAR", "a row of partition ID 1")
	f.expectError("ALTER TABLE t RENAME COLUMN text TO value, ADD COLUMN number UInt32 DEFAULT toUInt32(value)", "no column was added")
	f.run("DELETE FROM t IN PARTITION 2 WHERE toUInt32(text) > 100", "ALTER TABLE t DETACH PARTITION 1")
	f.expectError("DELETE FROM t WHERE toUInt32(text) = 4", "a detached row of partition ID 1")
	f.expectError("ALTER TABLE t"+addNumber, "a detached row of partition ID 1")

	// A row that is hidden, and still stored, fails no statement, read or rewrite.
	f.run("ALTER TABLE t ATTACH PARTITION 1", "SYSTEM STOP MERGES t", "DELETE FROM t WHERE text = 'n/a'", "ALTER TABLE t"+addNumber, "DELETE FROM t WHERE number = 4")
	f.expectResult("SELECT size, number FROM t", "5 1")
	f.run("SYSTEM START MERGES t", "DELETE FROM t WHERE toUInt32(text) = 2 SETTINGS mutations_sync = 2")
	f.expectResult("SELECT size, number FROM t", "5 1")

	f.run("CREATE TABLE versions (id UInt8, version UInt8, text String) ENGINE = ReplacingMergeTree(version) ORDER BY id",
		"INSERT INTO versions VALUES (1, 1, 'n/a')", "INSERT INTO versions VALUES (1, 2, '12')")
	f.expectError("ALTER TABLE versions"+addNumber, "before the engine combines it")

	f.run("CREATE TABLE source (text String) ENGINE = MergeTree ORDER BY text", "CREATE TABLE totals (text String, events UInt64) ENGINE = SummingMergeTree ORDER BY text",
		"CREATE MATERIALIZED VIEW totals_view TO totals AS SELECT text, count() AS events FROM source GROUP BY text", "INSERT INTO source VALUES ('n/a')")
	f.expectError("DELETE FROM totals WHERE toUInt32(text) = 1", "nothing was deleted")

	// Without a timeout, this check would take hours.
	f.run("CREATE TABLE slow (size UInt32) ENGINE = MergeTree ORDER BY size", "INSERT INTO slow SELECT 5000000 + number FROM numbers(100000)")
	f.expectError("DELETE FROM slow WHERE arraySum(arrayMap(x -> sipHash64(x), range(size))) = 1 SETTINGS max_execution_time = 0.2", "max_execution_time")

	if output := f.waitForCommand("status", 0, "HEALTHY"); strings.Contains(output, "DEFAULT fails") {
		t.Errorf("the status reports a deleted row: %s", output)
	}
}

// No check sees the rows of a backup.
func TestUncheckedRowsAreKeptAndReported(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.run("CREATE TABLE t (id UInt8, size UInt32, text String) ENGINE = MergeTree ORDER BY id",
		"INSERT INTO t VALUES (1, 9, '10'), (2, 100000000, '20'), (3, 5, 'n/a'), (4, 5, '40')", "ALTER TABLE t ON CLUSTER '{cluster}' FREEZE WITH NAME 'before'", "TRUNCATE TABLE t",
		"ALTER TABLE t ADD COLUMN time DateTime('UTC') DEFAULT toDateTime(toUInt32(text))", "DELETE FROM t WHERE has(range(size), 7) SETTINGS mutations_sync = 2",
		"ALTER TABLE t ON CLUSTER '{cluster}' ATTACH BACKUP 'before'", "OPTIMIZE TABLE t FINAL")
	f.expectResult("SELECT id, toUInt32(time) FROM t ORDER BY id", "2 20, 3 0, 4 40")

	clustertest.KillNodes(f.Nodes...)
	f.startNodes(f.Nodes...)
	const keptRows = "the DELETE has kept each row for which its condition fails, such as a row of partition ID all (code 241"
	require.Contains(t, f.waitForCommand("status", 2, keptRows), "column time has the default value of its type in each older row for which its DEFAULT fails")
	f.run("DELETE FROM t WHERE size > 7 SETTINGS mutations_sync = 2")
	f.waitForCommand("status", 0, "HEALTHY")
	require.Contains(t, f.run("SELECT max(latest_fail_reason) FROM clusterAllReplicas('{cluster}', system.mutations) WHERE is_done"), keptRows)

	// The value that stands for a failed default is no time at which the row has expired.
	f.run("ALTER TABLE t MODIFY TTL time + INTERVAL 1 DAY SETTINGS mutations_sync = 2")
	f.expectResult("SELECT id FROM t", "3")
}

// The value that stands for a failed default outlasts that default, and its type.
func TestTTLSparesRowsWhoseFormerDefaultHasFailed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	for index, testCase := range []struct{ change, ttl string }{
		{"MODIFY COLUMN time REMOVE DEFAULT", "time"},
		{"MODIFY COLUMN copy DEFAULT 0", "copy"},
		{"MODIFY COLUMN time Nullable(DateTime('UTC')) DEFAULT NULL", "assumeNotNull(time)"},
	} {
		name := fmt.Sprint("t", index)
		alter := "ALTER TABLE " + name + " ON CLUSTER '{cluster}' "
		f.run("CREATE TABLE "+name+" (id UInt8, text String) ENGINE = MergeTree ORDER BY id", "INSERT INTO "+name+" VALUES (1, '0'), (2, 'n/a'), (3, '30')",
			alter+"FREEZE WITH NAME 'before'", "TRUNCATE TABLE "+name, alter+"ADD COLUMN time DateTime('UTC') DEFAULT toDateTime(toUInt32(text)), ADD COLUMN copy DateTime('UTC') DEFAULT time",
			alter+"ATTACH BACKUP 'before'", "INSERT INTO "+name+" VALUES (4, 'n/a', 40, 40)", "OPTIMIZE TABLE "+name+" FINAL",
			alter+testCase.change, alter+"MODIFY TTL "+testCase.ttl+" + INTERVAL 1 DAY SETTINGS mutations_sync = 2")
		f.expectResult("SELECT id FROM "+name, "2")
	}
}

// An archive needs every replica.
func TestTargetOfViewIsAlteredWithoutOneReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.run("CREATE TABLE totals (day UInt8, email String, events UInt64) ENGINE = SummingMergeTree ORDER BY (day, email)",
		"CREATE MATERIALIZED VIEW totals_view TO totals AS SELECT day, email, count() AS events FROM events GROUP BY day, email")
	f.save("a", 1)
	f.waitForCommand("status", 0, "HEALTHY")
	f.Nodes[2].Kill()
	f.run("ALTER TABLE totals ADD COLUMN upper_email String DEFAULT upper(email)", "ALTER TABLE totals MODIFY TTL toDate('2100-01-01') + length(lower(email))")
	f.expectResult("SELECT DISTINCT upper_email FROM totals", strings.ToUpper(formatEmail(1)))
	f.expectError("ALTER TABLE totals ADD COLUMN number String DEFAULT toString(toUInt8(email))", "could fail")
}

func TestUnusualTTLsExpireRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.run("CREATE TABLE unread (id UInt8, event_time DateTime, received_time DateTime) ENGINE = MergeTree ORDER BY id TTL coalesce(event_time, received_time) + INTERVAL 1 DAY",
		"INSERT INTO unread VALUES (1, now() - INTERVAL 2 DAY, now()), (2, now(), now())", "ALTER TABLE unread MATERIALIZE TTL SETTINGS mutations_sync = 2")
	f.expectResult("SELECT id FROM unread", "2")

	f.run("CREATE TABLE t (tenant UInt8, id UInt8, text String) ENGINE = MergeTree PARTITION BY tenant ORDER BY id TTL parseDateTimeBestEffort(text) + INTERVAL 1 DAY",
		"INSERT INTO t VALUES (1, 1, '2001-01-01'), (1, 2, '2099-01-01'), (2, 3, '2001-01-01'), (2, 4, 'n/a')", "ALTER TABLE t MATERIALIZE TTL", "OPTIMIZE TABLE t FINAL")
	f.expectResult("SELECT id FROM t ORDER BY id", "2, 4")
	f.waitForCommand("status", 2, "the rows for which the TTL fails do not expire: a row of partition ID 2")
	f.run("DELETE FROM t WHERE text = 'n/a' SETTINGS mutations_sync = 2", "ALTER TABLE t MATERIALIZE TTL")
	f.waitForCommand("status", 0, "HEALTHY")
}

// The budget of 32 MiB admits files of 8 MiB, and has room for only one of these sets.
func TestUnfinishedDeletesStayWithinMemoryBudget(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, Cluster: clustertest.Start(t, localcluster.Options{NodeCores: 2, Coordinators: 1, Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }})}
	f.node = f.Nodes[0]
	formatDelete := func(remainder int) string {
		return fmt.Sprintf("DELETE FROM t WHERE id IN (SELECT toUInt32(number * 4000 + %d) FROM numbers(1000000))", remainder)
	}
	const selectCounts = "SELECT id % 4000, count() FROM t GROUP BY 1 ORDER BY 1"
	f.run("CREATE TABLE t (id UInt32) ENGINE = MergeTree ORDER BY id", "INSERT INTO t SELECT intDiv(number, 4) * 4000 + number % 4 FROM numbers(40000)",
		"SYSTEM STOP MERGES t", formatDelete(0), formatDelete(1))
	if _, err := f.node.Execute(t, client.Request{Query: formatDelete(2)}); err == nil || !strings.Contains(err.Error(), "limits.memory_mib allows") {
		t.Errorf("a DELETE beyond the budget: error %v, expected a refusal", err)
	}
	f.run("DELETE FROM t WHERE id = 3")
	f.expectResult(selectCounts, "2 10000, 3 9999")
	f.run("SYSTEM START MERGES t", formatDelete(2)+" SETTINGS mutations_sync = 2")
	f.expectResult(selectCounts, "3 9999")
}

func TestArchiveThatTimesOutIsRetryable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.run("CREATE TABLE totals (day UInt8, total UInt64) ENGINE = SummingMergeTree ORDER BY day",
		"CREATE MATERIALIZED VIEW totals_view TO totals AS SELECT day, count() AS total FROM events GROUP BY day")
	f.save("first", 1)
	require.NoError(t, f.Nodes[2].Pause())
	_, err := f.node.Execute(t, client.Request{Query: "ALTER TABLE totals FREEZE WITH NAME 'nightly'", Settings: map[string]string{"receive_timeout": "2"}})
	if !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Errorf("FREEZE beside a paused replica: error %v with code %d, expected %d", err, errcode.Get(err), errcode.TableIsReadOnly)
	}
	require.NoError(t, f.Nodes[2].Resume())
}

// The default has no error of its own, and fails only by its memory.
func TestTTLSparesRowWhoseDefaultExceedsTheLimits(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	const alter = "ALTER TABLE t ON CLUSTER '{cluster}' "
	f.run("CREATE TABLE t (id UInt8, text String, start DateTime('UTC')) ENGINE = MergeTree ORDER BY id",
		"INSERT INTO t VALUES (1, 'a', 5), (2, repeat('a', 20000), now())", alter+"FREEZE WITH NAME 'before'", "TRUNCATE TABLE t",
		alter+"ADD COLUMN time DateTime('UTC') DEFAULT if(notEmpty(replaceAll(text, 'a', text)), start, toDateTime(7, 'UTC'))",
		alter+"ATTACH BACKUP 'before'")
	f.expectResult("SELECT id, toUInt32(time) FROM t ORDER BY id", "1 5, 2 0")
	f.run(alter + "MODIFY TTL time + INTERVAL 1 DAY SETTINGS mutations_sync = 2")
	f.expectResult("SELECT id FROM t", "2")
}
