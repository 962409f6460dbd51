package clients_test

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The driver reads nothing before Send. The packets that answer the blocks exceed the socket buffers, and so do the last blocks.
func TestBatchOfManyFlushesEnds(t *testing.T) {
	t.Parallel()
	const blockCount, largeBlockCount = 100_000, 32
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE flushed (text String) ENGINE = MergeTree ORDER BY tuple()")
	node.Query(t, "INSERT INTO flushed VALUES ('first')")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	batch, err := openConnection(t, makeOptions(node, clickhouse.Native, clickhouse.CompressionNone)).PrepareBatch(ctx, "INSERT INTO flushed")
	require.NoError(t, err)
	text := ""
	for index := range blockCount {
		if index == blockCount-largeBlockCount {
			text = strings.Repeat("a", 1<<20)
		}
		require.NoError(t, batch.Append(text))
		require.NoError(t, batch.Flush())
	}
	require.NoError(t, batch.Send())
	require.Contains(t, node.Query(t, "SELECT count() FROM flushed WHERE text != 'first'"), strconv.Itoa(blockCount))
}
