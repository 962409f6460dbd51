package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

const (
	viewSourceName, viewTargetName = "view_source", "view_target"
	viewBatchRows                  = 6
	// The rows of a batch are in the partitions 0 and 1, which stay, or in 2 and 3, which are dropped, or in 4 and 5, which expire.
	viewSourceDefinition = `(batch_id UInt64, partition_key UInt8, value UInt64) ENGINE = ReplicatedMergeTree PARTITION BY partition_key ORDER BY value
		TTL toDateTime(if(partition_key < 4, 4000000000, 1000000000))`
	viewTargetDefinition = `(batch_id UInt64, row_count UInt64, total UInt64, distinct_values AggregateFunction(uniqExact, UInt64))
		ENGINE = ReplicatedSummingMergeTree PARTITION BY batch_id % 2 ORDER BY batch_id`
	viewSourceDrop = viewSourceName + " DROP PARTITION 2, DROP PARTITION 3"
	viewQuery      = "SELECT batch_id, count() AS row_count, sum(value) AS total, uniqExactState(value) AS distinct_values FROM %s GROUP BY batch_id"
	// projectionDefinition answers the reads of a permanent table that verify no added column.
	projectionDefinition = "fragments (SELECT batch_id, partition_key, count(), countIf(payload != toString(value)), sum(value) GROUP BY batch_id, partition_key)"
)

// ViewInsert is one attempt to insert a batch into the source of the materialized view, or into a growing table.
type ViewInsert struct {
	Operation
	Batch uint64
}

// ViewRead is a read of the view's target, or of the growing tables, from FirstBatch on.
type ViewRead struct {
	Operation
	FirstBatch uint64
	// Exact holds the batches that the answer counts once, in order, and Wrong all others that it has.
	Exact, Wrong []uint64
	// Doubled holds those of Wrong with more rows than distinct values, which no void explains.
	Doubled []uint64 `json:",omitempty"`
}

// hasViews is false where no operator restores their tables, or a node can lack them.
func (r *runner) hasViews() bool { return r.hasStreams() }

// listRollupDefinitions leaves the first permanent table without a projection.
func (r *runner) listRollupDefinitions() (statements []string) {
	for index, source := range r.tables {
		if index > 0 && !r.options.IsFromVersion3 {
			statements = append(statements, "ALTER TABLE "+source.name+" ADD PROJECTION IF NOT EXISTS "+projectionDefinition)
		}
	}
	if !r.hasViews() {
		return statements
	}
	source, target := r.database+"."+viewSourceName, r.database+"."+viewTargetName
	return append(statements, "CREATE TABLE IF NOT EXISTS "+source+" "+viewSourceDefinition+queueClause, "CREATE TABLE IF NOT EXISTS "+target+" "+viewTargetDefinition,
		"CREATE MATERIALIZED VIEW IF NOT EXISTS "+r.database+".view TO "+target+" AS "+fmt.Sprintf(viewQuery, source))
}

func computeViewValue(batch, row uint64) uint64 { return batch*viewBatchRows + row }

// insertViewBatch repeats its batch after an error, and sometimes after a success. A drop between two attempts makes the source refuse the second.
func (r *runner) insertViewBatch(ctx context.Context, random *rand.Rand) {
	batch := r.viewBatchCount.Add(1)
	var rows strings.Builder
	for row := range uint64(viewBatchRows) {
		fmt.Fprintf(&rows, "%d\t%d\t%d\n", batch, batch%3*2+row%2, computeViewValue(batch, row))
	}
	request := client.Request{Query: "INSERT INTO " + r.database + "." + viewSourceName + " FORMAT TSV", Data: []byte(rows.String()), Token: fmt.Sprint(batch)}
	for {
		err := r.sendCountedInsert(ctx, chooseItem(random, r.nodes), request, &r.history.ViewInserts, batch)
		if errcode.Is(err, errcode.BadArguments) || err == nil && random.IntN(3) > 0 || !wait.Sleep(ctx, drawDuration(random, time.Second)) {
			return
		}
	}
}

// sendCountedInsert makes one attempt of batch, and appends it to inserts.
func (r *runner) sendCountedInsert(ctx context.Context, target *node, request client.Request, inserts *[]ViewInsert, batch uint64) error {
	insert := ViewInsert{Operation: r.beginOperation(target.Name, false), Batch: batch}
	replace := appendRecord(&r.recorder, inserts, insert)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result, err := target.http.Execute(ctx, request)
	r.finishOperation(ctx, &insert.Operation, err, isInsertRefusal)
	insert.IsQueued = err == nil && result.Queued
	replace(insert)
	return err
}

