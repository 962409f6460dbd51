package columns

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestColumnChanges(t *testing.T) {
	s := startSession(t, 3)
	s.runSubtest("retries count once", testRetriesCountOnce)
	s.runSubtest("former names", testFormerNames)
	s.runSubtest("loaders keep running", testLoadersKeepRunning)
	s.runSubtest("older parts keep their values", testOlderPartsKeepValues)
	s.runSubtest("views and projections", testViewsAndProjections)
	s.runSubtest("backups and deletes", testBackupsAndDeletes)
	s.runSubtest("settings", testSettings)
}

// insertNatively sends one row with clickhouse-go, which converts it to the types that the server announces.
func (s *session) insertNatively(statement string, values ...any) {
	s.t.Helper()
	connection, err := clickhouse.Open(&clickhouse.Options{Addr: []string{s.selectNode().NativeAddress}})
	require.NoError(s.t, err)
	defer connection.Close()
	batch, err := connection.PrepareBatch(s.t.Context(), statement)
	require.NoError(s.t, err)
	require.NoError(s.t, errors.Join(batch.Append(values...), batch.Send()))
}

func testRetriesCountOnce(s *session) {
	s.run(`CREATE TABLE retries (id UInt32, kind Enum8('view' = 1), amount UInt8, ratio Float32, name String, device String DEFAULT 'tv')
		ENGINE = ReplicatedMergeTree PARTITION BY id % 2 ORDER BY id`)
	var requests []client.Request
	for _, source := range []string{
		"FORMAT CSV %d,view,200,0.1,a,phone", `FORMAT JSONEachRow {"id":%d,"kind":"view","amount":200,"ratio":0.1,"name":"a"}`,
		`FORMAT JSONEachRow {"id":%d,"amount":null,"name":"a"}`, "FORMAT CSVWithNames name,id,amount\na,%d,200",
		"(id, name, amount) VALUES (%d, concat('a', ''), 100 + 100)", "(id, name, amount) SELECT %d, 'a', 200 ORDER BY ALL",
	} {
		for _, settings := range []string{"", "insert_deduplication_token", "insert_fallback_token", "insert_stream"} {
			request := client.Request{Query: "INSERT INTO retries " + fmt.Sprintf(source, len(requests)), Settings: map[string]string{}}
			if settings != "" {
				request.Settings[settings] = fmt.Sprint("name-", len(requests))
			}
			if settings == "insert_stream" {
				request.Settings["insert_stream_from"], request.Settings["insert_stream_to"] = "0", "1"
			}
			requests = append(requests, request)
		}
	}
	requests = append(requests, client.Request{Query: "INSERT INTO retries (id, amount) FORMAT RowBinary", Data: []byte{100, 0, 0, 0, 200}})
	sendAll := func() {
		for _, request := range requests {
			_, err := s.selectNode().ExecuteWithRetries(s.t, request)
			// A NULL that now has another meaning makes the batch of a stream a conflict, which names the offset at which to resume.
			if err != nil && !(request.Settings["insert_stream"] != "" && strings.Contains(request.Query, "null") && strings.Contains(err.Error(), "offset")) {
				s.t.Error(err)
			}
		}
		s.insertNatively("INSERT INTO retries (id, name, kind)", uint32(101), "a", "view")
		s.expectResult("SELECT count(), uniqExact(id), sum(amount), uniqExact(device) FROM retries", "26 26 4200 2")
	}
	sendAll()
	for _, change := range []string{
		"MODIFY COLUMN kind Enum8('click' = 0, 'view' = 1), MODIFY COLUMN amount UInt32", "RENAME COLUMN name TO title, MODIFY COLUMN device DEFAULT 'other'",
		"MODIFY COLUMN ratio Float64, MODIFY COLUMN title LowCardinality(String), MODIFY COLUMN kind String",
		"MODIFY COLUMN amount Nullable(Int64), RENAME COLUMN title TO label, MODIFY SETTING replicated_deduplication_window_seconds = 7200",
	} {
		s.run("ALTER TABLE retries " + change)
		sendAll()
	}
	s.run("INSERT INTO retries (id, amount) VALUES (200, 456)", "INSERT INTO retries (id, amount) VALUES (200, 200)", "INSERT INTO retries (id, amount) VALUES (200, 456)")
	s.expectResult("SELECT sum(amount) FROM retries WHERE id = 200", "656")
}

