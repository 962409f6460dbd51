package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// countGauges returns the number of nodes on which lodestone_replica_NAME has value for the table.
func (f *fixture) countGauges(name string, value int) (nodeCount int) {
	f.t.Helper()
	for _, node := range f.Nodes {
		text, err := fetchPath(f.t, node.Client, "/metrics")
		require.NoError(f.t, err)
		nodeCount += strings.Count(text, fmt.Sprintf("lodestone_replica_%s{shard=\"1\",table=%q} %d\n", name, table, value))
	}
	return nodeCount
}

// isReadOnlyAlertActive evaluates LodestoneShardReadOnly.
func (f *fixture) isReadOnlyAlertActive() bool {
	return f.countGauges("read_only", 0) == 0 || f.countGauges("can_log_inserts", 1) == 0 || f.countGauges("can_store_inserts", 1) < 2
}

func (f *fixture) waitForProblem(health admin.Health, text string) admin.ClusterStatus {
	f.t.Helper()
	return f.waitForStatus("status reports "+text, func(status admin.ClusterStatus) bool {
		return status.Health == health && slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool { return strings.Contains(problem.Description, text) })
	})
}

// verifyRefusal requires that an insert, the status and the alert all show a shard that refuses inserts.
func (f *fixture) verifyRefusal(cause string) {
	f.t.Helper()
	if _, err := f.Nodes[0].Execute(f.t, client.Request{Query: "INSERT INTO " + table + " FORMAT CSV", Token: fmt.Sprint(f.batchCount), Data: formatBatch(f.batchCount)}); err == nil {
		f.t.Fatal("the insert was saved, expected a refusal")
	}
	require.Contains(f.t, f.waitForProblem(admin.Critical, cause).Summary, "1 of 1 shards refuse inserts")
	f.waitForReadOnlyAlert(true)
}

func (f *fixture) waitForReadOnlyAlert(expected bool) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the alert agrees with the status", func() error {
		if actual := f.isReadOnlyAlertActive(); actual != expected {
			return fmt.Errorf("the alert is %t, expected %t", actual, expected)
		}
		return nil
	})
}

func TestStatusFollowsDisksThatRefuseParts(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: clustertest.Start(t, localcluster.Options{}), t: t, isLost: func(int) bool { return false }}
	f.Nodes[0].Query(t, "CREATE DATABASE ads")
	f.createTable(table)
	f.waitForHealth(admin.Healthy)
	directories, err := filepath.Glob(filepath.Join(f.Directory, "s1r[23]", "tables", "*", "parts"))
	require.NoError(t, errors.Join(err, os.Remove(directories[0]), os.Remove(directories[1])))
	f.verifyRefusal("cannot be stored on s1r2, s1r3")

	require.NoError(t, os.Mkdir(directories[0], 0o750))
	require.Contains(t, f.waitForProblem(admin.Degraded, "cannot store inserts").Summary, "every shard accepts inserts")
	f.waitForReadOnlyAlert(false)
	require.NoError(t, os.Mkdir(directories[1], 0o750))
	f.waitForHealth(admin.Healthy)
	f.verifyContent()
}

func TestStatusFollowsEtcdAlarm(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	registry, err := f.ConnectRegistry()
	require.NoError(t, err)
	defer registry.Close()
	setAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		// No member has this ID, so none clears the alarm.
		request := &etcdserverpb.AlarmRequest{Action: action, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE}
		_, err := etcdserverpb.NewMaintenanceClient(registry.ActiveConnection()).Alarm(t.Context(), request)
		require.NoError(t, err)
	}
	setAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	f.waitForProblem(admin.Critical, "refuses inserts and DDL")
	f.verifyRefusal("NOSPACE")
	setAlarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	f.verifyContent()
	f.waitForHealth(admin.Healthy)
}

func TestGaugesFollowLeaderWithoutBlockIDs(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.wipeRegistry() // The restore writes a checkpoint, which has no block IDs.
	requireExit(t, f.runCommand("restore"), 0)
	f.KillAll()
	for _, node := range f.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", "*", "parts", evenPartition+"_*"))
		require.NoError(t, err)
		for _, path := range append(paths, filepath.Join(node.DataDirectory, "journal")) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	require.NoError(t, f.StartAll(t.Context()))
	requireExit(t, f.runCommand("restore", "--from-parts"), 3)
	f.verifyRefusal("block IDs")
	clustertest.WaitUntil(t, "every replica is read-only and counts only the rows that it holds", func() error {
		if readOnlyCount, halvedCount := f.countGauges("read_only", 1), f.countGauges("rows", 2*batchRowCount); min(readOnlyCount, halvedCount) < len(f.Nodes) {
			return fmt.Errorf("%d replicas are read-only, and %d count half of the rows", readOnlyCount, halvedCount)
		}
		return nil
	})
}

