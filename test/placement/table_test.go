package placement

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	columns           = "(batch UInt32, bucket UInt8, value UInt64)"
	defaultDefinition = columns + " ENGINE = ReplicatedMergeTree PARTITION BY bucket ORDER BY batch"
	// A batch has one row in each of the partitions 0 and 1.
	partitionCount = 2
	selectRows     = "SELECT batch, bucket, value FROM $table"
	sequential     = " SETTINGS select_sequential_consistency = 1"
	replicaScope   = sequential + ", read_scope = 'replica'"
)

type row struct{ Batch, Bucket, Value int }

func makeRow(batch, bucket int) row { return row{batch, bucket, 10*batch + bucket} }

// table is one table, and the client's record of the rows that it must have. In statements, $table stands for its name.
type table struct {
	*fixture
	name, uuid string
	expected   map[row]bool
}

func (f *fixture) createTable(name, definition string) *table {
	f.t.Helper()
	created := &table{fixture: f, name: name, expected: map[row]bool{}}
	created.query(1, "CREATE TABLE $table "+cmp.Or(definition, defaultDefinition))
	created.uuid = created.query(1, "SELECT uuid FROM system.tables WHERE name = '$table'")
	created.verifyReplicas()
	return created
}

// listBatches returns four batches, from number first, for each of homes. The hundreds of a batch are the home of its token.
func listBatches(first int, homes ...int) (batches []int) {
	for _, home := range homes {
		for offset := range 4 {
			batches = append(batches, 100*home+first+offset)
		}
	}
	return batches
}

func findToken(batch int) string {
	for suffix := 0; ; suffix++ {
		token := fmt.Sprintf("batch-%d-%d", batch, suffix)
		if (manifest.ShardLayout{HomeCount: homeCount}).GetHome(xxh3.HashString128("token:"+token).Bytes()) == batch/100 {
			return token
		}
	}
}

func (x *table) buildRequest(statement string) client.Request {
	return client.Request{Query: strings.ReplaceAll(statement, "$table", x.name), Settings: map[string]string{}}
}

func (x *table) query(shard int, statement string) string {
	x.t.Helper()
	return x.queryNode(x.getNode(shard), statement)
}

func (x *table) queryNode(node *clustertest.Node, statement string) string {
	x.t.Helper()
	return node.MustExecuteWithRetries(x.t, x.buildRequest(statement)).Text()
}

func (x *table) requireResult(statement, expected string) {
	x.t.Helper()
	if actual := x.query(1, statement+sequential); actual != expected {
		x.t.Fatalf("%s: %q, expected %q", statement, actual, expected)
	}
}

// runDDL runs statement through shard 1. It can stay pending in a shard that is down.
func (x *table) runDDL(statement string) {
	x.t.Helper()
	if !slices.ContainsFunc(x.Nodes, func(node *clustertest.Node) bool { return !node.IsRunning() }) {
		x.query(1, statement)
		return
	}
	request := x.buildRequest(statement)
	request.Settings["distributed_ddl_task_timeout"] = "1"
	_, err := x.getNode(1).ExecuteWithRetries(x.t, request)
	if !errcode.Is(err, errcode.Unfinished) || !strings.Contains(err.Error(), "pending in shard") {
		require.NoError(x.t, err)
	}
}

// removePartition runs verb, which is DROP or DETACH.
func (x *table) removePartition(verb string, bucket int) {
	x.t.Helper()
	x.runDDL(fmt.Sprintf("ALTER TABLE $table %s PARTITION %d", verb, bucket))
	maps.DeleteFunc(x.expected, func(r row, _ bool) bool { return r.Bucket == bucket })
}

func (x *table) truncateTable() {
	x.t.Helper()
	x.runDDL("TRUNCATE TABLE $table")
	clear(x.expected)
}

// insertOption changes the request of a batch.
type insertOption func(*client.Request)

func omitToken(request *client.Request) { request.Token = "" }

func setForeground(request *client.Request) { request.Settings["distributed_foreground_insert"] = "1" }

// addField supplies the field extra, which is skipped unless the table has that column.
func addField(request *client.Request) {
	request.Data = []byte(strings.ReplaceAll(string(request.Data), "}", `,"extra":1}`))
}

// changeValues makes the insert conflict with the batch whose token it has.
func changeValues(request *client.Request) {
	request.Data = []byte(strings.ReplaceAll(string(request.Data), `"value":`, `"value":77`))
}

func (x *table) buildInsert(batch int, options ...insertOption) client.Request {
	request := x.buildRequest("INSERT INTO $table FORMAT JSONEachRow")
	request.Token = findToken(batch)
	for bucket := range partitionCount {
		request.Data = fmt.Appendf(request.Data, `{"batch":%d,"bucket":%d,"value":%d}`+"\n", batch, bucket, makeRow(batch, bucket).Value)
	}
	for _, apply := range options {
		apply(&request)
	}
	return request
}

