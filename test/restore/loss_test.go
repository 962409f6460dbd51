package restore

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

var restoreModes = []string{config.RestoreManual, config.RestoreAuto}

// saveSnapshot saves a snapshot of etcd, and returns a function that rolls etcd back to it.
func (f *fixture) saveSnapshot() (rollBack func()) {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "snapshot.db")
	require.NoError(f.t, f.SaveSnapshot(f.t.Context(), path))
	return func() { require.NoError(f.t, f.RestoreSnapshot(f.t.Context(), path)) }
}

func TestSavedRowsSurviveLoss(t *testing.T) {
	t.Parallel()
	for _, mode := range restoreModes {
		for _, loss := range []drill.Loss{drill.LossWipe, drill.LossRollback, drill.LossErase} {
			t.Run(mode+"/"+string(loss), func(t *testing.T) {
				t.Parallel()
				f := startFixture(t, mode)
				f.saveBatches(0, 3)
				rollBack := f.saveSnapshot()
				f.saveBatches(0, 3)
				f.saveBatches(1, 2)
				f.waitForSync()

				switch loss {
				case drill.LossRollback:
					rollBack()
				case drill.LossErase:
					require.NoError(t, f.EraseCoordinators(t.Context()))
				default:
					f.wipeKeys(f.getRegistryPrefix())
				}
				if mode == config.RestoreManual {
					f.checkOutage(8 * f.batchRows)
					f.runRestore()
				}
				f.saveBatches(0, 2)
				f.verifyReplicas()
			})
		}
	}
}

// checkOutage requires that every replica refuses inserts and answers reads.
func (f *fixture) checkOutage(expectedRowCount int) {
	f.t.Helper()
	for _, node := range f.Nodes {
		f.expectRefusal(node, func() client.Request { return f.buildInsert(f.addBatch(0, drill.Unknown), "Native") })
		f.record.Batches[len(f.record.Batches)-1].Outcome = drill.Refused
		for _, scope := range []string{"", replicaScope} {
			if actual := node.Query(f.t, "SELECT count() FROM "+table+scope); actual != fmt.Sprint(expectedRowCount) {
				f.t.Errorf("count()%s on %s during the outage: %s, expected %d", scope, node.Name, actual, expectedRowCount)
			}
		}
	}
}

func TestRollbackKeepsLaterDDL(t *testing.T) {
	t.Parallel()
	for _, mode := range restoreModes {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, mode)
			first := f.Nodes[0]
			f.query(first, "CREATE TABLE ads.dropped (n UInt8) ENGINE = MergeTree ORDER BY n")
			f.query(first, "INSERT INTO ads.dropped VALUES (1)")
			f.saveBatches(0, 2)
			droppedBatches := f.saveBatches(1, 2)
			rollBack := f.saveSnapshot()

			f.query(first, "ALTER TABLE "+table+" DROP PARTITION "+f.getPartitionID(1))
			for _, batch := range droppedBatches {
				f.record.Batches[batch.Number].Outcome = drill.Dropped
			}
			f.query(first, "ALTER TABLE "+table+" ADD COLUMN deal_id UInt32 DEFAULT 7")
			f.record.AddedColumns = []string{"deal_id"}
			f.query(first, "DROP TABLE ads.dropped")
			f.query(first, "CREATE TABLE ads.created (n UInt8) ENGINE = MergeTree ORDER BY n")
			f.query(first, "INSERT INTO ads.created VALUES (2)")

			rollBack()
			if mode == config.RestoreManual {
				f.runRestore()
				f.runOnAllReplicas("SYSTEM RESTORE REPLICA ads.created")
			}
			f.query(first, "INSERT INTO ads.created VALUES (3)")
			f.saveBatches(0, 1)
			f.checkLaterDDL()

			// Nothing that the processes kept only in memory may be needed for this result.
			f.KillAll()
			require.NoError(t, f.StartAll(t.Context()))
			f.checkLaterDDL()
		})
	}
}

func (f *fixture) checkLaterDDL() {
	f.t.Helper()
	f.verifyReplicas()
	f.runOnAllReplicas("SYSTEM SYNC REPLICA ads.created")
	for _, node := range f.Nodes {
		if actual := f.query(node, "SELECT n FROM ads.created ORDER BY n"+replicaScope); actual != "2\n3" {
			f.t.Errorf("the table created after the snapshot has rows %q on %s, expected 2 and 3", actual, node.Name)
		}
		if _, err := node.ExecuteWithRetries(f.t, client.Request{Query: "SELECT * FROM ads.dropped"}); !errcode.Is(err, errcode.UnknownTable) {
			f.t.Errorf("reading the dropped table on %s: error %v, expected code 60", node.Name, err)
		}
	}
}

func TestRetriedTokenCountsOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, config.RestoreManual)
	formats := []string{"CSV", "JSONEachRow", "RowBinary"}
	saved := f.saveBatches(0, 1)[0]
	expectDuplicates := func(batch workload.Batch) {
		t.Helper()
		for index, node := range f.Nodes {
			if !node.MustExecuteWithRetries(f.t, f.buildInsert(batch, formats[index])).Duplicate {
				t.Errorf("the retry of batch %d as %s through %s is not a duplicate", batch.Number, formats[index], node.Name)
			}
		}
	}
	expectDuplicates(saved)

	f.wipeKeys(f.getRegistryPrefix())
	for index, node := range f.Nodes {
		f.expectRefusal(node, func() client.Request { return f.buildInsert(saved, formats[index]) })
	}
	// Each node retries the saved batch, and one that is first sent in the outage, throughout the restore.
	pending := f.addBatch(0, drill.Saved)
	errs := make(chan error)
	for index, node := range f.Nodes {
		for _, batch := range []workload.Batch{saved, pending} {
			request := f.buildInsert(batch, formats[index])
			go func() {
				var result client.Result
				var latency time.Duration
				policy := client.RetryPolicy{MaxDelay: 100 * time.Millisecond, Timeout: clustertest.Timeout}
				err := client.Retry(t.Context(), policy, func(context.Context, int) (err error) {
					attemptStart := time.Now()
					result, err = node.Execute(t, request)
					latency = time.Since(attemptStart)
					return err
				})
				if err == nil && batch == saved && !result.Duplicate && latency < forwardHedgeDelay {
					err = fmt.Errorf("the retry through %s during the restore took %v, and is not a duplicate", node.Name, latency)
				}
				select {
				case errs <- err:
				case <-t.Context().Done():
				}
			}()
		}
	}
	f.runRestore()
	for range 2 * len(f.Nodes) {
		require.NoError(t, <-errs)
	}

	expectDuplicates(saved)
	expectDuplicates(pending)
	f.verifyReplicas()
}
