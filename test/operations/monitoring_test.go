package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.wipeRegistry()
	f.verifyContent()
	f.waitForStatus("the automatic restore is reported", func(status admin.ClusterStatus) bool { return len(status.Restores) > 0 })
	f.startKafkaView()
	metrics := ""
	for _, node := range f.Nodes {
		text, err := fetchPath(t, node.Client, "/metrics")
		require.NoError(t, err)
		metrics += text
	}
	require.Contains(t, metrics, `lodestone_replica_rows{shard="1",table="ads.events"} 500`, "process_cpu_seconds_total")
	rules := readRepositoryFile(t, "deploy/alerts.yml")
	for _, name := range regexp.MustCompile(`lodestone_\w+`).FindAllString(rules+readRepositoryFile(t, "docs/operations.md"), -1) {
		require.Contains(t, metrics, "# TYPE "+name+" ")
	}
	for _, match := range regexp.MustCompile(`runbook: (.*)`).FindAllStringSubmatch(rules, -1) {
		if scenarios[match[1]] == nil {
			t.Errorf("an alert names the runbook section %q, which does not exist", match[1])
		}
	}
}

func TestMetricsOfTablesWithEqualQualifiedNames(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.Nodes[0].Query(t, "CREATE DATABASE `ads.b`")
	f.createTable("ads.`b.c`")
	f.createTable("`ads.b`.c")
	metrics, err := fetchPath(t, f.Nodes[0].Client, "/metrics")
	require.NoError(t, err)
	require.Contains(t, metrics, `table="ads.b.c"`, "table=\"`ads.b`.c\"")
}

func TestStatusPageInBrowser(t *testing.T) {
	t.Parallel()
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	f := startFixture(t, localcluster.Options{})
	f.createTable("ads.`<img src=x>`")
	f.Nodes[2].Kill()
	f.waitForHealth(admin.Degraded)
	f.startKafkaView()

	arguments := []string{"--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--disable-quic", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=3000", "--dump-dom"}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, browser, append(arguments, "http://"+f.Nodes[0].HTTPAddress+"/status")...).Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "2 of 3 nodes are in sync", "× s1r3", "✓ s1r1", "400 rows", "ads.&lt;img src=x&gt;", "1 of 2 current, 1 paused")
	if strings.Contains(string(output), "<img") {
		t.Fatal("a table name became markup")
	}
}

func TestCoordinatorsOfDifferentSnapshotsConverge(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Coordinators: 3, Restore: config.RestoreManual})
	older, newer := filepath.Join(t.TempDir(), "older.db"), filepath.Join(t.TempDir(), "newer.db")
	require.NoError(t, f.SaveSnapshot(t.Context(), older))
	f.insertBatches(30)
	require.NoError(t, f.SaveSnapshot(t.Context(), newer))
	f.KillCoordinators()
	for index, path := range []string{newer, older, newer} {
		member := f.Coordinators[index]
		require.NoError(t, member.Erase())
		requireExit(t, clustertest.RunCommand(t, "coordinator", "restore-snapshot", path,
			"--config", f.ConfigPath, "--name", member.Name, "--data-dir", member.DataDirectory), 0)
	}
	require.NoError(t, f.StartCoordinators(t.Context()))
	requireExit(t, f.runCommand("restore"), 0)
	f.waitForHealth(admin.Healthy) // A divergent member would be critical.
	if paths, _ := filepath.Glob(filepath.Join(f.Coordinators[1].DataDirectory, "member.orphaned-*")); len(paths) != 1 {
		t.Errorf("c2 has the orphaned directories %v, expected that of the older snapshot", paths)
	}
}

func TestGaugesFollowFailedCoordinators(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Coordinators: 3})
	waitForGauges := func(failingCount, unavailableValue int) {
		t.Helper()
		clustertest.WaitUntil(t, "the gauges follow the coordinators", func() error {
			text, err := fetchPath(t, f.Nodes[0].Client, "/metrics")
			for name, expected := range map[string]int{"failing_coordinators": failingCount, "etcd_unavailable": unavailableValue} {
				if err == nil && !strings.Contains(text, fmt.Sprintf("\nlodestone_%s %d\n", name, expected)) {
					return fmt.Errorf("lodestone_%s is not %d", name, expected)
				}
			}
			return err
		})
	}
	f.Coordinators[0].Kill()
	waitForGauges(1, 0)
	f.KillCoordinators()
	waitForGauges(3, 1)
	require.NoError(t, f.StartCoordinators(t.Context()))
	waitForGauges(0, 0)
}
