package faults

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

var fallbackInFirstShard = ingest.Options{FallbackToken: "first", ShardID: 1}

func TestSalvageBetweenLookupAndCommitDoesNotDoubleFallbackRetry(t *testing.T) {
	t.Parallel()
	f, write := startWithLostInsert(t, fallbackInFirstShard), newBreakpoint(t)
	f.writeHook.Store(new(func(*shard.InsertRequest) { write.suspend() }))
	result := make(chan error, 1)
	go func() { result <- f.runInsert(writingNode, fallbackInFirstShard, "JSONEachRow", movedRow) }()
	f.shards[0].WaitUntil("the retry has finished its lookups", write.checkReached)
	f.shards[0].Start(0)
	f.requireRowCounts(2, 0)
	write.resume()
	require.NoError(t, <-result)
	f.requireRowCounts(2, 0)
}

func TestSalvageReplaysEqualInsertWithOtherFallbackToken(t *testing.T) {
	t.Parallel()
	f := startWithLostInsert(t, fallbackInFirstShard)
	require.NoError(t, f.runInsert(writingNode, ingest.Options{FallbackToken: "second", ShardID: 1}, "JSONEachRow", movedRow))
	f.shards[0].Start(0)
	f.requireRowCounts(3, 0)
}

func TestExpectedFailureSalvageDoublesFallbackRetryWithOtherBytes(t *testing.T) {
	t.Parallel()
	f := startWithLostInsert(t, fallbackInFirstShard)
	require.NoError(t, f.runInsert(writingNode, fallbackInFirstShard, "JSONEachRow", `{"c1": 6}`))
	f.requireRowCounts(2, 0)
	f.shards[0].Start(0)
	f.requireRowCounts(3, 0) // WRONG-98: 2 is correct.
}
