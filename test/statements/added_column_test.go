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
	expectError(t, node, "SELECT max(long) FROM t"+limit, errcode.MemoryLimitExceeded, "memory")
}

func TestAddedColumnWithUnevenSizesIsRead(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{Shards: 1}).Nodes[0]
	runStatements(t, node, "CREATE TABLE IF NOT EXISTS t (id UInt64) ORDER BY id", "INSERT INTO t SETTINGS insert_deduplication_token = 'a' SELECT * FROM numbers(8192)",
		"ALTER TABLE t ADD COLUMN IF NOT EXISTS long String DEFAULT repeat('xxxxxxxxxx', if(id < 16, 0, 3500)), ADD COLUMN IF NOT EXISTS size UInt64 DEFAULT length(long)")
	expectResult(t, node, "SELECT countIf(size = 35000) FROM t", "8176")
}