func testFormerNames(s *session) {
	s.run("CREATE TABLE names (id UInt8, device String, pair Tuple(a UInt8, b UInt8)) ENGINE = MergeTree ORDER BY id",
		"INSERT INTO names VALUES (0, 'tv', (1, 2))")
	for _, format := range []string{"Native", "Parquet", "RowBinaryWithNames", "CSVWithNames", "TSVWithNamesAndTypes", "JSON", "JSONCompactEachRowWithNames", "JSONEachRow"} {
		data := s.send(client.Request{Query: "SELECT pair, device, toUInt8(id + 1) AS id FROM names WHERE names.id = 0", Format: format}).Body
		s.run("CREATE OR REPLACE TABLE renamed AS names", "ALTER TABLE renamed RENAME COLUMN device TO device_type, RENAME COLUMN pair TO both")
		for _, columns := range []string{"", "(id, device, pair)", "(id, device_type, both)"} {
			s.send(client.Request{Query: "INSERT INTO renamed " + columns + " FORMAT " + format, Data: data})
		}
		s.expectResult("SELECT *, count() FROM renamed GROUP BY ALL -- "+format, "1 tv (1,2) 3")
	}
	s.run("TRUNCATE TABLE renamed", "INSERT INTO renamed (id, device) FORMAT CSV id,device\n1,detected", `INSERT INTO renamed FORMAT JSONEachRow {"id":2,"device":"old","device_type":"new"}`,
		"ALTER TABLE renamed ADD COLUMN device UInt8", `INSERT INTO renamed FORMAT JSONEachRow {"id":3,"device":7}`)
	s.expectResult("SELECT id, device_type, device FROM renamed ORDER BY id", "1 detected 0; 2 new 0; 3  7")
	s.expectError("SELECT pair FROM renamed", "pair")
}

func testLoadersKeepRunning(s *session) {
	s.run("CREATE TABLE live (id UInt32, amount UInt8, kind Enum8('view' = 1)) ENGINE = ReplicatedMergeTree ORDER BY id")
	var loaders sync.WaitGroup
	var insertCount atomic.Int64
	var isStopped atomic.Bool
	for _, node := range s.Nodes[:4] {
		loaders.Go(func() {
			for !isStopped.Load() {
				id := insertCount.Add(1)
				request := client.Request{Query: fmt.Sprintf(`INSERT INTO live FORMAT JSONEachRow {"id":%d,"amount":7,"kind":"view"}`, id)}
				if id%2 == 0 {
					request.Token = fmt.Sprint(id)
				}
				for range 2 {
					if _, err := node.ExecuteWithRetries(s.t, request); err != nil {
						s.t.Error(err)
						return
					}
				}
			}
		})
	}
	stop := sync.OnceFunc(func() { isStopped.Store(true); loaders.Wait() })
	defer stop()
	for _, change := range []string{
		"MODIFY COLUMN amount UInt16", "RENAME COLUMN amount TO total", "MODIFY COLUMN kind Enum8('view' = 1, 'click' = 2)", "MODIFY COLUMN total DEFAULT 1", "MODIFY COLUMN total Decimal(18, 2)",
	} {
		s.run("ALTER TABLE live " + change)
		start := insertCount.Load()
		clustertest.WaitUntil(s.t, "the loaders continue", func() error {
			if insertCount.Load() < start+8 {
				return errors.New("fewer than 8 further inserts")
			}
			return nil
		})
	}
	stop()
	s.expectResult("SELECT count(), uniqExact(id), countIf(total != 7 OR kind != 'view') FROM live", fmt.Sprintf("%d %[1]d 0", insertCount.Load()))
}

