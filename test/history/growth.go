package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	growingTableCount  = 3
	growingTablePrefix = "growing_"
	growingDefinition  = "(batch_id UInt64, value UInt64) ENGINE = ReplicatedMergeTree PARTITION BY batch_id % 2 ORDER BY value"
)

// growth is the workload of the tables that begin with one shard, and get the others one by one during the faults.
// Each batch has a token, and belongs to one of them. It is checked like a batch of the view.
type growth struct {
	*runner
	shardCount int
	batchCount atomic.Uint64
	stepCount  int // Only addShard uses it.
}

func (g *growth) getTable(batch uint64) string {
	return fmt.Sprint(g.database, ".", growingTablePrefix, batch%growingTableCount)
}

// growCluster creates the growing tables in a cluster of one shard, and then starts the other shards. The first
// permanent table gets those at once, so that its tokens have former homes throughout.
func (c *localCluster) growCluster(ctx context.Context, shardCount int) error {
	r := c.runner
	r.growth = &growth{runner: r, shardCount: shardCount}
	connection := client.New(c.Nodes[0].ClientOptions)
	defer connection.Close()
	execute := func(text string) error {
		return r.waitUntil(ctx, func() error {
			_, err := connection.Execute(ctx, client.Request{Query: text})
			return err
		})
	}
	statements := []string{"CREATE DATABASE IF NOT EXISTS " + r.database, "CREATE TABLE IF NOT EXISTS " + r.formatTableName(0) + " " + tableDefinition + queueClause}
	for index := range uint64(growingTableCount) {
		statements = append(statements, "CREATE TABLE IF NOT EXISTS "+r.growth.getTable(index)+" "+growingDefinition+queueClause)
	}
	for _, text := range statements {
		if err := execute(text); err != nil {
			return err
		}
	}
	if err := c.AddShards(ctx, shardCount); err != nil {
		return err
	}
	return execute(fmt.Sprintf("ALTER TABLE %s ADD SHARDS TO %d", r.formatTableName(0), shardCount))
}

func (g *growth) countSteps() int { return growingTableCount * (g.shardCount - 1) }

// addShard gives the next table one more shard, if that is due. The steps are spread over the first half of the run.
func (g *growth) addShard(ctx context.Context, random *rand.Rand) {
	if g.stepCount < g.countSteps() && g.getTime() > g.options.Duration/2*time.Duration(g.stepCount+1)/time.Duration(g.countSteps()) {
		_ = g.runNextStep(ctx, chooseItem(random, g.nodes)) // Check judges the reply.
	}
}

func (g *growth) runNextStep(ctx context.Context, target *node) error {
	text := fmt.Sprintf("ALTER TABLE %s ADD SHARDS TO %d", g.getTable(uint64(g.stepCount)), 2+g.stepCount/growingTableCount)
	_, err := g.sendStatement(ctx, target, Statement{Kind: Definition, Text: text})
	if err == nil {
		g.stepCount++
	}
	return err
}

func (g *growth) sendBatch(ctx context.Context, target *node, batch uint64) error {
	var rows strings.Builder
	for row := range uint64(viewBatchRows) {
		fmt.Fprintf(&rows, "%d\t%d\n", batch, computeViewValue(batch, row))
	}
	request := client.Request{Query: "INSERT INTO " + g.getTable(batch) + " FORMAT TSV", Data: []byte(rows.String()), Token: fmt.Sprint(growingTablePrefix, batch)}
	return g.sendCountedInsert(ctx, target, request, &g.history.GrowthInserts, batch)
}

// insertBatch sends a new batch, or an earlier one of any age, until it is saved.
func (g *growth) insertBatch(ctx context.Context, random *rand.Rand) {
	batch := g.batchCount.Load()
	if batch > 0 && random.IntN(2) == 0 {
		batch = 1 + random.Uint64N(batch)
	} else {
		batch = g.batchCount.Add(1)
	}
	for {
		if g.sendBatch(ctx, chooseItem(random, g.nodes), batch) == nil || !wait.Sleep(ctx, drawDuration(random, time.Second)) {
			return
		}
	}
}

func (g *growth) readBatches(ctx context.Context, target *node) error {
	var selects []string
	for index := range uint64(growingTableCount) {
		selects = append(selects, "SELECT batch_id, value FROM "+g.getTable(index))
	}
	query := "SELECT batch_id, count(), sum(value), uniqExact(value) FROM (" + strings.Join(selects, " UNION ALL ") + ") GROUP BY batch_id ORDER BY batch_id"
	return g.readCountedBatches(ctx, target, query, &g.history.GrowthReads, 0)
}

// checkFinalGrowth finishes the growth, and reads all batches before and after it repeats every token.
func (r *runner) checkFinalGrowth(ctx context.Context) error {
	g := r.growth
	if g == nil {
		return nil
	}
	var steps []func() error
	for range g.countSteps() - g.stepCount {
		steps = append(steps, func() error { return g.runNextStep(ctx, r.nodes[0]) })
	}
	readAll := func() error { return g.readBatches(ctx, r.nodes[0]) }
	steps = append(steps, readAll)
	for batch := range g.batchCount.Load() {
		steps = append(steps, func() error { return g.sendBatch(ctx, r.nodes[batch%uint64(len(r.nodes))], batch+1) })
	}
	for _, step := range append(steps, readAll) {
		if err := r.waitUntil(ctx, step); err != nil {
			return err
		}
	}
	return nil
}
