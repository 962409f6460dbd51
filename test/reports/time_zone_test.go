package reports

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// TestSessionTimeZoneLeavesStoredExpressionsInUTC uses times that are on one day in UTC, and on two in Tokyo.
func TestSessionTimeZoneLeavesStoredExpressionsInUTC(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const tokyo = " SETTINGS session_timezone = 'Asia/Tokyo'"
	runScript(t, node, `
		CREATE TABLE e (t DateTime, day Date DEFAULT toDate(t), PROJECTION p (SELECT toDate(t), count() GROUP BY toDate(t))) PARTITION BY toDate(t) ORDER BY t`+tokyo+`
		CREATE TABLE days (day Date, n UInt64) ENGINE = SummingMergeTree ORDER BY day
		CREATE MATERIALIZED VIEW days_view TO days AS SELECT toDate(t) AS day, count() AS n FROM e GROUP BY day
		CREATE TABLE sums (t DateTime, n UInt64) ENGINE = SummingMergeTree ORDER BY toDate(t)
		CREATE VIEW local_days AS SELECT toDate(t) AS day FROM e
		CREATE DICTIONARY hours (n UInt64, hour UInt8) PRIMARY KEY n SOURCE(CLICKHOUSE(QUERY 'SELECT 1 AS n, max(toHour(t)) AS hour FROM e')) LAYOUT(FLAT())
		INSERT INTO e (t) SETTINGS insert_shard_id = 1 VALUES ('2027-03-01 10:00:00')
		INSERT INTO e (t) SELECT toDateTime('2027-03-02 05:00:00')`+tokyo+`, insert_shard_id = 2
		INSERT INTO sums SELECT t, 1 FROM e
		ALTER TABLE e MATERIALIZE PROJECTION p SETTINGS mutations_sync = 2
		SELECT t, day FROM e ORDER BY t => 2027-03-01 10:00:00 2027-03-01, 2027-03-01 20:00:00 2027-03-01
		SELECT t, toTypeName(t) FROM e WHERE t >= '2027-03-02 00:00:00'`+tokyo+` => 2027-03-02 05:00:00 DateTime
		SELECT toDate(t) AS d, count() FROM e GROUP BY d ORDER BY d`+tokyo+` => 2027-03-01 1, 2027-03-02 1
		CREATE TABLE unix_times (t UInt32) PARTITION BY toDate(t) ORDER BY t
		INSERT INTO unix_times SELECT toUInt32(t) FROM e
		SELECT count() FROM unix_times WHERE toDate(t) = '2027-03-02'`+tokyo+` => 1
		SELECT count() FROM e WHERE toDate(t) = '2027-03-02'`+tokyo+` => 1
		SELECT lag(t, 1, day) OVER (ORDER BY t) FROM e ORDER BY t`+tokyo+` => 2027-03-01 00:00:00, 2027-03-01 19:00:00
		CREATE TABLE input (t DateTime) ENGINE = Null
		CREATE MATERIALIZED VIEW tokyo_days ORDER BY day AS SELECT toDate(t) AS day FROM input`+tokyo+`
		INSERT INTO input VALUES ('2027-03-01 20:00:00')
		SELECT * FROM tokyo_days => 2027-03-02
		SELECT * FROM local_days ORDER BY day`+tokyo+` => 2027-03-01, 2027-03-02
		SELECT * FROM days`+tokyo+` => 2027-03-01 2
		SELECT n, dictGet(hours, 'hour', 1) FROM sums`+tokyo+` => 2 20
		CREATE TABLE copy ORDER BY t AS SELECT t, toHour(t) AS hour FROM e`+tokyo+`
		SELECT toTypeName(t), hour FROM copy ORDER BY t => DateTime 19, DateTime 5
		INSERT INTO e (t)`+tokyo+` VALUES ('2027-03-01 10:00:00') => error: text for column "t"
		INSERT INTO days`+tokyo+` VALUES (today(), 1) => error: an expression in VALUES
		INSERT INTO days`+tokyo+` VALUES ('2027-03-01', 1)
		ALTER TABLE e DROP PARTITION '2027-03-01'`+tokyo+` => error: reads its values in UTC
		SELECT (SELECT 1`+tokyo+`) => error: session_timezone is not supported in a subquery
		SELECT 1 SETTINGS session_timezone = 'Mars/Olympus' => error: the time zone is unknown`)
	result := node.MustExecute(t, client.Request{
		Query: "SELECT toUnixTimestamp({time:DateTime})", Parameters: map[string]string{"time": "1970-01-01 09:00:07"},
		Settings: map[string]string{"session_timezone": "Asia/Tokyo"},
	})
	if result.Text() != "7" {
		t.Errorf("the parameter is %s, expected 7", result.Text())
	}
	if actual := runNativeQuery(t, node, "SELECT toHour(max(t)) FROM e"+tokyo); actual != "5" {
		t.Errorf("hour %s over the native protocol, expected 5", actual)
	}
}
