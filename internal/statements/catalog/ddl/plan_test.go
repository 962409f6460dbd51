package ddl

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

const testShardCount = 2

// testCatalog applies each planned entry at once.
type testCatalog struct {
	state     *State
	uuidCount int
}

type fatalReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func newTestCatalog(t fatalReporter, statements ...string) *testCatalog {
	t.Helper()
	c := &testCatalog{state: NewState()}
	for _, text := range statements {
		if err := c.execute(t, text); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
	}
	return c
}

func (c *testCatalog) plan(t fatalReporter, state *State, text string) (Entry, error) {
	t.Helper()
	statement, err := sql.Parse(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	c.uuidCount++
	return Plan(state, Request{Statement: statement, UUID: fmt.Sprint("uuid", c.uuidCount), ShardCount: testShardCount})
}

func (c *testCatalog) execute(t fatalReporter, text string) error {
	t.Helper()
	entry, err := c.plan(t, c.state, text)
	if entry.Change != nil {
		decoded, err := DecodeChange(entry.Change.Encode())
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		c.state = c.state.Apply(decoded)
	}
	return err
}

func (c *testCatalog) checkDefinition(t *testing.T, name, expected string) {
	t.Helper()
	table, err := c.state.GetTable(Qualify(sql.TableName{Name: name}, ""))
	if err != nil {
		t.Fatal(err)
	}
	if actual := FormatCreateTable(c.state.Describe(table), true); actual != expected {
		t.Errorf("definition of %s:\n%s\nexpected\n%s", name, actual, expected)
	}
}

const (
	createEvents = `CREATE TABLE events (t DateTime('UTC') CODEC(Delta, ZSTD(1)), day MATERIALIZED toDate(t), id UInt64 COMMENT 'it''s',
		device String DEFAULT 'unknown') ENGINE = ReplicatedMergeTree('/a/{shard}', '{replica}') PARTITION BY toYYYYMMDD(t)
		ORDER BY (id, toStartOfHour(t)) TTL t + INTERVAL 90 DAY SETTINGS index_granularity = 8192`
	eventsColumns = "(`t` DateTime('UTC') CODEC(Delta, ZSTD(1)), `day` Date MATERIALIZED toDate(t), `id` UInt64 COMMENT 'it\\'s', " +
		"`device` String DEFAULT 'unknown')"
	eventsKeys   = " PARTITION BY toYYYYMMDD(t) ORDER BY (id, toStartOfHour(t))"
	eventsEngine = " ENGINE = ReplicatedMergeTree('/a/{shard}', '{replica}')" + eventsKeys +
		" TTL t + toIntervalDay(90) SETTINGS index_granularity = 8192"
	createAlias = "CREATE TABLE events_all AS events ENGINE = Distributed(main, currentDatabase(), events, rand())"
)

func TestDefinitions(t *testing.T) {
	c := newTestCatalog(t, createEvents, createAlias, "CREATE TABLE copy AS events", "CREATE TABLE keys AS events ENGINE = MergeTree")
	c.checkDefinition(t, "events", "CREATE TABLE default.events "+eventsColumns+eventsEngine)
	c.checkDefinition(t, "copy", "CREATE TABLE default.copy "+eventsColumns+eventsEngine)
	c.checkDefinition(t, "keys", "CREATE TABLE default.keys "+eventsColumns+" ENGINE = MergeTree"+eventsKeys)
	c.checkDefinition(t, "events_all", "CREATE TABLE default.events_all "+eventsColumns+" ENGINE = Distributed('main', 'default', 'events', rand())")
	table, _ := c.state.Resolve(Qualify(sql.TableName{Name: "events_all"}, ""))
	if key := table.FindColumnByID(table.SortKey[1]); table.Name != "events" || !key.Hidden || key.Type.String() != "DateTime('UTC')" {
		t.Errorf("table %s has the sort key column %+v", table.Name, key)
	}
}

func TestAlterNeverReusesColumnIDs(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE t (a UInt8, b UInt8) ORDER BY a + 1", "CREATE TABLE d AS t ENGINE = Distributed(main, '', t)",
		"ALTER TABLE t ON CLUSTER main DROP COLUMN b, ADD COLUMN b String DEFAULT x'ff' FIRST, ADD COLUMN c UInt8, ADD COLUMN d DEFAULT c + 1 AFTER b",
		"ALTER TABLE d ADD COLUMN c UInt8", "ALTER TABLE t ADD COLUMN IF NOT EXISTS c String, DROP COLUMN IF EXISTS z")
	c.checkDefinition(t, "t", "CREATE TABLE default.t (`b` String DEFAULT x'ff', `d` UInt16 DEFAULT c + 1, `a` UInt8, `c` UInt8) "+
		"ENGINE = MergeTree ORDER BY a + 1")
	if table := c.state.ListStoredTables()[0]; table.Version != 2 || table.FindColumn("b").ID != 4 {
		t.Errorf("version %d, column b has ID %d, expected 2 and 4", table.Version, table.FindColumn("b").ID)
	}
}

