package streams

import (
	"errors"
	"strconv"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
)

// Two streams of one shard are far behind their source, and the other shard is idle.
func TestStreamLeavesShardThatLags(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	names, end := []string{"lagging-0", "lagging-2"}, 0
	clustertest.WaitUntil(t, "a stream has moved", func() error {
		for _, name := range names {
			batch := buildBatch(name, end, end+10)
			batch.Settings["insert_stream_source_end"] = strconv.Itoa(1 << 30)
			f.node.MustExecuteWithRetries(t, batch)
		}
		if end += 10; f.query("SELECT uniqExact(shard) FROM system.streams") != "2" {
			return errors.New("both are in one shard")
		}
		return nil
	})
	for _, name := range names {
		f.save(name, end, end+10)
		f.requireOffsets(name, 0, end+10)
	}
}
