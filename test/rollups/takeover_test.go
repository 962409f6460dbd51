package rollups

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestSealIsRemovedWithoutFirstShard(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 3})
	firstShard, node := cluster.ListReplicas(1), cluster.ListReplicas(3)[0]
	runAll(t, node, createEvents, createDays, createView)
	insertCount := 0
	insertRow := func() error {
		insertCount++
		_, err := node.Execute(t, client.Request{
			Query: fmt.Sprintf("INSERT INTO events SETTINGS insert_shard_id = 3, insert_deduplication_token = '%d' VALUES ('2027-03-01', 1, 1)", insertCount),
		})
		return err
	}
	isSealed := func() bool { return strings.Contains(fmt.Sprint(insertRow()), "being dropped or detached") }
	clustertest.WaitUntil(t, "shard 1 dies between a seal and its drop", func() error {
		var statement sync.WaitGroup
		var hasEnded atomic.Bool
		statement.Go(func() {
			_, _ = firstShard[0].Execute(t, client.Request{Query: "ALTER TABLE events DROP PARTITION '2027-03-01'"}) // The kill usually interrupts it.
			hasEnded.Store(true)
		})
		for !hasEnded.Load() && !isSealed() {
		}
		for _, victim := range firstShard {
			require.NoError(t, victim.Pause())
		}
		clustertest.KillNodes(firstShard...)
		statement.Wait()
		// This entry completes a drop that the voters have accepted, and reaches shard 3 after it.
		runAll(t, node, fmt.Sprint("CREATE DATABASE IF NOT EXISTS barrier", insertCount))
		if isSealed() {
			return nil
		}
		clustertest.StartNodes(t, firstShard...)
		return errors.New("the drop was committed")
	})
	clustertest.WaitUntil(t, "shard 3 takes inserts", insertRow)
}

func TestAbandonedArchiveIsAttemptedWithoutFirstNode(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[1]
	runAll(t, node, createEvents, "CREATE TABLE blocked (total UInt64) ENGINE = MergeTree PARTITION BY intDiv(1, total - 40) ORDER BY total",
		"CREATE MATERIALIZED VIEW blocked_view TO blocked AS SELECT count() AS total FROM events", buildInsert(0), buildInsert(2))
	_, err := node.Execute(t, client.Request{Query: "TRUNCATE TABLE events"})
	require.Contains(t, fmt.Sprint(err), "ivision by zero")
	cluster.Nodes[0].Kill()
	clustertest.WaitUntil(t, "another node reports its attempts", func() error {
		output := clustertest.RunCommand(t, "status", "--config", cluster.ConfigPath).Stdout
		if !strings.Contains(strings.Join(strings.Fields(output), " "), "views cannot store their rows") {
			return errors.New(output)
		}
		return nil
	})
}
