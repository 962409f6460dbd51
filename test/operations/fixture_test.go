// Package operations tests what an operator does: commands, the runbook, security and monitoring.
package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	table         = "ads.events"
	batchRowCount = 100
	// Batches alternate between the two partitions.
	evenPartition, oddPartition = "20270301", "20270302"
	contentQuery                = "SELECT count(), sum(id) FROM " + table
)

// fixture is a cluster with one table, and the batches that it must contain.
type fixture struct {
	*clustertest.Cluster
	t           *testing.T
	batchCount  int
	repeatBlock func() // Runs the last block of runbook commands again.
	isLost      func(batch int) bool
}

// startFixture returns a healthy cluster with four batches.
func startFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	f := &fixture{Cluster: clustertest.Start(t, options), t: t, isLost: func(int) bool { return false }}
	f.Nodes[0].Query(t, "CREATE DATABASE ads")
	f.createTable(table)
	f.insertBatches(4)
	f.waitForHealth(admin.Healthy)
	return f
}

func (f *fixture) createTable(name string) {
	f.t.Helper()
	f.Nodes[0].Query(f.t, "CREATE TABLE "+name+" (day Date, id UInt64) ENGINE = MergeTree PARTITION BY toYYYYMMDD(day) ORDER BY id")
}

func formatBatch(batch int) []byte {
	var data []byte
	for row := range batchRowCount {
		data = fmt.Appendf(data, "2027-03-0%d,%d\n", 1+batch%2, batch*batchRowCount+row)
	}
	return data
}

func (f *fixture) insertBatches(count int) {
	f.t.Helper()
	for range count {
		f.Nodes[0].Insert(f.t, table, "CSV", fmt.Sprint(f.batchCount), formatBatch(f.batchCount))
		f.batchCount++
	}
}

// verifyContent requires that the cluster accepts an insert, and that each running node sees exactly the
// expected rows. With one shard, each replica must also hold them itself.
func (f *fixture) verifyContent() {
	f.t.Helper()
	isLost, oldCount := f.isLost, f.batchCount
	f.isLost = func(batch int) bool { return batch < oldCount && isLost(batch) }
	f.insertBatches(1)
	rowCount, idSum := 0, 0
	for id := range f.batchCount * batchRowCount {
		if !f.isLost(id / batchRowCount) {
			rowCount, idSum = rowCount+1, idSum+id
		}
	}
	query := contentQuery
	if len(f.Nodes) == 3 {
		query += " SETTINGS read_scope = 'replica'"
	}
	for _, node := range f.Nodes {
		if node.IsRunning() {
			node.WaitForResult(f.t, query, fmt.Sprintf("%d\t%d", rowCount, idSum))
		}
	}
}

// runCommand runs a client command of lodestone against the cluster, as an admin.
func (f *fixture) runCommand(arguments ...string) clustertest.CommandResult {
	f.t.Helper()
	arguments = append(arguments, "--config", f.ConfigPath)
	if len(f.Config.Users) > 0 {
		arguments = append(arguments, "--user", config.AdminUserName, "--password-file", f.Config.GetPasswordPath(config.AdminUserName))
	}
	return clustertest.RunCommand(f.t, arguments...)
}

func requireExit(t *testing.T, result clustertest.CommandResult, expectedCode int, expectedTexts ...string) {
	t.Helper()
	if result.ExitCode != expectedCode {
		t.Fatalf("exit code %d, expected %d:\n%s%s", result.ExitCode, expectedCode, result.Stdout, result.Stderr)
	}
	require.Contains(t, result.Stdout+result.Stderr, expectedTexts...)
}

// waitForStatus polls `lodestone status --json` until isExpected accepts its output.
func (f *fixture) waitForStatus(description string, isExpected func(admin.ClusterStatus) bool) (status admin.ClusterStatus) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, description, func() error {
		result := f.runCommand("status", "--json")
		status = admin.ClusterStatus{}
		if err := json.Unmarshal([]byte(result.Stdout), &status); err != nil {
			return fmt.Errorf("%w: %s", err, result.Stderr)
		}
		if !isExpected(status) {
			return fmt.Errorf("the cluster is %s: %+v", status.Health, status.Problems)
		}
		return nil
	})
	return status
}

func (f *fixture) waitForHealth(expected admin.Health) admin.ClusterStatus {
	f.t.Helper()
	return f.waitForStatus("the cluster is "+string(expected), func(status admin.ClusterStatus) bool { return status.Health == expected })
}

func (f *fixture) wipeRegistry() {
	f.t.Helper()
	_, err := f.WipeRegistry(f.t.Context(), "/lodestone/")
	require.NoError(f.t, err)
}

func fetchPath(t *testing.T, connection *client.Client, path string) (string, error) {
	response, err := connection.Send(t.Context(), http.MethodGet, path, nil, nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func flipBit(t *testing.T, path string, offset int) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[offset] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o644))
}

func appendFile(t *testing.T, path, sourcePath string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	added, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(data, added...), 0o600))
}
