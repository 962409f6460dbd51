package operations

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func (f *fixture) killShard(shard int) {
	for _, node := range f.GetReplicas(shard) {
		node.Kill()
	}
}

func (f *fixture) waitForProblem(text string) admin.ClusterStatus {
	f.t.Helper()
	return f.waitForStatus("a problem says "+text, func(status admin.ClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return strings.Contains(p.Description, text) })
	})
}

// sumMetric adds all series of a metric on the running nodes.
func (f *fixture) sumMetric(name string) (sum float64) {
	f.t.Helper()
	for _, node := range f.Nodes {
		if !node.IsRunning() {
			continue
		}
		text, err := fetchPath(f.t, node.Client, "/metrics")
		require.NoError(f.t, err)
		for _, match := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllStringSubmatch(text, -1) {
			value, err := strconv.ParseFloat(match[1], 64)
			require.NoError(f.t, err)
			sum += value
		}
	}
	return sum
}

func runPendingScenario(f *fixture, run func(...string)) {
	t, node := f.t, f.Nodes[0]
	const storedQuery = "SELECT sum(rows) FROM system.parts WHERE active"
	node.Query(t, "SYSTEM SYNC REPLICA "+table)
	oldRowCount, err := strconv.Atoi(node.Query(t, storedQuery))
	require.NoError(t, err)
	f.killShard(2)
	const batchCount = 12
	f.insertBatches(batchCount)
	status := f.waitForProblem("shard 2, which remembers their block IDs").Tables[1]
	partCount, rowCount := status.PendingPartCount, status.PendingPartCount*batchRowCount
	if partCount == 0 || partCount == batchCount || status.PendingAgeSeconds == 0 {
		t.Fatalf("%d of %d inserts are pending, for %v s", partCount, batchCount, status.PendingAgeSeconds)
	}
	storedRowCount := oldRowCount + batchCount*batchRowCount - rowCount
	requireEqual(t, int(status.PendingRowCount), rowCount)
	requireEqual(t, int(status.RowCount), storedRowCount)
	requireEqual(t, node.Query(t, storedQuery), fmt.Sprint(storedRowCount))
	requireEqual(t, node.Query(t, "SELECT total_rows FROM system.tables WHERE name = 'events'"), fmt.Sprint(storedRowCount))
	expected := fmt.Sprintf("%d\t%d", partCount, rowCount)
	requireEqual(t, node.Query(t, "SELECT count(), sum(rows) FROM system.pending_parts WHERE partition_id LIKE '2027%'"), expected)
	requireEqual(t, strings.Count(node.Query(t, "CHECK TABLE "+table), "\t1\tpending inserts"), partCount)
	requireEqual(t, f.sumMetric("lodestone_replica_pending_rows"), float64(3*rowCount))
	requireEqual(t, f.sumMetric("lodestone_replica_rows"), float64(3*storedRowCount))
	if handoffCount := f.sumMetric("lodestone_handed_off_inserts_total"); handoffCount < float64(partCount) {
		t.Fatalf("%v inserts were handed off, expected at least %d", handoffCount, partCount)
	}
	run("inserts are pending", fmt.Sprintf("rows in %d parts", partCount), expected)

	f.wipeRegistry()
	requireExit(t, f.runCommand("restore"), 3, "Also kept "+humanize.Comma(int64(rowCount))+" rows of pending inserts")
	f.killShard(1) // A start of all its replicas makes a shard audit.
	for _, replica := range f.GetReplicas(1) {
		require.NoError(t, replica.Start(t.Context()))
	}
	f.waitForProblem("the audit of its block IDs is blocked by shard 2")
	require.NoError(t, f.StartAll(t.Context()))
	requireExit(t, f.runCommand("restore"), 0)
	run("HEALTHY")
}

func runConflictScenario(f *fixture, run func(...string)) {
	t := f.t
	f.Nodes[0].Query(t, "ALTER TABLE "+table+" ADD COLUMN label LowCardinality(String) MATERIALIZED toString(id % 3)")
	reusedToken := fmt.Sprint(f.batchCount)
	f.Nodes[3].Insert(t, table, "CSV", reusedToken, formatBatch(f.batchCount))
	f.batchCount++
	f.killShard(2)
	// Concurrent inserts share parts. Only the first reuses a token, whose home and owner is shard 2.
	const batchCount = 24
	conflictingBatch := f.batchCount
	var inserts sync.WaitGroup
	for batch := conflictingBatch; batch < conflictingBatch+batchCount; batch++ {
		request := client.Request{Query: "INSERT INTO " + table + " FORMAT CSV", Token: fmt.Sprint(batch), Data: formatBatch(batch)}
		if batch == conflictingBatch {
			request.Token = reusedToken
		}
		inserts.Go(func() {
			if _, err := f.Nodes[0].ExecuteWithRetries(t, request); err != nil {
				t.Error(err)
			}
		})
	}
	inserts.Wait()
	f.batchCount += batchCount
	require.NoError(t, f.StartAll(t.Context()))
	f.runbookNode = f.waitForStatus("only the conflict is left", func(status admin.ClusterStatus) bool {
		return len(status.Problems) == 1 && strings.Contains(status.Problems[0].Description, "in 1 file in detached/")
	}).Problems[0].Node
	requireEqual(t, f.sumMetric("lodestone_replica_conflict_files"), 1)
	f.Nodes[0].WaitForResult(t, "SELECT count() FROM "+table, fmt.Sprint((f.batchCount-1)*batchRowCount))
	run(`"day","id","label"`, fmt.Sprintf(",%d,", conflictingBatch*batchRowCount))
	run("saved 100 rows")
	f.waitForHealth(admin.Healthy)
	requireEqual(t, f.sumMetric("lodestone_replica_conflict_files"), 0)
}
