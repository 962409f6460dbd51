package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	hashBytes = 8
	// The hashes of one statement take at most maximumTrackedBytes. They also take at most one in trackedShare bytes of
	// its memory limit, and those of all statements at most one in trackedShare bytes of the node's limit.
	maximumTrackedBytes = 64 << 20
	trackedShare        = 8
	// deliveredHashesName is the name of the hashes among the data of a fragment. The planner generates no such name.
	deliveredHashesName = "delivered hashes"
)

// deliveredRows lets a streamed result continue on another replica. Replicas hold the same rows in different
// parts, so a position means nothing there. Instead it keeps a 64-bit hash of each delivered row. The next
// replica gets the hashes, and sends no row before it has found all of them in its snapshot (findDeliveredRows). It
// then starts from the beginning, and as many rows with each hash are skipped as were delivered. The rows delivered
// in total are therefore rows of that snapshot, wherever a LIMIT ends the result.
//
// When there is no memory for further hashes, it drops them all, and the result goes on without failover.
type deliveredRows struct {
	// reservations each cover the hashes, in the statement and in the node's share for all statements.
	reservations [2]*operator.Reservation
	hashes       [][]uint64
	hashCount    int
	hasher       hashtable.Hasher
	// earlier holds the sorted hashes of the previous attempts. The current one has produced skipCounts[i] rows with
	// the hash that begins at earlier[i], and still lacks unseenCount rows.
	earlier     []uint64
	skipCounts  []uint32
	unseenCount int
	// hasRows and isUntracked can be read while another goroutine delivers.
	hasRows, isUntracked atomic.Bool
}

func (d *deliveredRows) isEmpty() bool { return !d.hasRows.Load() }

func (d *deliveredRows) isResumable() bool { return !d.isUntracked.Load() }

// restart prepares for the first row of a new attempt.
func (d *deliveredRows) restart() error {
	if !d.isResumable() {
		return errcode.New(errcode.NetworkError, "too many rows have been delivered")
	}
	d.earlier = slices.Concat(d.hashes...)
	slices.Sort(d.earlier)
	d.hashes, d.skipCounts, d.unseenCount = [][]uint64{d.earlier}, make([]uint32, d.hashCount), d.hashCount
	return nil
}

// keepNewRows returns the rows of block that have not been delivered, and records them as delivered.
func (d *deliveredRows) keepNewRows(block *column.Block) *column.Block {
	d.hasRows.Store(true)
	if !d.isResumable() && d.unseenCount == 0 {
		d.release()
		return block
	}
	hashes := d.hasher.HashRows(block.Vectors, block.RowCount)
	if d.unseenCount > 0 {
		var rows []uint32
		for row, hash := range hashes {
			if !d.trySkip(hash) {
				rows = append(rows, uint32(row))
			}
		}
		block, hashes = block.Gather(rows), column.GatherValues(nil, hashes, rows)
	}
	d.track(hashes)
	return block
}

// trySkip reports whether a row with hash was delivered earlier and has not been skipped yet.
func (d *deliveredRows) trySkip(hash uint64) bool {
	first, isFound := slices.BinarySearch(d.earlier, hash)
	if !isFound {
		return false
	}
	if next := first + int(d.skipCounts[first]); next == len(d.earlier) || d.earlier[next] != hash {
		return false
	}
	d.skipCounts[first]++
	d.unseenCount--
	return true
}

func (d *deliveredRows) track(hashes []uint64) {
	d.hashCount += len(hashes)
	for _, reservation := range d.reservations {
		if !d.isResumable() || reservation.Reserve(hashBytes*d.hashCount+4*len(d.skipCounts)) != nil {
			d.hashes = nil
			d.isUntracked.Store(true)
			return
		}
	}
	d.hashes = append(d.hashes, slices.Clone(hashes))
}

// release drops the hashes.
func (d *deliveredRows) release() {
	d.hashes, d.earlier, d.skipCounts = nil, nil, nil
	for _, reservation := range d.reservations {
		reservation.Release()
	}
}

// findDeliveredRows reports whether the result of the fragment on snapshot, without its LIMIT, has a row for each hash of
// deliveredHashesName. It stops at the last of them.
func (r *fragmentRun) findDeliveredRows(ctx context.Context, snapshot part.Snapshot) (bool, error) {
	data, isContinuation := r.environment.Data[deliveredHashesName]
	if !isContinuation {
		return true, nil
	}
	environment := r.executor.newEnvironment(ctx, &r.fragment.Session, operator.NewMemory(r.environment.Memory, "", 0))
	defer environment.Memory.Release()
	for name, data := range r.environment.Data {
		environment.AddData(name, data)
	}
	delivered := deliveredRows{hashes: [][]uint64{column.GetValues[uint64](data.Block.Vectors[0])}, hashCount: data.Block.RowCount}
	r.counters.ComputingCount.Add(1)
	err := cmp.Or(environment.Memory.NewReservation().Reserve((hashBytes+4)*delivered.hashCount), delivered.restart())
	r.counters.ComputingCount.Add(-1)
	if err != nil {
		return false, err
	}
	snapshot.ReleasePartition = nil // The scan for the result needs the files too.
	steps := slices.DeleteFunc(slices.Clone(r.fragment.Steps), func(step plan.Step) bool { return step.Limit != nil })
	stream, steps, err := r.openScan(environment, &snapshot, steps, nil)
	if err == nil {
		stream, err = r.applySteps(environment, stream, steps)
	}
	if err != nil {
		return false, err
	}
	if stepCount := len(r.fragment.Steps); stepCount > 0 {
		stream = stream.Select(r.fragment.Steps[stepCount-1].Output)
	}
	errAllFound := errors.New("all delivered rows are found")
	err = stream.RunSerial(ctx, func(block *column.Block) error {
		for _, hash := range delivered.hasher.HashRows(block.Vectors, block.RowCount) {
			if delivered.trySkip(hash) && delivered.unseenCount == 0 {
				return errAllFound
			}
		}
		return nil
	})
	if !errors.Is(err, errAllFound) {
		return false, err
	}
	// The statement is charged for one scan.
	r.counters.ReadRows.Store(0)
	r.counters.ReadBytes.Store(0)
	r.foundRowCount.Store(int64(delivered.hashCount))
	return true, nil
}
