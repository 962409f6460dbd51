package query

import (
	"bytes"
	"context"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

// testCluster is one executor for each node, connected over loopback, with parts in memory.
type testCluster struct {
	t       testing.TB
	network *peertest.Network
	nodes   map[string]*testNode
	tables  map[string]*schema.Table
	store   *parttest.Store
}

type testNode struct {
	cluster    *testCluster
	name       string
	executor   *Executor
	partitions map[string][]*part.Partition // By table UUID.

	mutex sync.Mutex
	// intercept, if not nil, can change or refuse a snapshot.
	intercept    func(ctx context.Context, options part.ReadOptions, snapshot *part.Snapshot) error
	openCount    int // Snapshots that are not released.
	corruptPaths []string
}

func startCluster(t testing.TB, shardCount int) *testCluster {
	c := &testCluster{
		t: t, network: peertest.Start(t, shardCount), store: parttest.NewStore(part.CacheOptions{}),
		nodes: map[string]*testNode{}, tables: map[string]*schema.Table{},
	}
	for name, server := range c.network.Servers {
		node := &testNode{cluster: c, name: name, partitions: map[string][]*part.Partition{}}
		node.executor = New(Config{
			Topology: c.network.Topology, NodeName: name, PeerClient: c.network.Clients[name], PeerServer: server,
			Tables: node, OpenSnapshot: node.openSnapshot,
			RunFragment: func(ctx context.Context, _ Fragment, run func(context.Context) error) error { return run(ctx) },
		})
		node.executor.scheduler = scheduler.New(cores.Count()) // A shared queue would take one query of many shards for a flood.
		// A busy test machine must not cause a failover.
		node.executor.timing.unresponsiveDelay, node.executor.timing.stallDelay, node.executor.timing.heartbeatTimeout = time.Hour, time.Hour, time.Hour
		c.nodes[name] = node
	}
	return c
}

// FindVirtualTable provides system.node, whose one row is the name of the node.
func (n *testNode) FindVirtualTable(database, name string) *VirtualTable {
	if database != "system" || name != "node" {
		return nil
	}
	return &VirtualTable{
		Fields: []column.Field{{Name: "name", Type: column.String}, {Name: "hint", Type: column.String}},
		Read: func(_ context.Context, request VirtualRead, emit func(*column.Block) error) error {
			return emit(&column.Block{RowCount: 1, Vectors: []column.Vector{column.NewStrings(n.name), column.NewStrings(request.Equalities["name"])}})
		},
	}
}

func (n *testNode) Resolve(_ context.Context, database, name string) (*schema.Table, error) {
	if table := n.cluster.tables[name]; table != nil && database == "default" {
		return table, nil
	}
	return nil, errcode.New(errcode.UnknownTable, "table %s.%s does not exist", database, name)
}

func (n *testNode) setIntercept(intercept func(context.Context, part.ReadOptions, *part.Snapshot) error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.intercept = intercept
}

func (n *testNode) addOpenCount(delta int) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.openCount += delta
	return n.openCount
}

func (n *testNode) openSnapshot(ctx context.Context, tableUUID string, options part.ReadOptions) (*part.Snapshot, error) {
	snapshot := &part.Snapshot{
		Table: n.cluster.tables[strings.Split(tableUUID, "/")[0]], Partitions: n.partitions[tableUUID],
		Release: func() { n.addOpenCount(-1) },
		ReportCorrupt: func(file *part.File, _ error) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.corruptPaths = append(n.corruptPaths, file.Path())
		},
	}
	n.mutex.Lock()
	intercept := n.intercept
	n.mutex.Unlock()
	if intercept != nil {
		if err := intercept(ctx, options, snapshot); err != nil {
			return nil, err
		}
	}
	n.addOpenCount(1)
	return snapshot, nil
}

// checkReleased waits until no node has an open snapshot or reserved memory.
func (c *testCluster) checkReleased() {
	deadline := time.Now().Add(20 * time.Second)
	for name, node := range c.nodes {
		for node.addOpenCount(0) != 0 || node.executor.GetMemoryUsage() != 0 {
			if time.Now().After(deadline) {
				c.t.Fatalf("node %s has %d open snapshots and %d reserved bytes, expected none", name, node.addOpenCount(0), node.executor.GetMemoryUsage())
			}
			time.Sleep(time.Millisecond)
		}
	}
}

// blockCollector is a column.BlockWriter that keeps the rows.
type blockCollector struct {
	fields  []column.Field
	rows    *column.Block
	onBlock func() error // Optional.
}

func (c *blockCollector) WriteHeader(fields []column.Field) error {
	c.fields, c.rows = fields, column.NewBlock(fields)
	return nil
}

