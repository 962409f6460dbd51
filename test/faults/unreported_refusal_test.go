package faults

import (
	"context"
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// The source of an INSERT ... SELECT fails for a whole window, in which the reports of its node reach no replica.
// The shard then has the history of a new, equal insert after the window. See docs/clients.md.
func TestRetryThatShardNeverSawIsNewAfterWindow(t *testing.T) {
	t.Parallel()
	f := startRaceFixture(t, 1)
	f.reportClient = shardtest.New(t, nil, "stopped").Client
	f.settings = map[string]string{schema.ReplicatedWindowSecondsSetting: "2"}
	f.applyColumns(schema.Deduplication{})
	options := ingest.Options{Deduplicate: true, SourceQuery: "SELECT c1 FROM source ORDER BY ALL"}
	require.NoError(t, f.runInsert(writingNode, options, "CSV", "1"))
	f.shards[0].WaitUntil("another insert is stored again", func(ctx context.Context) error {
		retry, err := f.services[writingNode].Begin(ctx, f.table.Load(), options)
		require.NoError(t, err)
		defer retry.Abort()
		retry.ReportSourceFailure(ctx, errcode.New(errcode.TooFewLiveReplicas, "the source is unavailable"))
		require.NoError(t, f.runInsert(writingNode, ingest.Options{}, "CSV", "2"))
		if f.countRows()[0] < 3 {
			return errors.New("the window has not passed")
		}
		return nil
	})
	require.NoError(t, f.runInsert(writingNode, options, "CSV", "1"))
	f.requireRowCounts(4)
}
