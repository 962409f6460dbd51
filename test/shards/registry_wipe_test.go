package shards

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
)

// The registry is wiped before replace-node, before the start of the successor, and after it. The replaced node has missed some inserts.
func TestReplacementBesideRegistryWipesKeepsRows(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	f.repeatAndExtend(5)
	f.waitUntilHealthy()
	clustertest.KillNodes(f.Nodes[2])
	f.repeatAndExtend(10)
	f.wipeRegistry()
	port := f.reservePorts(3)
	f.waitForCommand(fmt.Sprint("replace-node --name s1r3 --host 127.0.0.1 --base-port ", port), 0, "expects s1r3")
	f.repeatAndExtend(15)
	f.wipeRegistry()
	f.startSuccessor("s1r3", port)
	f.wipeRegistry()
	f.repeatAndExtend(20)
	f.waitUntilHealthy()

	clustertest.KillNodes(f.Nodes[1]) // The successor is now part of every quorum.
	f.wipeRegistry()
	f.repeatAndExtend(25)
	f.query("ALTER TABLE events ADD COLUMN added UInt8")
	successor := client.New(client.Options{Address: config.JoinAddress(config.LoopbackHost, port)})
	clustertest.WaitUntil(t, "the successor has each row once", func() error {
		response, err := successor.Execute(t.Context(), client.Request{Query: "SELECT count(), uniqExact(id, half) FROM events SETTINGS read_scope = 'replica'"})
		if err == nil && response.Text() != "50\t50" {
			t.Fatalf("result %q, expected 50 distinct rows", response.Text())
		}
		return err
	})
}

// The registry is wiped before the creation of the view, after it, and after its first archive. Every insert is repeated after each wipe.
func TestPopulateBesideRegistryWipesCountsEachRowOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Shards: 2})
	extendAndCheckView := func(insertCount int) {
		t.Helper()
		f.repeatAndExtend(insertCount)
		f.requireResult("SELECT count(), min(n), max(n) FROM (SELECT id, sum(n) AS n FROM counts GROUP BY id) SETTINGS select_sequential_consistency = 1",
			fmt.Sprint(insertCount, "\t2\t2"))
	}
	f.repeatAndExtend(5)
	f.waitUntilHealthy()
	clustertest.KillNodes(f.Nodes[2]) // It misses inserts, the view and two wipes.
	f.repeatAndExtend(10)
	f.wipeRegistry()
	const viewQuery = "SELECT id, count() AS n FROM events GROUP BY id"
	f.query("CREATE MATERIALIZED VIEW IF NOT EXISTS counts ENGINE = SummingMergeTree ORDER BY id POPULATE AS " + viewQuery)
	f.wipeRegistry()
	extendAndCheckView(15)
	clustertest.StartNodes(t, f.Nodes[2])
	f.query("ALTER TABLE counts MODIFY QUERY " + viewQuery) // It archives the rows so far.
	f.wipeRegistry()
	f.node = f.Nodes[2]
	extendAndCheckView(20)
	f.query("TRUNCATE TABLE events") // Only the archives have the rows from now on.
	f.wipeRegistry()
	f.requireResult("SELECT uniqExact(id), sum(n) FROM counts SETTINGS select_sequential_consistency = 1", "20\t40")
	f.waitUntilHealthy()
}
