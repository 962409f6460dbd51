package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/workload"
)

// insertCostCase sends its batchCount bodies again under new tokens until it has made insertCount inserts.
type insertCostCase struct {
	name string
	ingestCase
	insertCount, connectionCount int
	// gzipEngine, if not empty, makes the case send gzip without tokens, into a table of its own with that engine.
	gzipEngine string
}

// The cases share one cluster and their tables. Those with many tables come last, because idle tables cost CPU time.
var insertCostCases = []insertCostCase{
	{"serial", newEventCase(5000, 100, 1, 1), 300, 1, ""},
	{"30-partitions", newEventCase(10_000, 20, 30, 1), 100, 16, ""},
	{"1-table", newEventCase(1000, 600, 1, 1), 3000, 16, ""},
	{"100-rows", newEventCase(100, 600, 1, 1), 10_000, 16, ""},
	{"gzip-json", newJSONCase(), 150, 16, "MergeTree"},
	{"gzip-json-dedup", newJSONCase(), 150, 16, "ReplicatedMergeTree"},
	{"200-tables", newEventCase(1000, 600, 1, 200), 600, 16, ""},
	{"200-tables-long", newEventCase(1000, 600, 1, 200), 3000, 16, ""},
}

func newEventCase(batchRows, batchCount, partitionCount, tableCount int) ingestCase {
	return ingestCase{
		shape: eventShape, format: "Native", batchRows: batchRows, batchCount: batchCount, partitionCount: partitionCount, tableCount: tableCount,
	}
}

func newJSONCase() ingestCase {
	c := newEventCase(10_000, 150, 1, 1)
	c.format = "JSONEachRow"
	return c
}

// getTableName replaces that of the ingestCase.
func (c insertCostCase) getTableName(batchIndex int) string {
	return c.ingestCase.getTableName(batchIndex) + c.gzipEngine
}

func (c insertCostCase) createRequest(index int, body []byte) client.Request {
	request := client.Request{Query: fmt.Sprintf("INSERT INTO %s FORMAT %s", c.getTableName(index), c.format), Data: body, Token: fmt.Sprint(c.name, index)}
	if c.gzipEngine != "" {
		request.Token, request.ContentEncoding = "", "gzip"
	}
	return request
}

func compressGzip(body []byte) ([]byte, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(body)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

func newInsertCostCommand(flags *commonFlags) *cobra.Command {
	return &cobra.Command{
		Use: "insert-cost", Short: "Measure the CPU time and the latency of one small insert", Args: cobra.NoArgs, RunE: flags.wrap(runInsertCost),
	}
}

func runInsertCost(ctx context.Context, env environment) error {
	var s systems
	if err := s.startCluster(ctx, localcluster.Options{Binary: env.binary, Directory: filepath.Join(env.directory, "insert-cost"), NodeCores: 2}); err != nil {
		return err
	}
	defer s.cluster.Stop()
	table := startTable(16, "Case", "CPU ms", "etcd ms", "p50 ms", "p99 ms")
	for _, c := range insertCostCases {
		if !env.isSelected(c.name) {
			continue
		}
		if err := c.measure(ctx, &s, env.seed, table); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return nil
}

// measure charges all processes up to the last acknowledgement.
func (c insertCostCase) measure(ctx context.Context, s *systems, seed uint64, table resultTable) error {
	for index := range c.tableCount {
		statement := fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s %s ENGINE = %s %s",
			c.getTableName(index), c.shape.columns, cmp.Or(c.gzipEngine, "MergeTree"), workload.EventKeys)
		if _, err := s.queryLodestone(ctx, statement); err != nil {
			return err
		}
	}
	bodies, err := c.encodeBodies(seed)
	for index := 0; index < len(bodies) && c.gzipEngine != "" && err == nil; index++ {
		bodies[index], err = compressGzip(bodies[index])
	}
	if err != nil {
		return err
	}
	if _, err := s.waitForLodestoneMerges(ctx); err != nil {
		return err
	}
	startNodeCPU, startCoordinatorCPU, err := s.readLodestoneCPU()
	if err != nil {
		return err
	}
	latencies := make([]time.Duration, c.insertCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.connectionCount)
	for index := range latencies {
		group.Go(func() error {
			start := time.Now()
			_, err := s.execute(ctx, index, c.createRequest(index, bodies[index%len(bodies)]))
			latencies[index] = time.Since(start)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	nodeCPU, coordinatorCPU, err := s.readLodestoneCPU()
	coordinatorCPU -= startCoordinatorCPU
	slices.Sort(latencies)
	toMilliseconds := func(duration time.Duration) float64 { return duration.Seconds() * 1e3 }
	count := time.Duration(c.insertCount)
	table.printRow("%s|%.2f|%.2f|%.1f|%.1f", c.name, toMilliseconds((nodeCPU-startNodeCPU+coordinatorCPU)/count), toMilliseconds(coordinatorCPU/count),
		toMilliseconds(latencies[count/2]), toMilliseconds(latencies[count*99/100]))
	return err
}