func TestRefusedStatementsChangeNothing(t *testing.T) {
	c := newTestCatalog(t, createEvents, createAlias, "CREATE TABLE dangling (a UInt8) ENGINE = Distributed(main, default, absent)")
	for _, testCase := range []struct {
		text     string
		code     errcode.Code
		expected string
	}{
		{createEvents, errcode.TableAlreadyExists, "default.events"},
		{"CREATE DATABASE default", errcode.DatabaseAlreadyExists, "default"},
		{"DROP DATABASE default", errcode.BadArguments, "cannot be dropped"},
		{"CREATE TABLE absent.t (a UInt8) ORDER BY a", errcode.UnknownDatabase, "absent"},
		{"CREATE TABLE system.t (a UInt8) ORDER BY a", errcode.BadArguments, "system"},
		{"CREATE TABLE `\\xff` (a UInt8) ORDER BY a", errcode.BadArguments, "UTF-8"},
		{"CREATE TABLE t (a UInt8) ENGINE = ReplacingMergeTree ORDER BY a", errcode.NotImplemented, "ReplacingMergeTree"},
		{"CREATE TABLE t (a UInt8) ENGINE = MergeTree", errcode.BadArguments, "ORDER BY"},
		{"CREATE TABLE t (a UInt8, a String) ORDER BY a", errcode.DuplicateColumn, `"a"`},
		{"CREATE TABLE t (a UInt8) ORDER BY b", errcode.UnknownIdentifier, "ORDER BY"},
		{"CREATE TABLE t (a UInt8) ORDER BY a PARTITION BY today()", errcode.BadArguments, "not deterministic"},
		{"CREATE TABLE t (a UInt8, b UInt8) ORDER BY (a, b) PRIMARY KEY b", errcode.BadArguments, "prefix"},
		{"CREATE TABLE t (a UInt8, b DEFAULT NULL) ORDER BY a", errcode.IllegalColumn, "Nothing"},
		{"CREATE TABLE t (a UInt8) ORDER BY a SETTINGS no_such_setting = 1", errcode.UnknownSetting, "no_such_setting"},
		{"CREATE TABLE t (id UInt64) ENGINE = Distributed(main, default, events)", errcode.NotImplemented, "other columns"},
		{"ALTER TABLE events ADD COLUMN seen DateTime DEFAULT now()", errcode.BadArguments, "now() is not deterministic"},
		{"ALTER TABLE events ADD COLUMN seen UInt64 DEFAULT revision() + 1", errcode.BadArguments, "not deterministic"},
		{"ALTER TABLE events ADD COLUMN seen Array(UInt32) MATERIALIZED arrayMap(x -> REVISION(), [1])", errcode.BadArguments, "not deterministic"},
		{"ALTER TABLE events ADD COLUMN seen String DEFAULT version()", errcode.BadArguments, "not deterministic"},
		{"ALTER TABLE events ADD COLUMN seen String DEFAULT timezone()", errcode.BadArguments, "not deterministic"},
		{"CREATE TABLE t (a UInt8) ORDER BY a + revision()", errcode.BadArguments, "not deterministic"},
		{"CREATE TABLE t (a UInt8) ORDER BY a PARTITION BY a + revision()", errcode.BadArguments, "not deterministic"},
		{"ALTER TABLE events ADD COLUMN a UInt8, ADD COLUMN id UInt8", errcode.DuplicateColumn, `"id"`},
		{"ALTER TABLE events ADD COLUMN a UInt8 AFTER absent", errcode.NoSuchColumnInTable, "absent"},
		{"ALTER TABLE events DROP COLUMN t", errcode.IllegalColumn, "ORDER BY"},
		{"ALTER TABLE events DROP PARTITION ID '../a'", errcode.BadArguments, "partition ID"},
		{"CREATE TABLE t (a String CODEC(LZ4, AES_128_GCM_SIV)) ORDER BY a", errcode.NotImplemented, "encryption codec AES_128_GCM_SIV"},
		{"ALTER TABLE events ADD COLUMN a UInt8 CODEC(Default, NONE, NoSuchCodec(3))", errcode.UnknownCodec, "NoSuchCodec"},
		{"CREATE TABLE t (a Date) ENGINE = MergeTree(a, a, 8192) ORDER BY a", errcode.BadArguments, "argument 1"},
		{"CREATE TABLE t (a Date) ENGINE = ReplicatedMergeTree('/t', 'r', a) ORDER BY a", errcode.BadArguments, "argument 3"},
		{"CREATE TABLE t (a UInt8) ORDER BY a SETTINGS storage_policy = 'hot_to_s3'", errcode.UnknownPolicy, "hot_to_s3"},
		{"CREATE TABLE t (a Date) ORDER BY a TTL a SETTINGS ttl_only_drop_parts = 2", errcode.BadArguments, "ttl_only_drop_parts"},
		{"CREATE TABLE t AS events ENGINE = Distributed(main, default, events) TTL t", errcode.BadArguments, "TTL"},
		{"CREATE TABLE t (a UInt8 DEFAULT 1) ENGINE = Distributed(main, default, absent)", errcode.NotImplemented, "DEFAULT 1"},
		{"ALTER TABLE events_all ADD COLUMN device String DEFAULT 'other'", errcode.DuplicateColumn, "device"},
		{"CREATE TABLE t ENGINE = Distributed(main, default, events) SETTINGS skip_unavailable_shards = 1", errcode.UnknownSetting, "skip"},
		{"TRUNCATE events_all", errcode.NotImplemented, "run it on default.events"},
		{"ALTER TABLE events_all DROP PARTITION 20270301", errcode.NotImplemented, "DROP PARTITION"},
		{"ALTER TABLE events_all DETACH PARTITION ALL", errcode.NotImplemented, "DETACH PARTITION"},
		{"ALTER TABLE events_all DROP COLUMN IF EXISTS device", errcode.NotImplemented, "DROP COLUMN"},
		{"ALTER TABLE events_all MODIFY TTL t", errcode.NotImplemented, "MODIFY TTL"},
		{"ALTER TABLE events_all ADD COLUMN IF NOT EXISTS cost UInt8", errcode.NotImplemented, "run it on default.events"},
		{"ALTER TABLE events_all ADD COLUMN device String FIRST", errcode.DuplicateColumn, "position"},
		{"ALTER TABLE events_all COMMENT COLUMN id 'other'", errcode.NotImplemented, "run it on default.events"},
		{"CREATE TABLE t AS events_all", errcode.NotImplemented, "needs an ENGINE"},
		{"CREATE TABLE t AS events ENGINE = Distributed(main, default, other)", errcode.NotImplemented, "defaults of its target"},
		{"CREATE TABLE absent (b UInt8, a UInt8) ORDER BY a", errcode.NotImplemented, "default.dangling has other columns"},
		{"TRUNCATE dangling", errcode.UnknownTable, "default.absent"},
		{"DROP TABLE events, absent", errcode.UnknownTable, "default.absent"},
	} {
		entry, err := c.plan(t, c.state, testCase.text)
		if !errcode.Is(err, testCase.code) || !strings.Contains(err.Error(), testCase.expected) || entry.Change != nil {
			t.Errorf("%s: error %v, expected %s with %q", testCase.text, err, testCase.code, testCase.expected)
		}
	}
}