func testOlderPartsKeepValues(s *session) {
	s.run("CREATE TABLE older (id UInt8, x UInt8) ENGINE = MergeTree PARTITION BY id ORDER BY id", "INSERT INTO older VALUES (1, 5), (2, 6)", "ALTER TABLE older DETACH PARTITION 2",
		"ALTER TABLE older ADD COLUMN inverse UInt64 DEFAULT bitNot(x), ADD COLUMN wrapped UInt8 DEFAULT x + 300, ADD COLUMN kind Enum8('b' = 2), ADD COLUMN plain UInt8, ADD COLUMN text String DEFAULT 'first'",
		"ALTER TABLE older ADD COLUMN chained String DEFAULT concat(text, toString(wrapped))")
	const query, expected = "SELECT * FROM older ORDER BY id", "1 5 250 49 b 0 first first49; 2 6 249 50 b 0 first first50; 3 5 65530 305 a \\N second second305"
	s.run("ALTER TABLE older MODIFY COLUMN x UInt16, MODIFY COLUMN wrapped UInt32, MODIFY COLUMN kind Enum8('a' = 1, 'b' = 2), MODIFY COLUMN plain Nullable(UInt8)",
		"ALTER TABLE older RENAME COLUMN x TO y, MODIFY COLUMN text DEFAULT 'second'", "INSERT INTO older (id, y) VALUES (3, 5)", "ALTER TABLE older ATTACH PARTITION 2",
		"ALTER TABLE older MODIFY COLUMN inverse REMOVE DEFAULT, MODIFY COLUMN wrapped DEFAULT 0")
	s.expectResult(query, expected)
	s.expectError("ALTER TABLE older DROP COLUMN y", "the default with which column inverse was added")
	s.run("INSERT INTO older (id) VALUES (1), (2)", "DELETE FROM older WHERE y = 0", "OPTIMIZE TABLE older FINAL")
	s.expectResult(query, expected)
}

func testViewsAndProjections(s *session) {
	const projected, viewed = "SELECT kind, sum(bitNot(x)) FROM source GROUP BY kind", "SELECT kind, sum(inverse), sum(extra) FROM target GROUP BY kind ORDER BY kind"
	s.run("CREATE TABLE source (kind Enum8('view' = 1), x UInt8, PROJECTION totals (SELECT kind, sum(bitNot(x)) GROUP BY kind)) ENGINE = MergeTree ORDER BY tuple()",
		"CREATE TABLE target (kind Enum8('view' = 1), inverse UInt64, extra UInt64 DEFAULT 0) ENGINE = SummingMergeTree ORDER BY kind",
		"CREATE MATERIALIZED VIEW totals TO target AS SELECT kind, sum(bitNot(x)) AS inverse FROM source GROUP BY kind",
		"INSERT INTO source VALUES ('view', 5)", "ALTER TABLE source MATERIALIZE PROJECTION totals SETTINGS mutations_sync = 2")
	s.expectResult(projected, "view 250")
	s.expectError("ALTER TABLE source RENAME COLUMN x TO y", "projection totals")
	s.expectError("ALTER TABLE target RENAME COLUMN inverse TO other", "materialized view")
	s.expectError("ALTER TABLE source MODIFY COLUMN kind Enum8('view' = 1, 'click' = 2)", "give the column of the target the type")
	s.run("ALTER TABLE source MODIFY COLUMN x UInt16")
	s.expectResult(projected, "view 65530")
	s.expectResult(viewed, "view 250 0")
	s.run("ALTER TABLE target MODIFY COLUMN kind Enum8('view' = 1, 'click' = 2)", "ALTER TABLE source MODIFY COLUMN kind Enum8('view' = 1, 'click' = 2)", "INSERT INTO source VALUES ('click', 5)")
	s.expectResult(viewed, "view 250 0; click 65530 0")
}

