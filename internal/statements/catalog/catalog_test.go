//go:build pending_port

package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const createTable = "CREATE TABLE t (a UInt8) ORDER BY a"

func isCatalogGroup(group manifest.GroupID) bool { return group == manifest.CatalogGroup }

func (c *testCluster) getStartOptions(nodeName, tableUUID string) (options replica.StartOptions, isStarted bool) {
	c.withLock(func() { options, isStarted = c.startedGroups[nodeName][tableUUID] })
	options.TableVersion = 0 // It follows every statement.
	return options, isStarted
}

func TestEveryNodeSeesSuccessfulDDL(t *testing.T) {
	c := startTestCluster(t, 2)
	c.mustExecute("s2r1", createTable)
	c.mustExecute("s1r3", "ALTER TABLE t ADD COLUMN b UInt8")
	uuid := c.catalogs["s2r1"].ListTables()[0].UUID
	for name, catalog := range c.catalogs {
		if tables := catalog.ListTables(); len(tables) != 1 || tables[0].FindColumn("b") == nil {
			t.Errorf("node %s has the tables %+v", name, tables)
		}
		if options, _ := c.getStartOptions(name, uuid); options != (replica.StartOptions{IsNew: true}) {
			t.Errorf("node %s runs the group with %+v", name, options)
		}
	}
	c.mustExecute("s2r2", "DROP TABLE t")
	for name, catalog := range c.catalogs {
		if _, err := catalog.Resolve(t.Context(), "", "t"); !errcode.Is(err, errcode.UnknownTable) {
			t.Errorf("node %s: error %v, expected %s", name, err, errcode.UnknownTable)
		}
		if _, isStarted := c.getStartOptions(name, uuid); isStarted {
			t.Errorf("node %s still runs the dropped group", name)
		}
	}
}

func TestConcurrentStatementsEachApplyOnce(t *testing.T) {
	c := startTestCluster(t, 2)
	c.mustExecute("s1r1", createTable)
	c.withLock(func() { c.lostAnswerCount = 10 })
	nodes := c.Topology.ListNodes()
	const statementCount = 18
	if err := errors.Join(wait.RunAll(maximumConcurrentCalls, statementCount, func(index int) error {
		return c.execute(t.Context(), nodes[index%len(nodes)].Name, fmt.Sprintf("ALTER TABLE t ADD COLUMN c%d UInt8", index))
	})...); err != nil {
		t.Fatal(err)
	}
	table := c.catalogs["s1r1"].ListTables()[0]
	if count := c.countChanges(manifest.GroupID{Table: table.UUID, Shard: 2}); count != 1+statementCount || len(table.Columns) != 1+statementCount {
		t.Errorf("%d changes in the group, %d columns, expected %d", count, len(table.Columns), 1+statementCount)
	}
}

func TestStatementOnAllTablesSpansSeveralEntries(t *testing.T) {
	c := startTestCluster(t, 1)
	for index := range 6 {
		c.mustExecute("s1r1", fmt.Sprintf("CREATE TABLE t%d (a UInt8) ORDER BY a COMMENT '%s'", index, strings.Repeat("c", 100_000)))
	}
	c.mustExecute("s1r1", "SYSTEM STOP MERGES")
	for _, table := range c.catalogs["s1r2"].ListTables() {
		c.withLock(func() {
			if group := c.getManifest(manifest.GroupID{Table: table.UUID, Shard: 1}); !group.MergesStopped || group.Index() != 2 {
				t.Errorf("table %s: merges stopped %t after %d changes", table.Name, group.MergesStopped, group.Index())
			}
		})
	}
}

func TestPendingShardFinishesWithoutIssuingNode(t *testing.T) {
	c := startTestCluster(t, 3)
	c.mustExecute("s3r1", createTable)
	c.setUnavailable(func(group manifest.GroupID) bool { return group.Shard == 2 })
	uuid := c.catalogs["s3r1"].ListTables()[0].UUID
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- c.execute(ctx, "s3r1", "TRUNCATE t") }()
	waitUntil(t, "the other shards have logged the operation", func() bool {
		return c.countChanges(manifest.GroupID{Table: uuid, Shard: 1}) == 2 && c.countChanges(manifest.GroupID{Table: uuid, Shard: 3}) == 2
	})
	cancel()
	if err := <-result; !errcode.Is(err, errcode.Unfinished) || !strings.Contains(err.Error(), "pending in shard 2,") {
		t.Fatalf("error %v, expected one that names shard 2", err)
	}
	c.crashNode("s3r1")
	c.setUnavailable(nil)
	waitUntil(t, "the operation is pruned", func() bool {
		// A copy from before the statement has no pending operation either.
		state := c.catalogs["s3r2"].GetState()
		table := state.FindTableByUUID(uuid)
		return table != nil && table.Definition.Version > 1 && state.ListPendingTables() == nil
	})
	if count := c.countChanges(manifest.GroupID{Table: uuid, Shard: 2}); count != 2 {
		t.Errorf("shard 2 has logged %d changes, expected 2", count)
	}
}