// insertBatches saves each of batches through a node of shard, and returns how many were marked as duplicates.
func (x *table) insertBatches(shard int, batches []int, options ...insertOption) (duplicateCount int) {
	x.t.Helper()
	for _, batch := range batches {
		if x.getNode(shard).MustExecuteWithRetries(x.t, x.buildInsert(batch, options...)).Duplicate {
			duplicateCount++
		}
		x.expectBatch(batch)
	}
	return duplicateCount
}

func (x *table) expectBatch(batch int) {
	for bucket := range partitionCount {
		x.expected[makeRow(batch, bucket)] = true
	}
}

// requireDuplicates retries batches through every shard.
func (x *table) requireDuplicates(batches []int, options ...insertOption) {
	x.t.Helper()
	x.requireRows()
	for shard := 1; shard <= x.countShards(); shard++ {
		if count := x.insertBatches(shard, batches, append(options, setForeground)...); count != len(batches) {
			x.t.Fatalf("%d of the retries of %v through shard %d are duplicates, expected all", count, batches, shard)
		}
	}
}

func (x *table) parseRows(text string) (rows []row) {
	x.t.Helper()
	for line := range strings.Lines(text) {
		var r row
		_, err := fmt.Sscan(line, &r.Batch, &r.Bucket, &r.Value)
		require.NoError(x.t, err)
		rows = append(rows, r)
	}
	return rows
}

func (x *table) compareRows(source string, actual []row) {
	x.t.Helper()
	compare := func(a, b row) int { return cmp.Or(a.Batch-b.Batch, a.Bucket-b.Bucket, a.Value-b.Value) }
	slices.SortFunc(actual, compare)
	if difference := gocmp.Diff(slices.SortedFunc(maps.Keys(x.expected), compare), actual); difference != "" {
		x.t.Fatalf("rows of %s (-expected +actual):\n%.2000s", source, difference)
	}
}

// requireRows compares one query of all shards with the record. Only that query waits for pending inserts.
func (x *table) requireRows() {
	x.t.Helper()
	x.compareRows("the table", x.parseRows(x.query(1, selectRows+sequential)))
}

// requireConsistentRead sends one query with settings through shard. A result must have no row twice, and be complete unless it is stale.
func (x *table) requireConsistentRead(shard int, settings string) {
	x.t.Helper()
	result, err := x.getNode(shard).Execute(x.t, x.buildRequest(selectRows+" SETTINGS "+settings))
	if client.IsRetryable(err) {
		return
	}
	require.NoError(x.t, err)
	rows, isSeen := x.parseRows(result.Text()), map[row]bool{}
	for _, r := range rows {
		if isSeen[r] {
			x.t.Fatalf("with %s, the result has %+v twice", settings, r)
		}
		isSeen[r] = true
	}
	if !result.Stale {
		x.compareRows("an unmarked result with "+settings, rows)
	}
}

func (x *table) syncReplicas(nodes ...*clustertest.Node) {
	x.t.Helper()
	var syncs errgroup.Group
	for _, node := range nodes {
		syncs.Go(func() error {
			_, err := node.ExecuteWithRetries(x.t, x.buildRequest("SYSTEM SYNC REPLICA $table"))
			return err
		})
	}
	require.NoError(x.t, syncs.Wait())
}

// verifyReplicas waits for DDL and salvage. The first, second and third replicas of the shards must then each add up to the record.
func (x *table) verifyReplicas() {
	x.t.Helper()
	x.query(1, "SYSTEM SYNC REPLICA ON CLUSTER main $table")
	x.requireRows()
	for replica := range 3 {
		var rows []row
		for shard := 1; shard <= x.countShards(); shard++ {
			rows = append(rows, x.parseRows(x.queryNode(x.getShard(shard)[replica], selectRows+replicaScope))...)
		}
		x.compareRows(fmt.Sprintf("replica %d of each shard", replica+1), rows)
	}
}

// listFiles returns the paths that match pattern in the table's directory on node.
func (x *table) listFiles(node *clustertest.Node, pattern string) []string {
	x.t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "tables", x.uuid, "parts", pattern))
	require.NoError(x.t, err)
	return paths
}

const pendingFilePattern = "~*.part"

// requirePendingFiles proves that a scenario has caused a handoff.
func (x *table) requirePendingFiles() {
	x.t.Helper()
	clustertest.WaitUntil(x.t, "an insert is pending", func() error {
		if !slices.ContainsFunc(x.Nodes, func(node *clustertest.Node) bool { return x.listFiles(node, pendingFilePattern) != nil }) {
			return fmt.Errorf("no node has a file %s", pendingFilePattern)
		}
		return nil
	})
}

// handOffBatches is insertBatches during the outage of a home or owner of the batches.
func (x *table) handOffBatches(shard int, batches []int, options ...insertOption) {
	x.t.Helper()
	x.insertBatches(shard, batches, options...)
	x.requirePendingFiles()
}