func (c *blockCollector) WriteBlock(block *column.Block) error {
	if c.rows.AppendRange(block, 0, block.RowCount); c.onBlock != nil {
		return c.onBlock()
	}
	return nil
}

func (c *blockCollector) WriteTotals(*column.Block) error { return nil }

var testParameters = map[string]string{"advertiser": "7", "since": "2027-03-02", "names": "['a','b']", "missing": `\N`}

func newRequest(text string) (Request, error) {
	statement, err := sql.Parse(text)
	if err != nil {
		return Request{}, err
	}
	query, ok := statement.(*sql.Select)
	if !ok {
		return Request{}, errcode.New(errcode.SyntaxError, "statement %T is not a SELECT", statement)
	}
	return Request{Select: query, Settings: settings.Default(), Parameters: testParameters}, nil
}

func (n *testNode) runInto(ctx context.Context, text string, output column.BlockWriter) (Statistics, error) {
	request, err := newRequest(text)
	if err != nil {
		return Statistics{}, err
	}
	return n.executor.Run(ctx, request, output)
}

// runFormatted returns the result of text in the named format.
func (n *testNode) runFormatted(text, formatName string) (string, Statistics, error) {
	var output bytes.Buffer
	writer, err := format.NewWriter(formatName, &output, format.WriterOptions{})
	require.NoError(n.cluster.t, err)
	statistics, err := n.runInto(n.cluster.t.Context(), text, writer)
	if err == nil {
		err = writer.Close(format.Statistics{})
	}
	return output.String(), statistics, err
}

var tableDefinition = regexp.MustCompile(`(?s)^CREATE TABLE (\w+) ENGINE = MergeTree PARTITION BY (.+?) ORDER BY \((.+?)\) AS\s+(SELECT.*)$`)

// createTable runs a statement that tableDefinition matches. Shard s gets every row whose number is s modulo
// the shard count. Replica r splits each partition into r+1 parts, as if the replicas were at different merges.
func (c *testCluster) createTable(definition string) {
	match := tableDefinition.FindStringSubmatch(strings.TrimSpace(definition))
	var source blockCollector
	_, err := c.nodes["s1r1"].runInto(c.t.Context(), match[4], &source)
	require.NoError(c.t, err)
	shards := c.network.Topology.InitialShards
	// Layouts are cached by UUID, so it has to identify the columns.
	table := &schema.Table{UUID: match[1] + "/" + match[4], Name: match[1], Version: 1, ShardCount: len(shards), PartitionBy: []string{match[2]}}
	for index, field := range source.fields {
		table.Columns = append(table.Columns, schema.Column{ID: schema.ColumnID(index + 1), Name: field.Name, Type: field.Type})
	}
	table.NextColumnID = schema.ColumnID(len(table.Columns) + 1)
	for name := range strings.SplitSeq(match[3], ", ") {
		table.SortKey = append(table.SortKey, table.FindColumn(name).ID)
	}
	c.tables[table.Name] = table
	for shard, replicas := range shards {
		var rows []uint32
		for row := shard; row < source.rows.RowCount; row += len(shards) {
			rows = append(rows, uint32(row))
		}
		for _, node := range replicas {
			c.nodes[node.Name].partitions[table.UUID] = c.buildPartitions(table, source.rows.Gather(rows), node.Replica+1)
		}
	}
}

func (c *testCluster) buildPartitions(table *schema.Table, block *column.Block, partCount int) []*part.Partition {
	compiled, err := layout.Get(table)
	require.NoError(c.t, err)
	splits, err := compiled.SplitByPartition(block)
	require.NoError(c.t, err)
	var partitions []*part.Partition
	for _, split := range splits {
		if split.Rows == nil {
			split.Rows = column.FillSequence(nil, block.RowCount)
		}
		var files []*part.File
		for rows := range slices.Chunk(split.Rows, len(split.Rows)/partCount+1) {
			files = append(files, c.store.Build(c.t, parttest.NewIdentity(table, 1, len(rows)), block.Gather(rows)))
		}
		partition := part.NewPartition(split.ID, files)
		partition.DeriveBounds = compiled.GetPartitionBounds
		partitions = append(partitions, partition)
	}
	return partitions
}

// createReferenceTables creates the tables of testdata/tables.sql, after replacer has changed its text.
func (c *testCluster) createReferenceTables(replacer *strings.Replacer) {
	script, err := os.ReadFile("testdata/tables.sql")
	require.NoError(c.t, err)
	for definition := range strings.SplitSeq(strings.TrimSuffix(replacer.Replace(string(script)), ";\n"), ";\n") {
		c.createTable(definition)
	}
}

func startReferenceCluster(t testing.TB, shardCount int) *testCluster {
	c := startCluster(t, shardCount)
	c.createReferenceTables(strings.NewReplacer())
	return c
}