func TestOutageNeverLooksLikeUnknownTable(t *testing.T) {
	c := startTestCluster(t, 2)
	c.mustExecute("s1r1", createTable)
	c.crashNode("s2r3")
	c.mustExecute("s1r1", "CREATE TABLE missed (a UInt8) ORDER BY a")
	c.setUnavailable(isCatalogGroup)
	restarted := c.startNode("s2r3")
	for _, name := range []string{"t", "missed"} {
		table, err := restarted.Resolve(t.Context(), "", name)
		if err != nil {
			t.Fatal(err)
		}
		if options, isStarted := c.getStartOptions("s2r3", table.UUID); !isStarted || options != (replica.StartOptions{}) {
			t.Errorf("table %s: started %t with %+v, expected a recovering group", name, isStarted, options)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := restarted.Resolve(ctx, "", "absent"); !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Errorf("error %v, expected %s", err, errcode.TableIsReadOnly)
	}
}

func TestEmptiedCatalogGroupAdoptsPersistedCopy(t *testing.T) {
	c := startTestCluster(t, 2)
	c.mustExecute("s1r1", createTable)
	c.mustExecute("s1r1", "CREATE TABLE dropped (a UInt8) ORDER BY a")
	droppedUUID := c.catalogs["s1r1"].ListTables()[0].UUID
	c.mustExecute("s1r1", "DROP TABLE dropped")
	for _, node := range c.Topology.ListNodes() {
		if c.crashNode(node.Name); node.Shard == 1 {
			delete(c.disks, node.Name)
		}
	}
	c.withLock(func() { delete(c.manifests, manifest.CatalogGroup) })
	for _, node := range c.Topology.GetReplicas(1) {
		c.startNode(node.Name)
	}
	if _, err := c.catalogs["s1r1"].confirm(t.Context()); err == nil || !strings.Contains(err.Error(), "copies of shard 2") {
		t.Fatalf("error %v, expected a wait for shard 2", err)
	}
	c.startNode("s2r1")
	c.startNode("s2r2")
	c.mustExecute("s1r2", "ALTER TABLE t ADD COLUMN b UInt8")
	if state := c.catalogs["s1r3"].GetState(); len(state.ListTables()) != 1 || !state.IsDropped(droppedUUID) {
		t.Errorf("records after adoption: %s", state.Records)
	}
}

func TestDeltaHoldsOnlyChangesAndDetectsGaps(t *testing.T) {
	makeState := func(version uint64, keys ...string) *ddl.State {
		state := &ddl.State{Version: version, Records: ddl.Records{}}
		for _, key := range keys {
			state.Records[key] = []byte("1")
		}
		return state
	}
	first, skipped, last := makeState(1, "kept", "deleted"), makeState(2, "kept", "transient"), makeState(3, "kept", "added")
	source := newLocalCopy(first).advance(last)
	update := source.makeDelta(first.Version)
	if records, ok := update.apply(first.Records); !ok || len(update.Records) != 2 || !cmp.Equal(records, last.Records) {
		t.Errorf("delta %+v gave %s", update, records)
	}
	update = source.makeDelta(skipped.Version)
	if records, ok := update.apply(skipped.Records); ok {
		t.Errorf("a delta over a skipped version gave %s", records)
	}
}

func TestCorruptFileIsFetchedAgain(t *testing.T) {
	c := startTestCluster(t, 1)
	c.mustExecute("s1r1", createTable)
	c.crashNode("s1r2")
	file, err := c.disks["s1r2"].Create("/"+fileName, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write([]byte("damaged"))
	}
	if err != nil {
		t.Fatal(err)
	}
	restarted := c.startNode("s1r2")
	if _, err := restarted.Resolve(t.Context(), "", "t"); err != nil {
		t.Fatal(err)
	}
	if records, err := readFile(c.disks["s1r2"], "/"); err != nil || !cmp.Equal(records, restarted.GetState().Records) {
		t.Errorf("persisted records %s, error %v", records, err)
	}
}
