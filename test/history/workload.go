package history

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// Partitions below permanentPartitionCount are never dropped. Each later one is written for a while.
	permanentPartitionCount = 3
	// readBatchCount is the length of the range of batch IDs that a read covers.
	readBatchCount = 300
	// addedColumnWindow is the number of added columns that a table keeps.
	addedColumnWindow = 3
	// maxPendingStepCount bounds the unfinished batches or reads of one client.
	maxPendingStepCount = 40
)

// table is the clients' knowledge of one table.
type table struct {
	name string // With the database.
	// newestPartition and its predecessor receive inserts.
	newestPartition  atomic.Uint32
	addedColumnCount atomic.Uint32
}

func getColumnName(number uint32) string { return fmt.Sprintf("added_%d", number) }

// getNewestColumn returns the last column whose ADD COLUMN has succeeded, or "".
func (t *table) getNewestColumn() string {
	if count := t.addedColumnCount.Load(); count > 0 {
		return getColumnName(count)
	}
	return ""
}

func (t *table) buildDrop(partition uint32) Statement {
	return Statement{Kind: DropPartition, Table: t.name, Partition: partition, Text: fmt.Sprintf("ALTER TABLE %s DROP PARTITION %d", t.name, partition)}
}

func chooseItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

type clientStep func(context.Context, *rand.Rand)

// skipWhileLocked returns a step that runs step under a read lock of mutex, or does nothing.
func skipWhileLocked(mutex *sync.RWMutex, step clientStep) clientStep {
	return func(ctx context.Context, random *rand.Rand) {
		if mutex.TryRLock() {
			defer mutex.RUnlock()
			step(ctx, random)
		}
	}
}