func testBackupsAndDeletes(s *session) {
	s.run("CREATE TABLE people (id UInt8, user_id UInt32) ENGINE = MergeTree ORDER BY id",
		"INSERT INTO people VALUES (1, 1), (2, 2)", "ALTER TABLE people ON CLUSTER '{cluster}' FREEZE WITH NAME 'before'",
		"SYSTEM STOP MERGES people", "DELETE FROM people WHERE bitNot(user_id) = bitNot(toUInt32(1))")
	s.expectError("ALTER TABLE people MODIFY COLUMN user_id UInt64", "while a delete that reads it is unfinished")
	s.run("SYSTEM START MERGES people")
	s.Nodes[0].WaitForResult(s.t, "SELECT countIf(NOT is_done) FROM system.mutations WHERE table = 'people'", "0")
	s.run("ALTER TABLE people MODIFY COLUMN user_id UInt64, RENAME COLUMN user_id TO person", "TRUNCATE TABLE people",
		"ALTER TABLE people ON CLUSTER '{cluster}' ATTACH BACKUP 'before'")
	s.expectResult("SELECT id, person FROM people", "2 2")
}

func testSettings(s *session) {
	insert := client.Request{Query: "INSERT INTO tuned VALUES (1, '2100-01-01')", Settings: map[string]string{"insert_fallback_token": "first"}}
	s.run("CREATE TABLE tuned (id UInt8, expiry Date) ENGINE = MergeTree ORDER BY id TTL expiry SETTINGS ttl_only_drop_parts = 1")
	s.send(insert, client.Request{Query: "ALTER TABLE tuned MODIFY SETTING non_replicated_deduplication_window = 50"}, insert)
	s.run("INSERT INTO tuned VALUES (2, '2100-01-01'), (3, '2001-01-01')", "INSERT INTO tuned VALUES (2, '2100-01-01'), (3, '2001-01-01')")
	s.expectResult("SELECT id FROM tuned ORDER BY id", "1; 2; 3")
	s.run("ALTER TABLE tuned RESET SETTING non_replicated_deduplication_window, ttl_only_drop_parts", "INSERT INTO tuned VALUES (2, '2100-01-01'), (3, '2001-01-01')", "OPTIMIZE TABLE tuned FINAL")
	s.send(insert)
	s.expectResult("SELECT id FROM tuned ORDER BY id", "1; 2; 2")
}

// A fork gives up an insert. Its retry and its salvage follow a change of the columns.
func TestSalvageAfterColumnChange(t *testing.T) {
	s := startSession(t, 1)
	holder, erased, survivor := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	runCommand := func(command string) {
		clustertest.WaitUntil(t, "lodestone "+command, func() error {
			if result := clustertest.RunCommand(t, append(strings.Fields(command), "--config", s.ConfigPath)...); result.ExitCode != 0 {
				return errors.New(result.Stdout + result.Stderr)
			}
			return nil
		})
	}
	retried := client.Request{Query: "INSERT INTO t (id, amount) VALUES (2, 20)", Token: "retried"}
	s.run("CREATE TABLE t (id UInt8, amount UInt8, note String DEFAULT 'old') ENGINE = ReplicatedMergeTree ORDER BY id", "INSERT INTO t (id, amount) VALUES (1, 10)")
	runCommand("status")
	survivor.Kill()
	s.send(retried, client.Request{Query: "INSERT INTO t (id, amount) VALUES (3, 30)"})
	holder.Query(t, "SYSTEM SYNC REPLICA t")
	holder.Kill()
	require.NoError(t, erased.Erase())
	_, err := s.WipeRegistry(t.Context(), "/lodestone/")
	require.NoError(t, err)
	clustertest.StartNodes(t, erased, survivor)
	runCommand("restore --abandon-ddl --assume-lost " + holder.Name)
	s.run("ALTER TABLE t MODIFY COLUMN amount UInt64, RENAME COLUMN amount TO total, MODIFY COLUMN note DEFAULT 'new'")
	s.send(retried)
	clustertest.StartNodes(t, holder)
	holder.WaitForResult(t, "SELECT * FROM t ORDER BY id", "1\t10\told\n2\t20\tnew\n3\t30\told")
}
