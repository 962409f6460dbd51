package queue

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// The home has dropped one insert and expired another, and then loses its journals while their retries are queued. The IDs from 100 have expired.
// WRONG-201. It is correct that the view has one row of each of those two. Every new insert must be counted in any case.
func TestExpectedFailureViewCountsQueuedRetryAfterLossOfJournals(t *testing.T) {
	const concurrentCount = 20
	f := startFixture(t, localcluster.Options{})
	f.query("ALTER TABLE events MODIFY TTL toDateTime(if(id >= 100, 1000000000, 4000000000))")
	f.query("CREATE MATERIALIZED VIEW counts ENGINE = SummingMergeTree ORDER BY batch AS SELECT batch, count() AS row_count FROM events GROUP BY batch")
	f.save("expired", 100)
	f.query("ALTER TABLE events MATERIALIZE TTL")
	f.node.WaitForResult(t, "SELECT count() FROM events", "0")
	f.save("kept", 2)
	f.save("dropped", 1)
	f.query("ALTER TABLE events DROP PARTITION 1")
	for _, node := range f.home {
		node.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA events"})
	}
	f.killHome()
	f.enqueue("expired", 100)
	f.enqueue("dropped", 1)
	f.enqueue("kept", 2)
	f.enqueue("new", 4)
	f.enqueue("partly expired", 6, 102)
	require.NoError(t, errors.Join(wait.RunAll(concurrentCount, concurrentCount, func(index int) error { // Combined inserts share a file.
		_, err := f.node.ExecuteWithRetries(t, buildInsert("events", fmt.Sprint("concurrent ", index), 8+index%2*100))
		return err
	})...))
	for _, node := range f.home {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "journal")))
	}
	_, err := f.WipeRegistry(t.Context(), "/lodestone/")
	require.NoError(t, err)
	f.startNodes(f.home...)
	f.waitForSuccess("restore", "--from-parts", "--void-missing", "--keep-unproven")
	const selectCounts = "SELECT splitByChar(' ', batch)[1] AS name, %s FROM %s GROUP BY name ORDER BY name"
	f.requireResult(fmt.Sprintf(selectCounts, "sum(row_count)", "counts"), "concurrent\t20\ndropped\t2\nexpired\t2\nkept\t1\nnew\t1\npartly\t2")
	f.requireResult("SELECT count() FROM events SETTINGS read_rejected_inserts = 1", "0")
}