// runClients runs the workload until ctx ends.
func (r *runner) runClients(ctx context.Context) {
	var group sync.WaitGroup
	var streamIndex uint64
	// A client starts steps at a random rate, whether or not its earlier ones have ended. Otherwise all
	// clients would soon wait for one paused node, and the others would have no load during the fault.
	startClients := func(count, maxStepCount int, maxDelay time.Duration, step clientStep) {
		for range count {
			streamIndex++
			random := rand.New(rand.NewPCG(r.options.Seed, streamIndex))
			group.Go(func() {
				var steps errgroup.Group
				steps.SetLimit(maxStepCount)
				for wait.Sleep(ctx, drawDuration(random, maxDelay)) {
					stepRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
					steps.TryGo(func() error { step(ctx, stepRandom); return nil })
				}
				_ = steps.Wait() // No step returns an error.
			})
		}
	}
	startClients(r.options.WriterCount, maxPendingStepCount, 120*time.Millisecond, func(ctx context.Context, random *rand.Rand) {
		(&writer{runner: r, random: random}).writeBatch(ctx)
	})
	startClients(max(2, r.options.WriterCount/3), maxPendingStepCount, 300*time.Millisecond, r.readBatches)
	startClients(1, 2, 10*time.Second, r.loadBacklog)
	startClients(1, 2, 4*time.Second, skipWhileLocked(&r.definitionMutex, r.dropPartition))
	startClients(1, 1, 4*time.Second, skipWhileLocked(&r.definitionMutex, r.addColumn))
	startClients(1, 2, 8*time.Second, r.optimizeTable)
	startClients(1, 2, 6*time.Second, r.restoreTables)
	if r.cluster.Restore == config.RestoreAuto { // The operator restores only the permanent tables.
		for _, step := range []clientStep{r.replaceShortTable, r.runDefinitionScript, r.checkBackup} {
			startClients(1, 1, 4*time.Second, skipWhileLocked(&r.dataLossMutex, step))
		}
	}
	if r.hasStreams() && r.local != nil {
		startClients(1, 1, 2*time.Second, skipWhileLocked(&r.dataLossMutex, r.checkRestoredCopy))
	}
	if r.hasStreams() {
		for index := range uint64(streamCount * producersPerStream) {
			p := &producer{stream: index % streamCount}
			startClients(1, 4, 200*time.Millisecond, func(ctx context.Context, random *rand.Rand) { r.stepProducer(ctx, random, p) })
		}
		startClients(1, 4, 500*time.Millisecond, r.readRecentRecords)
		startClients(1, 2, 2*time.Second, skipWhileLocked(&r.definitionMutex, func(ctx context.Context, random *rand.Rand) {
			r.moveStream(ctx, random, r.getStreamTable(), "'"+formatStreamName(random.Uint64N(streamCount))+"'")
		}))
	}
	if r.hasStreams() {
		startClients(1, 16, 300*time.Millisecond, r.insertChangingBatch)
		startClients(1, 4, 700*time.Millisecond, r.readRecentChangingBatches)
		startClients(1, 1, 4*time.Second, skipWhileLocked(&r.definitionMutex, func(ctx context.Context, random *rand.Rand) {
			_ = r.changeColumns(ctx, random) // Check judges the reply.
		}))
		startClients(1, 2, 5*time.Second, skipWhileLocked(&r.definitionMutex, func(ctx context.Context, random *rand.Rand) {
			_ = r.replacePartition(ctx, random) // Check judges the reply.
		}))
		startClients(1, 4, 400*time.Millisecond, func(ctx context.Context, random *rand.Rand) {
			_ = r.readReplacedRows(ctx, chooseItem(random, r.nodes)) // Check judges the reply.
		})
	}
	if r.kafka != nil {
		startClients(1, 4, 150*time.Millisecond, r.kafka.produceBatch)
		startClients(1, 4, 500*time.Millisecond, r.kafka.readRecentRows)
		startClients(1, 2, 3*time.Second, skipWhileLocked(&r.definitionMutex, r.kafka.moveStream))
	}
	if g := r.growth; g != nil {
		startClients(2, 4, 200*time.Millisecond, g.insertBatch)
		startClients(1, 4, 500*time.Millisecond, func(ctx context.Context, random *rand.Rand) {
			_ = g.readBatches(ctx, chooseItem(random, r.nodes)) // Check judges the reply.
		})
		startClients(1, 1, time.Second, skipWhileLocked(&r.definitionMutex, g.addShard))
	}
	if r.hasViews() {
		startClients(2, 4, 200*time.Millisecond, r.insertViewBatch)
		startClients(1, 4, 500*time.Millisecond, r.readRecentViewBatches)
		startClients(1, 1, 3*time.Second, skipWhileLocked(&r.definitionMutex, func(ctx context.Context, random *rand.Rand) {
			_ = r.dropViewPartitions(ctx, chooseItem(random, r.nodes)) // Check judges the reply.
		}))
	}
	if r.hasDeletes() {
		startClients(1, 16, 150*time.Millisecond, r.insertDeletableBatch)
		startClients(1, 4, 500*time.Millisecond, r.readRecentDeletableRows)
		startClients(1, 2, 3*time.Second, skipWhileLocked(&r.definitionMutex, func(ctx context.Context, random *rand.Rand) {
			_ = r.deleteUser(ctx, random) // Check judges the reply.
		}))
	}
	group.Wait()
}

func (r *runner) readBatches(ctx context.Context, random *rand.Rand) {
	source, target := chooseItem(random, r.tables), chooseItem(random, r.nodes)
	read := Read{Table: source.name, LastBatch: math.MaxUint32, IsSequential: random.IntN(5) == 0}
	if read.IsNative = random.IntN(4) == 0; read.IsNative {
		read.IsSequential = random.IntN(5) > 0
	}
	read.FirstBatch = uint32(max(0, r.countBatches()-readBatchCount))
	if random.IntN(4) == 0 {
		read.FirstBatch -= random.Uint32N(1 + min(read.FirstBatch, chooseItem(random, []uint32{10 * readBatchCount, math.MaxUint32})))
		read.LastBatch = read.FirstBatch + readBatchCount
	}
	if random.IntN(2) == 0 {
		read.Shard = target.Shard
	}
	if random.IntN(4) == 0 {
		read.Column = source.getNewestColumn()
	}
	r.sendRead(ctx, target, read)
}

