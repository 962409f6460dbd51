package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestWideAddedColumnIsReadWithinMemoryLimit(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{Shards: 1}).Nodes[0]
	node.Query(t, "CREATE TABLE t (id UInt64, kind String) ORDER BY id")
	node.Query(t, "INSERT INTO t SELECT number, toString(number % 4) FROM numbers(10000)")
	node.Query(t, "ALTER TABLE t ADD COLUMN padded FixedString(5000) DEFAULT toString(id), ADD COLUMN long String DEFAULT repeat(toString(id), 2000)")
	const limit = " SETTINGS max_memory_usage = '24Mi', max_threads = 1"
	expectResult(t, node, "SELECT count(), countIf(toUInt64(padded) = id) FROM t"+limit, "10000 10000")
	expectResult(t, node, "SELECT count(), sum(id) FROM t WHERE kind = '1' AND toUInt64(padded) % 5 = 1"+limit, "500 2495500")
	expectResult(t, node, "SELECT length(max(long)) FROM t"+limit, "8000")
	expectError(t, node, "SELECT max(long) FROM t SETTINGS max_memory_usage = '2Mi', max_threads = 1", errcode.MemoryLimitExceeded, "memory")
}

func TestAddedColumnWithLargeGranulesIsRead(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{Shards: 1}).Nodes[0]
	// The granule has 391 MiB of long. The rows from 100 to 199 have 23 MiB of uneven, and the others none.
	runStatements(t, node, "CREATE TABLE IF NOT EXISTS t (id UInt64) ORDER BY id", "INSERT INTO t SETTINGS insert_deduplication_token = 'a' SELECT * FROM numbers(8192)",
		"ALTER TABLE t ADD COLUMN IF NOT EXISTS long String DEFAULT repeat(toString(1000000000 + id), 5000)",
		"ALTER TABLE t ADD COLUMN IF NOT EXISTS uneven Array(UInt64) DEFAULT range(id, id + if(intDiv(id, 100) = 1, 30000, 0))")
	expectResult(t, node, "SELECT count(), uniqExact(id), countIf(toUInt64(substring(long, 49997)) = id) FROM t SETTINGS max_memory_usage = '64Mi'", "8192 8192 8192")
	expectResult(t, node, "SELECT count(), sum(id), sum(uneven[1]) FROM t", "8192 33550336 14950")
	expectResult(t, node, "SELECT count(), sum(id), countIf(endsWith(long, toString(id))) FROM t WHERE id % 2 = 1 AND uneven[2] = id + 1", "50 7500 50")
	expectResult(t, node, "SELECT id, uneven[1] FROM t ORDER BY uneven DESC LIMIT 2", "199 199, 198 198")
}

func TestAddedColumnWithUnevenSizesIsRead(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{Shards: 1}).Nodes[0]
	runStatements(t, node, "CREATE TABLE IF NOT EXISTS t (id UInt64) ORDER BY id", "INSERT INTO t SETTINGS insert_deduplication_token = 'a' SELECT * FROM numbers(8192)",
		"ALTER TABLE t ADD COLUMN IF NOT EXISTS long String DEFAULT repeat('xxxxxxxxxx', if(id < 16, 0, 3500)), ADD COLUMN IF NOT EXISTS size UInt64 DEFAULT length(long)")
	expectResult(t, node, "SELECT countIf(size = 35000) FROM t", "8176")
}

func TestAddedDefaultThatFailsForStoredRowIsRefused(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (n UInt8, text String) ORDER BY n",
		"INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (1, '1')", "INSERT INTO t SETTINGS insert_shard_id = 2 VALUES (1, '1'), (2, 'x'), (1, '3')")
	for commands, expectedCode := range map[string]errcode.Code{
		"ADD COLUMN x Enum8('a' = 1) DEFAULT n":                               errcode.CannotConvertType,
		"ADD COLUMN x Array(Enum8('a' = 1)) MATERIALIZED [n]":                 errcode.CannotConvertType,
		"ADD COLUMN x DEFAULT intDiv(1, n - 2)":                               errcode.IllegalDivision,
		"ADD COLUMN y UInt8, ADD COLUMN x UInt8 DEFAULT intDiv(1, y + n - 2)": errcode.IllegalDivision,
		"ADD COLUMN y Int8 DEFAULT n - 2, ADD COLUMN x Int8 DEFAULT 1 % y":    errcode.IllegalDivision,
		"DROP COLUMN text, ADD COLUMN text Int8 DEFAULT 1 % (n - 2)":          errcode.IllegalDivision,
	} {
		expectError(t, node, "ALTER TABLE t "+commands, expectedCode, "no column was added")
	}
	runStatements(t, node, "ALTER TABLE t ADD COLUMN x Enum8('a' = 1, 'b' = 2) DEFAULT n, ADD COLUMN IF NOT EXISTS text UInt8 DEFAULT intDiv(1, n - 2), "+
		"ADD COLUMN hour String DEFAULT '2027030410', ADD COLUMN time DateTime('UTC') DEFAULT parseDateTimeBestEffort(concat(hour, '0000')), "+
		"ADD COLUMN pairs Map(String, Tuple(UInt8, Nullable(String))) DEFAULT map(text, (n, text))")
	expectResult(t, node, "SELECT * FROM t WHERE n = 2", "2 x b 2027030410 2027-03-04 10:00:00 {'x':(2,'x')}")
}