func (r *runner) readView(ctx context.Context, target *node, firstBatch uint64) error {
	return r.readCountedBatches(ctx, target, fmt.Sprintf("SELECT batch_id, sum(row_count), sum(total), uniqExactMerge(distinct_values) "+
		"FROM %s.%s WHERE batch_id >= %d GROUP BY batch_id ORDER BY batch_id", r.database, viewTargetName, firstBatch), &r.history.ViewReads, firstBatch)
}

// readCountedBatches appends the result of query to reads. That has the row count, the sum and the distinct values of each batch from firstBatch.
func (r *runner) readCountedBatches(ctx context.Context, target *node, query string, reads *[]ViewRead, firstBatch uint64) error {
	read := ViewRead{FirstBatch: firstBatch}
	numbers := r.queryNumbers(ctx, target, &read.Operation, query)
	for ; len(numbers) >= 4; numbers = numbers[4:] {
		batch := numbers[0]
		total := viewBatchRows * (computeViewValue(batch, 0) + computeViewValue(batch, viewBatchRows-1)) / 2
		if [3]uint64(numbers[1:]) == [3]uint64{viewBatchRows, total, viewBatchRows} {
			read.Exact = append(read.Exact, batch)
		} else {
			read.Wrong = append(read.Wrong, batch)
		}
		if numbers[1] > numbers[3] {
			read.Doubled = append(read.Doubled, batch)
		}
	}
	appendRecord(&r.recorder, reads, read)
	return read.getError()
}

// isCountedByView compares a held insert with the view, as the runbook asks for the reason "counted". A sequential read is refused
// beside that insert. No fault is active, so the default one is current too.
func (r *runner) isCountedByView(ctx context.Context, insert heldInsert) (bool, error) {
	for batch := range r.viewBatchCount.Load() + 1 {
		if id := identity.MakeTokenID(fmt.Sprint(batch)); fmt.Sprintf("%x", id[:]) == insert.BlockID {
			text := fmt.Sprintf("SELECT sum(row_count) FROM %s.%s WHERE batch_id = %d", r.database, viewTargetName, batch)
			rowCount, err := r.sendStatement(ctx, r.nodes[0], Statement{Kind: Maintenance, Text: text})
			return rowCount == fmt.Sprint(viewBatchRows), err
		}
	}
	return false, fmt.Errorf("no batch of the view has the block ID %s", insert.BlockID)
}

func (r *runner) readRecentViewBatches(ctx context.Context, random *rand.Rand) {
	count := r.viewBatchCount.Load()
	_ = r.readView(ctx, chooseItem(random, r.nodes), count-min(count, readBatchCount)) // Check judges the reply.
}

func (r *runner) dropViewPartitions(ctx context.Context, target *node) error {
	text := "ALTER TABLE " + r.database + "." + viewSourceDrop
	_, err := r.sendStatement(ctx, target, Statement{Kind: Definition, Text: text})
	return err
}

// checkFinalView reads the whole target before and after the source loses the rows that are to be dropped or to expire.
func (r *runner) checkFinalView(ctx context.Context) error {
	if !r.hasViews() {
		return nil
	}
	source := r.database + "." + viewSourceName
	send := func(text string) func() error {
		return func() error {
			_, err := r.sendStatement(ctx, r.nodes[0], Statement{Kind: Definition, Text: text})
			return err
		}
	}
	readAll := func() error { return r.readView(ctx, r.nodes[0], 0) }
	checkExpiry := func() error {
		rowCount, err := r.sendStatement(ctx, r.nodes[0], Statement{Kind: Maintenance, Text: "SELECT count() FROM " + source + " WHERE partition_key > 1"})
		if err == nil && rowCount != "0" {
			return fmt.Errorf("the source of the view has %s dropped or expired rows", rowCount)
		}
		return err
	}
	_, ttl, _ := strings.Cut(viewSourceDefinition, "TTL") // --abandon-ddl suspends it.
	for _, step := range []func() error{
		readAll, send("ALTER TABLE " + source + " MODIFY TTL" + ttl), func() error { return r.dropViewPartitions(ctx, r.nodes[0]) }, checkExpiry, readAll,
	} {
		if err := r.waitUntil(ctx, step); err != nil {
			return err
		}
	}
	return nil
}