// repeatStatement sends statement through random nodes until it succeeds or ctx ends.
func (r *runner) repeatStatement(ctx context.Context, random *rand.Rand, statement Statement) (hasSucceeded bool) {
	for {
		if _, err := r.sendStatement(ctx, chooseItem(random, r.nodes), statement); err == nil {
			return true
		}
		if !wait.Sleep(ctx, 500*time.Millisecond) {
			return false
		}
	}
}

// dropPartition drops the partition that has just stopped receiving new batches, or one that still does. It repeats
// only refused drops, and abandons some of those, because only they show whether a refusal was true.
func (r *runner) dropPartition(ctx context.Context, random *rand.Rand) {
	target := chooseItem(random, r.tables)
	drop := target.buildDrop(target.newestPartition.Add(1) - 1 - random.Uint32N(2))
	for {
		_, err := r.sendStatement(ctx, chooseItem(random, r.nodes), drop)
		if !drop.isRefusal(err) || random.IntN(4) == 0 || !wait.Sleep(ctx, 500*time.Millisecond) {
			return
		}
	}
}

// addColumn adds a column, uses it through every node, and drops the oldest added one.
func (r *runner) addColumn(ctx context.Context, random *rand.Rand) {
	target := chooseItem(random, r.tables)
	number := target.addedColumnCount.Load() + 1
	text := fmt.Sprintf("ALTER TABLE %s ADD COLUMN IF NOT EXISTS %s UInt64 DEFAULT %s", target.name, getColumnName(number), addedColumnDefault)
	if !r.repeatStatement(ctx, random, Statement{Kind: Definition, Table: target.name, Text: text}) {
		return
	}
	target.addedColumnCount.Store(number)
	// A node that is cut off from the catalog does not know the column yet.
	var uses sync.WaitGroup
	for _, member := range r.nodes {
		uses.Go(func() {
			batch := r.addBatch(Batch{Table: target.name, Column: getColumnName(number)}, []uint32{0}, 3)
			r.sendInsert(ctx, member, batch, jsonFormat)
			r.sendRead(ctx, member, Read{Table: target.name, FirstBatch: batch.ID, LastBatch: batch.ID, Column: batch.Column})
		})
	}
	uses.Wait()
	if number > addedColumnWindow {
		column := getColumnName(number - addedColumnWindow)
		r.repeatStatement(ctx, random, Statement{Kind: DropColumn, Table: target.name, Column: column,
			Text: fmt.Sprintf("ALTER TABLE %s DROP COLUMN IF EXISTS %s", target.name, column)})
	}
}

func (r *runner) optimizeTable(ctx context.Context, random *rand.Rand) {
	target := chooseItem(random, r.tables)
	partition := chooseItem(random, []uint32{1, 2, target.newestPartition.Load()})
	_, _ = r.sendStatement(ctx, chooseItem(random, r.nodes), Statement{Kind: Maintenance, Table: target.name,
		Text: fmt.Sprintf("OPTIMIZE TABLE %s PARTITION %d FINAL", target.name, partition)}) // Check judges the reply.
}

// restoreTables is the operator. In auto mode it acts rarely, and never while the cluster is expected to
// recover by itself.
func (r *runner) restoreTables(ctx context.Context, random *rand.Rand) {
	if r.cluster.Restore == config.RestoreManual || random.IntN(3) == 0 && !r.isRecovering.Load() {
		_ = r.restoreConcurrently(ctx, []*node{chooseItem(random, r.nodes), chooseItem(random, r.nodes)}) // Check judges the replies.
	}
}
