package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/migration"
)

const createTable = "CREATE TABLE t (a UInt8) ORDER BY a"

func (c *testCluster) getStartOptions(nodeName, tableUUID string) (options replica.StartOptions, isStarted bool) {
	c.withLock(func() { options, isStarted = c.startedGroups[nodeName][tableUUID] })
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
		if options, _ := c.getStartOptions(name, uuid); !options.IsNew || !options.Table.IsStarted || options.Table.FenceVersion != 2 {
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
	if table.Version != 1+statementCount || len(table.Columns) != 1+statementCount {
		t.Errorf("version %d with %d columns, expected %d", table.Version, len(table.Columns), 1+statementCount)
	}
}

func TestOperationsAreStoredWithoutDefinitions(t *testing.T) {
	c := startTestCluster(t, 1)
	for index := range 12 {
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
	entries := c.catalogs["s1r1"].current.Load().lastEntries
	if sizeBytes := len(entries[len(entries)-1]); sizeBytes > 4096 {
		t.Errorf("the entry has %d bytes", sizeBytes)
	}
}

func TestGroupAheadOfCatalogNeedsHigherGeneration(t *testing.T) {
	c := startTestCluster(t, 1)
	c.mustExecute("s1r1", createTable)
	catalog := c.catalogs["s1r1"]
	group := manifest.GroupID{Table: catalog.ListTables()[0].UUID, Shard: 1}
	abandonDDL := func(isDryRun bool) []string {
		report, err := catalog.Restore(t.Context(), shard.RestoreOptions{AbandonDDL: true, DryRun: isDryRun})
		require.NoError(t, err)
		return report.AbandonedDDL
	}
	if abandoned := abandonDDL(false); abandoned != nil {
		t.Fatalf("a healthy catalog gives up %q", abandoned)
	}
	abandonedVersion := getClockGeneration(time.Now().Add(time.Hour))<<32 + 5
	c.withLock(func() { c.getManifest(group).Version, c.getManifest(group).GenerationID = abandonedVersion, 1 })
	require.Contains(t, fmt.Sprint(catalog.checkGroupVersion(t.Context(), group, 2)), "--abandon-ddl")
	if abandonDDL(true) == nil || abandonDDL(false) == nil {
		t.Fatal("the dry run or the restore forces no generation")
	}
	c.mustExecute("s1r1", "SYSTEM STOP MERGES")
	c.withLock(func() {
		if logged := c.getManifest(group); !logged.MergesStopped {
			t.Errorf("the group has not logged the statement: version %d, expected more than %d", logged.Version, abandonedVersion)
		}
	})
}

func TestUnfinishedDropIsNotRetryable(t *testing.T) {
	c := startTestCluster(t, 3)
	c.mustExecute("s3r1", createTable)
	c.withLock(func() { c.unavailableShard = 2 })
	c.mustExecute("s3r1", "CREATE TABLE IF NOT EXISTS t (a UInt8) ORDER BY a") // It needs no shard.
	uuid := c.catalogs["s3r1"].ListTables()[0].UUID
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- c.execute(ctx, "s3r1", "TRUNCATE t") }()
	waitUntil(t, "the other shards have logged the operation", func() (hasLogged bool) {
		c.withLock(func() {
			hasLogged = c.getManifest(manifest.GroupID{Table: uuid, Shard: 1}).Version+c.getManifest(manifest.GroupID{Table: uuid, Shard: 3}).Version == 4
		})
		return hasLogged
	})
	cancel()
	err := <-result
	if !errcode.Is(err, errcode.Unfinished) || errcode.IsRetryable(err) || !regexp.MustCompile("pending in shard 2,.*do not reload").MatchString(err.Error()) {
		t.Fatalf("error %v, expected one that names shard 2 and is not retryable", err)
	}
}

func TestOutageNeverLooksLikeUnknownTable(t *testing.T) {
	c := startTestCluster(t, 3)
	c.mustExecute("s1r1", createTable)
	c.crashNode("s2r3")
	c.mustExecute("s1r1", "CREATE TABLE missed (a UInt8) ORDER BY a")
	for _, name := range []string{"s1r1", "s1r2", "s3r1", "s3r2"} {
		c.crashNode(name)
	}
	restarted := c.startNode("s2r3")
	for _, name := range []string{"t", "missed"} {
		table, err := restarted.Resolve(t.Context(), "", name)
		if err != nil {
			t.Fatal(err)
		}
		if options, isStarted := c.getStartOptions("s2r3", table.UUID); !isStarted || options.IsNew {
			t.Errorf("table %s: started %t with %+v, expected a recovering group", name, isStarted, options)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := restarted.Resolve(ctx, "", "absent"); !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Errorf("error %v, expected %s", err, errcode.TableIsReadOnly)
	}
}

func TestCorruptFilesAreFetchedAgain(t *testing.T) {
	for _, name := range []string{logFile, voteFile} {
		c := startTestCluster(t, 1)
		c.mustExecute("s1r1", createTable)
		c.crashNode("s1r2")
		require.NoError(t, durable.WriteFile(c.disks["s1r2"], "/"+name, []byte("damaged")))
		restarted := c.startNode("s1r2")
		waitUntil(t, "the node has caught up", restarted.IsReady)
		persisted, err := (&files{fs: c.disks["s1r2"], directory: "/"}).readLog()
		if expected := c.catalogs["s1r1"].current.Load().history.GetHead(); err != nil || persisted.history.GetHead() != expected {
			t.Errorf("after the corruption of %s: persisted head %s, expected %s; error %v", name, persisted.history.GetHead(), expected, err)
		}
	}
}

func TestUnknownFormatStopsNodeAndStays(t *testing.T) {
	encodeLog := func(change string) []byte {
		entry := consensus.EncodeEntry(consensus.Entry{Change: []byte(change)})
		return append(binary.LittleEndian.AppendUint32(nil, uint32(len(entry.Data))), entry.Data...)
	}
	c := startTestCluster(t, 1)
	for _, test := range []struct {
		name         string
		content      []byte
		expectedText string
	}{
		{logFile, encodeLog(`{"views": []}`), `"views"`},
		{logFile, encodeLog(`{"tables": [{"definition": {"unknown_field": []}}]}`), `"unknown_field"`},
		{logFile, encodeLog(`{"operations": {"u": [{"version": 2, "kind": 99}]}}`), "kind 99"},
		{voteFile, manifest.EncodeValue(map[int]int{99: 1}), voteFile},
		{migration.FileName, manifest.EncodeValue(migration.Records{"view/v": []byte("{}")}), `"view"`},
	} {
		c.crashNode("s1r2")
		c.disks["s1r2"] = vfs.NewCrashableMem()
		require.NoError(t, durable.WriteFile(c.disks["s1r2"], "/"+test.name, bytes.Clone(test.content)))
		if _, err := c.openCatalog("s1r2"); !errors.Is(err, manifest.ErrUnknownVersion) || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("error %v, expected an unknown format with %s", err, test.expectedText)
		}
		if content, _ := (&files{fs: c.disks["s1r2"], directory: "/"}).readFile(test.name); !bytes.Equal(content, test.content) {
			t.Errorf("%s has changed", test.name)
		}
	}
}

func TestWitnessOfAnotherHistoryOrReleaseStays(t *testing.T) {
	foreign := startTestCluster(t, 1)
	foreign.mustExecute("s1r1", createTable)
	witness, _ := foreign.ReadWitness(t.Context(), "")
	for expectedText, value := range map[string][]byte{"of another history": witness.Value, "unknown format": manifest.EncodeValue(map[int]int{99: 1})} {
		c := startTestCluster(t, 1)
		c.withLock(func() { c.etcd.witness = registry.StampedValue{Value: value, Stamp: witness.Stamp} })
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		err := c.execute(ctx, "s1r1", createTable)
		cancel()
		if !errcode.Is(err, errcode.TableIsReadOnly) {
			t.Errorf("error %v, expected a refusal", err)
		}
		if err := c.catalogs["s1r2"].CheckHealth(t.Context()).WriteError; err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("write error %v, expected %q", err, expectedText)
		}
		if actual, _ := c.ReadWitness(t.Context(), ""); !bytes.Equal(actual.Value, value) {
			t.Errorf("the witness (%s) was replaced", expectedText)
		}
	}
}

func TestMigrationOfCatalogAboveRequestLimit(t *testing.T) {
	const databaseCount = 50
	records := migration.Records{"version": []byte("9")}
	for index := range databaseCount {
		records[fmt.Sprint("database/d", index)] = fmt.Appendf(nil, `{"name": "d%d", "comment": "%s"}`, index, strings.Repeat("c", 100_000))
	}
	c := startTestCluster(t, 1)
	for name := range c.catalogs {
		c.crashNode(name)
		c.disks[name] = vfs.NewCrashableMem()
		require.NoError(t, durable.WriteFile(c.disks[name], "/"+migration.FileName, manifest.EncodeValue(records)))
	}
	c.withLock(func() { c.etcd = simulatedEtcd{} })
	for _, node := range c.Topology.ListNodes() {
		c.startNode(node.Name)
	}
	waitUntil(t, "the catalog is migrated", c.catalogs["s1r2"].IsReady)
	c.mustExecute("s1r2", createTable)
	if count := len(c.catalogs["s1r2"].GetState().ListDatabases()); count != databaseCount+2 {
		t.Errorf("%d databases, expected %d", count, databaseCount+2)
	}
}
