package query

import (
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// maximumTrackedRows bounds the hashes that one statement keeps for failover, at 64 MiB.
const maximumTrackedRows = 8 << 20

// deliveredRows lets a streamed result continue on another replica. Replicas hold the same rows in different
// parts, so a position means nothing there. Instead it keeps a 64-bit hash of each delivered row. The next
// attempt starts from the beginning, and as many rows with each hash are skipped as were delivered. If all of
// them are found, the rows delivered in total are exactly those of that attempt's snapshot.
type deliveredRows struct {
	trackedRows *atomic.Int64 // Shared by the statement.
	hashes      []uint64
	hasher      hashtable.Hasher
	// unseen counts, by hash, the delivered rows that the current attempt has not produced yet.
	unseen map[uint64]int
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
	d.unseen = make(map[uint64]int, len(d.hashes))
	for _, hash := range d.hashes {
		d.unseen[hash]++
	}
	return nil
}

// keepNewRows returns the rows of block that have not been delivered, and records them as delivered.
func (d *deliveredRows) keepNewRows(block *column.Block) *column.Block {
	d.hasRows.Store(true)
	if !d.isResumable() && len(d.unseen) == 0 {
		return block
	}
	hashes := d.hasher.HashRows(block.Vectors, block.RowCount)
	if len(d.unseen) > 0 {
		var rows []uint32
		for row, hash := range hashes {
			switch count := d.unseen[hash]; count {
			case 0:
				rows = append(rows, uint32(row))
			case 1:
				delete(d.unseen, hash)
			default:
				d.unseen[hash] = count - 1
			}
		}
		block, hashes = block.Gather(rows), column.GatherValues(nil, hashes, rows)
	}
	if d.hashes = append(d.hashes, hashes...); d.trackedRows.Add(int64(len(hashes))) > maximumTrackedRows {
		d.hashes = nil
		d.isUntracked.Store(true)
	}
	return block
}

// checkComplete is called after the last row of an attempt.
func (d *deliveredRows) checkComplete() error {
	if len(d.unseen) > 0 {
		return errcode.New(errcode.NetworkError, "it lacks rows that a failed replica has already delivered")
	}
	return nil
}
