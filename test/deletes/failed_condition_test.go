package deletes

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// CRASH-202. Only one replica of shard 2 stores the condition, so the statement fails.
func TestConditionOfFailedDeleteIsErased(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	f.waitForCommand("status", 0, "HEALTHY")
	f.Nodes[4].Kill()
	f.Nodes[5].Kill()
	_, err := f.node.Execute(t, client.Request{Query: "DELETE FROM events WHERE email = 'failed-condition'"})
	require.Contains(t, fmt.Sprint(err), "fewer than two replicas")
	f.startNodes(f.Nodes[4], f.Nodes[5])
	f.waitForNoTrace("failed-condition")
}

// The replica stores the condition late, and misses the first request to discard it.
func TestConditionOfFailedDeleteIsErasedOnPausedReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.run("CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY email AS SELECT email, count() AS n FROM events GROUP BY email")
	f.save("a", 1)
	f.waitForCommand("status", 0, "HEALTHY")
	require.NoError(t, f.Nodes[2].Pause())
	_, err := f.node.Execute(t, client.Request{Query: "DELETE FROM events WHERE email = 'failed-condition' SETTINGS distributed_ddl_task_timeout = 3"})
	if !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Fatalf("error %v, expected code 242", err)
	}
	require.NoError(t, f.Nodes[2].Resume())
	f.waitForCommand("status", 0, "HEALTHY")
	f.waitForNoTrace("failed-condition")
}

// The file stands for the condition of a statement whose node has died.
func TestFinishedDeleteReportsConditionOfUnknownOutcome(t *testing.T) {
	t.Parallel()
	f := startFixtureWithUsers(t)
	f.erase(1, 2)
	const selectState = "SELECT is_done, latest_fail_reason LIKE '%condition of another DELETE%' FROM system.mutations"
	f.expectResult(selectState, "1 0")
	path := filepath.Join(f.node.DataDirectory, "tables", f.run("SELECT uuid FROM system.tables WHERE name = 'events'"), "deletes", "condition")
	writeTime := time.Now().Add(-10 * time.Minute)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Chtimes(path, writeTime, writeTime))
	f.node.Kill()
	f.startNodes(f.node)
	f.node.WaitForResult(t, selectState, "1\t1")
}
