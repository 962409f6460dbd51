package deletes

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// These tests are expected failures. Each requires the wrong result of its known issue, so that a fix also removes the issue.

// HANG-304. Stopped merges keep the second delete unfinished, as a steady series of deletes keeps its newest one.
func TestExpectedFailureDeleteWaitsForLaterDelete(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.save("a", 1, 2)
	for _, day := range []string{"1", "2"} {
		f.run("SYSTEM STOP MERGES events PARTITION "+day, "ALTER TABLE events DELETE IN PARTITION "+day+" WHERE user_id = "+day)
	}
	f.node.Kill() // This ends an attempt from before the second delete.
	f.startNodes(f.node)
	f.run("SYSTEM START MERGES events PARTITION 1")
	const firstDelete = " WHERE table = 'events' AND command LIKE '%user_id = 1%'"
	f.node.WaitForResult(t, "SELECT count(), sum(parts_to_do) FROM clusterAllReplicas(default, system.mutations)"+firstDelete, "3\t0")
	rewriteTime := f.run("SELECT toUInt32(now())")
	f.node.WaitForResult(t, "SELECT is_done OR toUInt32(latest_fail_time) > "+rewriteTime+" FROM system.mutations"+firstDelete, "1")
	f.expectResult("SELECT is_done, latest_fail_reason != '' FROM system.mutations"+firstDelete, "0 1")
}

// HANG-307. The first copy of each view's part is written after that of the previous view, so the time grows with their number.
func TestExpectedFailureArchiveWritesOneViewAtATime(t *testing.T) {
	t.Parallel()
	const viewCount = 8
	f := startFixture(t, 1)
	for index := range viewCount {
		f.run(fmt.Sprintf("CREATE TABLE IF NOT EXISTS totals%d (day UInt8, total UInt64) ENGINE = SummingMergeTree ORDER BY day", index),
			fmt.Sprintf("CREATE MATERIALIZED VIEW IF NOT EXISTS view%d TO totals%[1]d AS SELECT day, count() AS total FROM events GROUP BY day", index))
	}
	f.save("a", 1, 2)
	f.erase(1, 0)
	var writeTimes []time.Time
	for index := range viewCount {
		var copyTimes []time.Time
		for _, node := range f.Nodes {
			info, err := os.Stat(node.Query(t, fmt.Sprintf("SELECT path FROM system.parts WHERE table = 'totals%d' AND active", index)))
			require.NoError(t, err)
			copyTimes = append(copyTimes, info.ModTime())
		}
		writeTimes = append(writeTimes, slices.MinFunc(copyTimes, time.Time.Compare))
	}
	if !slices.IsSortedFunc(writeTimes, time.Time.Compare) {
		t.Errorf("the views were written at %v, expected ascending times", writeTimes)
	}
}