func TestMigrationAltersTargetAndThenDistributedTable(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE d (a UInt8, z UInt8) ENGINE = Distributed(main, '', t)", "CREATE TABLE t (a UInt8, z UInt8) ORDER BY a")
	for _, name := range []string{"t", "d"} {
		for _, command := range []string{
			"ADD COLUMN IF NOT EXISTS a UInt8", "ADD COLUMN b UInt8 DEFAULT 1 AFTER a", "ADD COLUMN IF NOT EXISTS c UInt8 AFTER a",
			"DROP COLUMN z", "COMMENT COLUMN a 'key'", "MODIFY COMMENT '" + name + "'",
		} {
			if err := c.execute(t, "ALTER TABLE "+name+" ON CLUSTER main "+command); err != nil {
				t.Fatalf("%s on %s: %v", command, name, err)
			}
		}
	}
	const columns = "(`a` UInt8 COMMENT 'key', `c` UInt8, `b` UInt8 DEFAULT 1)"
	c.checkDefinition(t, "t", "CREATE TABLE default.t "+columns+" ENGINE = MergeTree ORDER BY a COMMENT 't'")
	c.checkDefinition(t, "d", "CREATE TABLE default.d "+columns+" ENGINE = Distributed('main', '', 't') COMMENT 'd'")
	if err := c.execute(t, "ALTER TABLE d ADD COLUMN IF NOT EXISTS b UInt8 DEFAULT 2 AFTER a"); !errcode.Is(err, errcode.DuplicateColumn) {
		t.Errorf("another default: error %v, expected %s", err, errcode.DuplicateColumn)
	}
}