func TestClusterFileWithoutShardIsReported(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	oldPath := filepath.Join(t.TempDir(), config.FileName)
	require.NoError(t, os.WriteFile(oldPath, nil, 0o600))
	appendFile(t, oldPath, f.ConfigPath)
	old, err := config.Load(oldPath)
	require.NoError(t, err)
	old.Nodes = old.Nodes[:3]
	_, err = old.Save()
	outdated := f.Nodes[0]
	// A FREEZE of one node then needs the other shards, which can have queued its inserts.
	outdated.MustExecuteWithRetries(t, client.Request{Query: "ALTER TABLE " + table + " MODIFY SETTING insert_queue = 1"})
	f.Nodes[1].MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO " + table + " SETTINGS insert_shard_id = 1 VALUES ('2027-03-01', 1000)"})
	outdated.MustExecuteWithRetries(t, client.Request{Query: "ALTER TABLE " + table + " FREEZE WITH NAME 'local'"})
	outdated.Command[slices.Index(outdated.Command, f.ConfigPath)] = oldPath
	require.NoError(t, errors.Join(err, outdated.Restart(t.Context())))
	for _, node := range f.Nodes[:2] {
		clustertest.WaitUntil(t, node.Name+" reports the cluster file", func() error {
			text, err := fetchPath(t, node.Client, admin.StatusPath)
			if err == nil && (!strings.Contains(text, "its cluster file has 1 of the 2 shards") || strings.Contains(text, "every shard accepts")) {
				return errors.New(text)
			}
			return err
		})
	}
	// The load of a dropped partition queries every shard, even without ON CLUSTER.
	f.Nodes[1].MustExecuteWithRetries(t, client.Request{Query: "ALTER TABLE " + table + " DROP PARTITION " + evenPartition})
	for _, query := range []string{
		"ALTER TABLE " + table + " ATTACH BACKUP 'local'", "ALTER TABLE " + table + " FREEZE WITH NAME 'second'",
		"ALTER TABLE " + table + " ON CLUSTER main FREEZE WITH NAME 'nightly'", "ALTER TABLE " + table + " ON CLUSTER main UNFREEZE WITH NAME 'nightly'",
		"SYSTEM RESTART REPLICA ON CLUSTER main " + table,
	} {
		_, err := outdated.ExecuteWithRetries(t, client.Request{Query: query})
		require.Contains(t, fmt.Sprint(err), "the table has 2 shards, and the cluster file of node s1r1 only 1")
	}
}

func TestCoordinatorWithOtherValueIsDivergent(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.Timeout)
	defer cancel()
	directory := t.TempDir()
	saveSnapshot := func(name string) {
		clustertest.WaitUntil(t, "the snapshot is saved", func() error { return cluster.SaveSnapshot(ctx, filepath.Join(directory, name)) })
	}
	saveSnapshot("base")
	for _, value := range []string{"first", "second"} {
		require.NoError(t, cluster.RestoreSnapshot(ctx, filepath.Join(directory, "base")))
		registry, err := cluster.ConnectRegistry()
		require.NoError(t, err)
		clustertest.WaitUntil(t, "the value is written once", func() error {
			_, err := registry.Txn(ctx).If(clientv3.Compare(clientv3.Value(ensembleTestKey), "!=", value)).Then(clientv3.OpPut(ensembleTestKey, value)).Commit()
			return err
		})
		require.NoError(t, registry.Close())
		saveSnapshot(value)
	}
	cluster.KillCoordinators()
	var peerURLs, entries []string
	for index, member := range cluster.Config.Coordinators {
		peerURLs = append(peerURLs, "http://"+config.JoinAddress(member.Host, member.PeerPort))
		entries = append(entries, member.Name+"="+peerURLs[index])
	}
	for index, name := range []string{"first", "first", "second"} {
		member := cluster.Coordinators[index]
		// Unlike `coordinator restore-snapshot`, etcdutl gives different snapshots the same IDs.
		require.NoError(t, errors.Join(member.Erase(), snapshot.NewV3(zap.NewNop()).Restore(snapshot.RestoreConfig{
			SnapshotPath: filepath.Join(directory, name), Name: member.Name, OutputDataDir: member.DataDirectory,
			PeerURLs: peerURLs[index : index+1], InitialCluster: strings.Join(entries, ","),
		})))
	}
	require.NoError(t, cluster.StartCoordinators(ctx))
	registry, err := cluster.ConnectRegistry()
	require.NoError(t, err)
	defer registry.Close()
	clustertest.WaitUntil(t, "only c3 is divergent", func() error {
		if members := new(coordinator.Monitor).ListMembers(ctx, cluster.Config, registry, coordinator.CommandHashes); members[0].IsDivergent || members[1].IsDivergent || !members[2].IsDivergent {
			return fmt.Errorf("members %+v", members)
		}
		return nil
	})
}
