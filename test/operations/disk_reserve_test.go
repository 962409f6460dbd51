package operations

import (
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
)

const (
	createDaysView    = "CREATE MATERIALIZED VIEW ads.days ENGINE = SummingMergeTree ORDER BY day AS SELECT day, count() AS total FROM " + table + " GROUP BY day"
	dropEvenPartition = "ALTER TABLE " + table + " DROP PARTITION " + evenPartition
)

// HANG-980.
func TestSourceOfViewIsDroppedOnDisksThatRefuseInserts(t *testing.T) {
	t.Parallel()
	f := startFixtureOnSmallDisks(t, localcluster.Options{})
	node := f.Nodes[0]
	node.MustExecuteWithRetries(t, client.Request{Query: createDaysView})
	f.insertBatches(2)
	f.limitFreeSpace(diskbudget.GetReservedBytes(smallDiskBytes)-2<<20, f.Nodes...)
	clustertest.WaitUntil(t, "an insert is refused for lack of space", func() error {
		_, err := node.Execute(t, client.Request{Query: "INSERT INTO " + table + " VALUES ('2027-03-01', 0)"})
		if err == nil {
			t.Fatal("the insert has succeeded")
		} else if strings.Contains(err.Error(), "is full") {
			return nil
		}
		return err
	})
	node.MustExecuteWithRetries(t, client.Request{Query: dropEvenPartition})
	node.WaitForResult(t, "SELECT (SELECT count() FROM "+table+"), sum(total) FROM ads.days", "300\t200")
}

// HANG-981. The replica can fetch nothing, because only the reserve of its journal is free.
func TestExpectedFailureFullReplicaBlocksDropFromSourceOfView(t *testing.T) {
	t.Parallel()
	f := startFixtureOnSmallDisks(t, localcluster.Options{})
	node := f.Nodes[0]
	node.MustExecuteWithRetries(t, client.Request{Query: createDaysView})
	release := f.limitFreeSpace(smallDiskBytes/4, f.Nodes[2])
	f.insertBatches(2)
	_, err := node.Execute(t, client.Request{Query: dropEvenPartition + " SETTINGS distributed_ddl_task_timeout = 5"})
	if !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Fatalf("the drop has the error %v, expected code 242 of the known issue", err)
	}
	release()
	node.MustExecuteWithRetries(t, client.Request{Query: dropEvenPartition})
	node.WaitForResult(t, "SELECT (SELECT count() FROM "+table+"), sum(total) FROM ads.days", "300\t200")
}

// HANG-928. The archive has about 10 MB, and can use 4.8 MiB of the reserve.
func TestExpectedFailureLargeArchiveBlocksDropOnFullDisks(t *testing.T) {
	t.Parallel()
	f := startFixtureOnSmallDisks(t, localcluster.Options{})
	node := f.Nodes[0]
	node.Query(t, "CREATE TABLE source (hash UInt64) ENGINE = MergeTree ORDER BY tuple()")
	node.Query(t, "CREATE MATERIALIZED VIEW copies ENGINE = MergeTree ORDER BY tuple() AS SELECT hash FROM source")
	node.Query(t, "INSERT INTO source SELECT cityHash64(number) FROM numbers(1200000)")
	node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER default source")
	release := f.limitFreeSpace(diskbudget.GetReservedBytes(smallDiskBytes)-2<<20, f.Nodes...)
	_, err := node.Execute(t, client.Request{Query: "TRUNCATE TABLE source SETTINGS distributed_ddl_task_timeout = 5"})
	if !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Fatalf("the statement has the error %v, expected code 242 of the known issue", err)
	}
	release()
	node.MustExecuteWithRetries(t, client.Request{Query: "TRUNCATE TABLE source"})
	node.WaitForResult(t, "SELECT count() FROM copies", "1200000")
}

// OTHER-987.
func TestStatusDoesNotPromiseCatchUpOfFullReplica(t *testing.T) {
	t.Parallel()
	f := startFixtureOnSmallDisks(t, localcluster.Options{})
	release := f.limitFreeSpace(smallDiskBytes/4, f.Nodes[2])
	f.insertBatches(2)
	status := f.waitForProblem(admin.Degraded, "cannot fetch its missing parts")
	index := slices.IndexFunc(status.Problems, func(problem admin.Problem) bool {
		return problem.Node == f.Nodes[2].Name && strings.Contains(problem.Description, "to fetch, out of sync")
	})
	if index < 0 || !strings.Contains(status.Problems[index].Action, "cannot catch up") {
		t.Fatalf("the problems are %+v, expected that %s cannot catch up", status.Problems, f.Nodes[2].Name)
	}
	release()
	f.waitForHealth(admin.Healthy)
}

// HANG-982. The backup has 16 parts of 0.5 MB. The headroom of inserts is 4.8 MiB.
func TestRestoreThatDoesNotFitLeavesSpaceForInserts(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := startFixtureOnSmallDisks(t, localcluster.Options{Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: directory}}
	}})
	node := f.Nodes[0]
	f.createTable("ads.large")
	node.Query(t, "INSERT INTO ads.large SELECT toDate('2027-03-01') + number % 16, cityHash64(number) FROM numbers(1200000)")
	node.Query(t, "BACKUP TABLE ads.large TO Disk('local', 'large')")
	node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER default ads.large")
	release := f.limitFreeSpace(diskbudget.GetReservedBytes(smallDiskBytes)+7<<20, f.Nodes...)
	restore := client.Request{Query: "RESTORE TABLE ads.large AS ads.copy FROM Disk('local', 'large') SETTINGS receive_timeout = 30"}
	if _, err := node.Execute(t, restore); !errcode.Is(err, errcode.NotEnoughSpace) {
		t.Fatalf("the RESTORE has the error %v, expected code 243", err)
	}
	f.verifyContent()
	node.WaitForResult(t, "SELECT count() FROM system.tables WHERE startsWith(name, '_tmp_restore')", "0")
	release()
	node.MustExecuteWithRetries(t, restore)
	node.WaitForResult(t, "SELECT count() FROM ads.copy", "1200000")
}