func TestColumnWhoseFieldIsUsedCannotBeReplaced(t *testing.T) {
	for _, clauses := range []string{"ORDER BY a PARTITION BY p.day", "ORDER BY a TTL p.day"} {
		c := newTestCatalog(t, "CREATE TABLE t (a UInt8, p Tuple(day Date)) "+clauses)
		if err := c.execute(t, "ALTER TABLE t DROP COLUMN p, ADD COLUMN p Tuple(day Date)"); !errcode.Is(err, errcode.IllegalColumn) {
			t.Errorf("%s: error %v, expected %s", clauses, err, errcode.IllegalColumn)
		}
	}
}

func TestStoredDefinitionWithRefusedClausesIsAlterable(t *testing.T) {
	c := newTestCatalog(t, "CREATE TABLE t (a String) ENGINE = MergeTree ORDER BY a")
	stored := c.state.ListStoredTables()[0]
	stored.Columns[0].Codec, stored.Settings = "AES_128_GCM_SIV", map[string]string{"storage_policy": "cold"}
	if err := c.execute(t, "ALTER TABLE t ADD COLUMN b UInt8"); err != nil {
		t.Fatal(err)
	}
	if altered := c.state.ListStoredTables()[0]; altered.Columns[0].Codec != "AES_128_GCM_SIV" || altered.Settings["storage_policy"] != "cold" {
		t.Errorf("ALTER changed the stored clauses: %+v", altered)
	}
	c.checkDefinition(t, "t", "CREATE TABLE default.t (`a` String, `b` UInt8) ENGINE = MergeTree ORDER BY a")
}

func TestDropLeavesOnlyTombstones(t *testing.T) {
	c := newTestCatalog(t, "CREATE DATABASE d", "CREATE TABLE d.t (a UInt8) ORDER BY a", "TRUNCATE d.t")
	uuid := c.state.ListStoredTables()[0].UUID
	if err := c.execute(t, "DROP DATABASE d"); err != nil {
		t.Fatal(err)
	}
	if !c.state.IsDropped(uuid) || c.state.ListTables() != nil || c.state.FindDatabase("d") != nil {
		t.Errorf("state after DROP DATABASE: %+v", c.state)
	}
}
