package history

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// writer inserts one batch.
type writer struct {
	*runner
	random *rand.Rand
}

// chooseSavedBatch prefers the recent batches.
func (w *writer) chooseSavedBatch() (batch Batch, isFound bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.savedBatches) == 0 {
		return batch, false
	}
	age := w.random.IntN(min(len(w.savedBatches), chooseItem(w.random, []int{100, 3000, math.MaxInt})))
	return w.history.Batches[w.savedBatches[len(w.savedBatches)-1-age]], true
}

func (w *writer) writeBatch(ctx context.Context) {
	saved, hasSaved := w.chooseSavedBatch()
	choice := w.random.IntN(100)
	// A disaster can remove the rows that a copy selects, and the token that a conflict needs.
	if choice < 8 && saved.Query != "" || choice == 8 || choice == 9 || choice == 23 {
		if !w.dataLossMutex.TryRLock() {
			return
		}
		defer w.dataLossMutex.RUnlock()
	}
	switch {
	case choice < 8 && hasSaved: // A repeat also reloads the partitions that were dropped since.
		w.insertBatch(ctx, saved)
	case choice < 10 && hasSaved:
		// The token is known for as long as one of the saved batch's partitions exists. A conflict could overtake a queued batch.
		_, canBeQueued := w.queuedBatches.Load(saved.ID)
		if partition := saved.Fragments[0].Partition; saved.Token != "" && partition < permanentPartitionCount && !canBeQueued {
			conflict := Batch{Table: saved.Table, Token: saved.Token, Shard: saved.Shard, Defect: TokenConflict}
			w.insertBatch(ctx, w.addBatch(conflict, []uint32{partition}, 3))
		}
	case choice == 10:
		w.sendInsert(ctx, chooseItem(w.random, w.nodes), w.createBatch(Batch{Defect: MalformedRow}), chooseItem(w.random, textFormats))
	case choice < 16: // Two attempts race through different nodes.
		batch := w.createBatch(Batch{})
		target, format := chooseItem(w.random, w.nodes), chooseItem(w.random, insertFormats)
		var group sync.WaitGroup
		group.Go(func() { w.sendInsert(ctx, target, batch, format) })
		w.insertBatch(ctx, batch)
		group.Wait()
	case choice == 16:
		w.sendOnce(ctx, w.createBatch(Batch{Defect: AbortedBody}))
	case choice < 21: // The server's own repetitions must not double a batch that has no token.
		w.sendOnce(ctx, w.createBatch(Batch{SkipsDeduplication: true}))
	case choice < 23: // The client disconnects at about the time of the commit.
		batch := w.createBatch(Batch{})
		attemptCtx, cancel := context.WithTimeout(ctx, drawDuration(w.random, 30*time.Millisecond))
		defer cancel()
		if w.sendOnce(attemptCtx, batch); w.random.IntN(2) == 0 {
			w.saveBatch(ctx, batch)
		}
	case choice == 23 && hasSaved && saved.isPermanent():
		w.saveBatch(ctx, w.createCopy(saved))
	default:
		w.saveBatch(ctx, w.createBatch(Batch{}))
	}
}

func (w *writer) sendOnce(ctx context.Context, batch Batch) Operation {
	return w.sendInsert(ctx, chooseItem(w.random, w.nodes), batch, chooseItem(w.random, insertFormats))
}

