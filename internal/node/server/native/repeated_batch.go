package native

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// clickhouse-go lets a program call Send again after an error. It has discarded the blocks of Flush by then, so the repeat
// has the token of the batch and at most its last block.

// maxUnconfirmedBatchCount bounds batchList.
const maxUnconfirmedBatchCount = 1024

type batchKey [sha256.Size]byte

func makeBatchKey(userName, tableUUID, token string) batchKey {
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %s", userName, tableUUID, token))
}

// batchCounts describes the blocks with rows that a node has received in one attempt.
type batchCounts struct {
	BlockCount, RowCount, LastBlockRowCount int
	IsComplete                              bool // The block that ends the data has arrived.
	// FirstRowHash covers the values of the first row, and is comparable between attempts with equal FieldsHash.
	FieldsHash, FirstRowHash uint64
}

// hashFirstRow precedes addBlock. It omits maps, whose entries can have another order in each attempt.
func (c *batchCounts) hashFirstRow(fields []column.Field, block *column.Block) {
	if c.RowCount > 0 || block.RowCount == 0 {
		return
	}
	for index, field := range fields { // The sums do not depend on the order of the fields.
		fieldHash := xxh3.HashString(field.Name + " " + field.Type.String())
		if c.FieldsHash += fieldHash; !containsMap(field.Type) {
			c.FirstRowHash += xxh3.HashSeed(column.AppendSerialized(nil, block.Vectors[index], 0), fieldHash)
		}
	}
}

func containsMap(t *column.Type) bool {
	return t.Kind == column.KindMap || slices.ContainsFunc(t.Elements, containsMap)
}

// lacksFirstRowOf reports whether the blocks of c can be those that have followed the interrupted attempt earlier.
func (c *batchCounts) lacksFirstRowOf(earlier batchCounts) bool {
	return c.RowCount > 0 && earlier.RowCount > 0 && !earlier.IsComplete && c.FieldsHash == earlier.FieldsHash && c.FirstRowHash != earlier.FirstRowHash
}

func (c *batchCounts) addBlock(rowCount int) {
	if rowCount > 0 {
		c.BlockCount, c.RowCount, c.LastBlockRowCount = c.BlockCount+1, c.RowCount+rowCount, rowCount
	}
}

// canBeRemainderOf is false for every attempt that has all rows of earlier.
func (c *batchCounts) canBeRemainderOf(earlier batchCounts) bool {
	return c.IsComplete && c.RowCount < earlier.RowCount &&
		(c.RowCount == 0 || c.BlockCount == 1 && c.RowCount == earlier.LastBlockRowCount || !earlier.IsComplete)
}

func (c *batchCounts) checkRemainder(earlier batchCounts) error {
	if c.canBeRemainderOf(earlier) {
		return errcode.New(errcode.IncorrectData, "the batch has %d rows, but an earlier attempt with its insert_deduplication_token or stream offsets had %d; "+
			"a repeated Send of clickhouse-go omits the flushed rows, so prepare a new batch with all rows and the same settings",
			c.RowCount, earlier.RowCount)
	}
	if c.IsComplete && c.lacksFirstRowOf(earlier) {
		return errcode.New(errcode.IncorrectData, "the batch has another first row than an interrupted attempt with its insert_deduplication_token or stream offsets; "+
			"a repeated Send of clickhouse-go omits the flushed rows, so prepare a new batch with all rows in their order, or give other rows a new token")
	}
	return nil
}

type unconfirmedBatch struct {
	key    batchKey
	counts batchCounts // Of the attempt with the most rows.
}

// batchList holds the batches of clickhouse-go with a token or stream that are in progress or have failed, least recently recorded first.
type batchList struct {
	mutex   sync.Mutex
	batches []unconfirmedBatch
}

// addAttempt records counts, or returns an error if they show that the attempt lacks flushed rows.
func (l *batchList) addAttempt(key batchKey, counts batchCounts) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.batches, func(b unconfirmedBatch) bool { return b.key == key }); index >= 0 {
		earlier := &l.batches[index].counts
		if err := counts.checkRemainder(*earlier); err != nil {
			return err
		}
		isLarger := counts.RowCount > earlier.RowCount || counts.RowCount == earlier.RowCount && !earlier.IsComplete
		if isLarger && !counts.lacksFirstRowOf(*earlier) {
			*earlier = counts
		}
		batch := l.batches[index]
		l.batches = append(slices.Delete(l.batches, index, index+1), batch)
	} else if counts.RowCount > 0 {
		if len(l.batches) == maxUnconfirmedBatchCount {
			l.batches = slices.Delete(l.batches, 0, 1)
		}
		l.batches = append(l.batches, unconfirmedBatch{key, counts})
	}
	return nil
}

func (l *batchList) removeBatch(key batchKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.batches = slices.DeleteFunc(l.batches, func(b unconfirmedBatch) bool { return b.key == key })
}

// getCounts returns zero if l lacks key.
func (l *batchList) getCounts(key batchKey) batchCounts {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.batches, func(b unconfirmedBatch) bool { return b.key == key }); index >= 0 {
		return l.batches[index].counts
	}
	return batchCounts{}
}
