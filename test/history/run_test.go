package history

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	for _, test := range []struct {
		restoreMode string
		shardCount  int
		duration    time.Duration
	}{{config.RestoreAuto, 2, 20 * time.Second}, {config.RestoreManual, 1, 4 * time.Second}} {
		t.Run(test.restoreMode, func(t *testing.T) {
			report, err := RunLocal(t.Context(),
				localcluster.Options{Binary: clustertest.GetBinary(t), Directory: t.TempDir(), Shards: test.shardCount, Restore: test.restoreMode, NodeCores: 2},
				Options{Seed: 1, Duration: test.duration, RoundDuration: 20 * time.Second, FaultInterval: 650 * time.Millisecond, WriterCount: 4, Log: func(line string) { t.Log(line) }})
			require.NoError(t, err)
			t.Log(report)
			if len(report.Violations) > 0 {
				t.Errorf("%d violations, expected none", len(report.Violations))
			}
			if counts := report.CountEvents(); counts["final: rows"] == 0 || len(report.History.Faults) == 0 {
				t.Errorf("the run has %d final rows and %d faults, expected some of each", counts["final: rows"], len(report.History.Faults))
			}
			if test.shardCount > 1 && report.CountEvents()["insert: marked queued"] == 0 {
				t.Error("the run has queued no insert")
			}
			if test.restoreMode == config.RestoreAuto && report.CountEvents()["final: offsets"] == 0 {
				t.Error("the run has no final record of a stream")
			}
			if test.restoreMode == config.RestoreAuto && report.CountEvents()["final: Kafka batches"] == 0 {
				t.Error("the run has no final message of Kafka")
			}
			if test.restoreMode == config.RestoreAuto && report.CountEvents()["final: view batches"] == 0 {
				t.Error("the run has no batch in its view")
			}
			if test.restoreMode == config.RestoreAuto && report.CountEvents()["final: growth batches"] == 0 {
				t.Error("the run has no batch in its growing tables")
			}
			if test.restoreMode == config.RestoreAuto && report.CountEvents()["final: deleted rows"] == 0 {
				t.Error("the run has deleted no row")
			}
		})
	}
}

func TestRollingUpgradeKeepsPromises(t *testing.T) {
	t.Run("from v0.3", func(t *testing.T) {
		checkRollingUpgrade(t, Options{PreviousBinary: clustertest.GetReleasedBinary(t), IsFromVersion3: true})
	})
	t.Run("from v0.4", func(t *testing.T) {
		counts := checkRollingUpgrade(t, Options{PreviousBinary: clustertest.GetVersion4Binary(t)})
		for _, event := range []string{"insert: marked queued", "final: offsets", "final: Kafka batches", "final: view batches", "final: deleted rows"} {
			if counts[event] == 0 {
				t.Errorf("the run has no event %q", event)
			}
		}
	})
}

func checkRollingUpgrade(t *testing.T, options Options) (eventCounts map[string]int) {
	options.Seed, options.WriterCount, options.Log = 1, 3, func(line string) { t.Log(line) }
	report, err := RunLocal(t.Context(),
		localcluster.Options{Binary: clustertest.GetBinary(t), Directory: t.TempDir(), Shards: 2, Restore: config.RestoreAuto, NodeCores: 2},
		options)
	require.NoError(t, err)
	t.Log(report)
	if len(report.Violations) > 0 {
		t.Errorf("%d violations, expected none", len(report.Violations))
	}
	// Each of 6 nodes and 3 coordinators is upgraded, rolled back, and upgraded again.
	if counts := report.CountEvents(); counts["final: rows"] == 0 || counts["fault: upgrade"] != 18 || counts["fault: roll back"] != 9 {
		t.Errorf("the run has %d final rows, %d upgrades and %d rollbacks, expected some rows, 18 and 9", counts["final: rows"], counts["fault: upgrade"], counts["fault: roll back"])
	}
	return report.CountEvents()
}