func (w *writer) repeatUntilSaved(ctx context.Context, batch Batch) error {
	err := w.waitUntil(ctx, func() error {
		if operation := w.sendOnce(ctx, batch); !operation.isAmbiguousRepeat() { // The checker judges that refusal.
			return operation.getError()
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("repeat batch %d: %w", batch.ID, err)
	}
	return nil
}

// saveBatch inserts batch, and offers it for later repeats if that succeeds.
func (w *writer) saveBatch(ctx context.Context, batch Batch) {
	if w.insertBatch(ctx, batch) {
		appendRecord(&w.recorder, &w.savedBatches, batch.ID)
	}
}

func createToken(random *rand.Rand) string { return fmt.Sprintf("%016x", random.Uint64()) }

// createCopy returns a batch that selects the rows of source, which must be saved and never be dropped.
func (w *writer) createCopy(source Batch) Batch {
	return w.completeBatch(Batch{Table: chooseItem(w.random, w.tables).name, Token: createToken(w.random)}, func(batch *Batch) {
		batch.Query = fmt.Sprintf("SELECT toUInt32(%d), partition_key, value, payload FROM %s WHERE batch_id = %d", batch.ID, source.Table, source.ID)
		batch.Fragments = slices.Clone(source.Fragments)
		for index := range batch.Fragments {
			batch.Fragments[index].Batch = batch.ID
		}
	})
}

// createBatch chooses the table, token, shard and rows of batch.
func (w *writer) createBatch(batch Batch) Batch {
	target := chooseItem(w.random, w.tables)
	batch.Table = target.name
	if w.random.IntN(5) > 0 && !batch.SkipsDeduplication {
		batch.Token = createToken(w.random)
	}
	if w.random.IntN(3) == 0 {
		batch.Shard = chooseItem(w.random, w.nodes).Shard
	}
	partitions := make([]uint32, chooseItem(w.random, []int{1, 1, 1, 2, 5}))
	for index := range partitions {
		newest := target.newestPartition.Load()
		partitions[index] = chooseItem(w.random, []uint32{w.random.Uint32N(permanentPartitionCount), 0, newest, newest - 1})
	}
	if w.local != nil && w.random.IntN(8) == 0 { // The clocks of other machines can be wrong.
		partitions = append(partitions, uint32(time.Now().Truncate(10*time.Second).Unix()))
	}
	maxRowCount := 5
	switch choice := w.random.IntN(10_000); {
	case choice < 2:
		maxRowCount = 800_000 // More than a local node keeps in memory.
	case choice < 100:
		maxRowCount = 15_000
	case choice < 2_000:
		maxRowCount = 300
	}
	return w.addBatch(batch, partitions, 1+w.random.IntN(maxRowCount))
}

// insertBatch retries through random nodes and formats. It abandons some batches after an error, because
// only those show whether a refusal was true.
func (w *writer) insertBatch(ctx context.Context, batch Batch) (isSaved bool) {
	for {
		operation := w.sendOnce(ctx, batch)
		if operation.Outcome == Succeeded {
			return true
		}
		if !operation.Code.IsRetryable() || w.random.IntN(3) == 0 || !wait.Sleep(ctx, drawDuration(w.random, 200*time.Millisecond)) {
			return false
		}
	}
}

// loadBacklog sends large inserts into one partition, back to back on each of a few connections to one
// node, as a loader does after an outage. The server schedules those apart from the other inserts.
func (r *runner) loadBacklog(ctx context.Context, random *rand.Rand) {
	target, member := chooseItem(random, r.tables), chooseItem(random, r.nodes).Node
	newest := target.newestPartition.Load()
	partition := chooseItem(random, []uint32{1, newest, newest, newest})
	var group sync.WaitGroup
	for range 1 + random.IntN(6) {
		w := &writer{runner: r, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		group.Go(func() {
			connection := newNode(member, r.credentials)
			defer connection.closeConnections()
			connection.priority = w.random.IntN(3)
			format := chooseItem(w.random, []string{nativeFormat, nativeProtocol})
			for remaining := 8; remaining > 0 && ctx.Err() == nil; remaining-- {
				batch := w.addBatch(Batch{Table: target.name, Token: createToken(w.random)}, []uint32{partition}, 1+w.random.IntN(12_000))
				if w.sendInsert(ctx, connection, batch, format).Outcome != Succeeded || w.random.IntN(10) == 0 {
					w.saveBatch(ctx, batch)
				}
			}
		})
	}
	group.Wait()
}
