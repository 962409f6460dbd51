package native

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// clickhouse-go lets a program call Send again after an error. It has discarded the blocks of Flush by then, so the repeat
// has the token of the batch and at most its last block.

const (
	// maxUnconfirmedBatchCount bounds batchList, and maxAttemptCount each of its attemptLists.
	maxUnconfirmedBatchCount = 1024
	maxAttemptCount          = 8
	// otherTableSeconds is how long an attempt can refuse one into another table with the same name.
	otherTableSeconds = 600
)

type batchKey [sha256.Size]byte

// makeBatchKey takes the name of the table, because the repeat after an EXCHANGE or a RENAME reaches another table with that name.
func makeBatchKey(userName, tableName, token string) batchKey {
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %s", userName, tableName, token))
}

// batchCounts describes the blocks with rows that a node has received in one attempt.
type batchCounts struct {
	AttemptID                               uint64 // Random.
	TableUUID                               string
	UnixTime                                int64 // Of the last record.
	BlockCount, RowCount, LastBlockRowCount int
	IsComplete                              bool // The block that ends the data has arrived.
	// IsSettled says that the attempt was refused as a remainder, or that a whole one has followed it. It then refuses no other.
	IsSettled bool
	// RowHashes covers the values of the rows with the indexes 0, 1, 2, 4, 8 and so on, and is comparable between attempts with equal FieldsHash.
	// Copies share its array, to which only its attempt appends.
	FieldsHash uint64
	RowHashes  []uint64
}

// hashSampledRows precedes addBlock. It omits maps, whose entries can have another order in each attempt.
func (c *batchCounts) hashSampledRows(fields []column.Field, block *column.Block) {
	firstSample := len(c.RowHashes)
	if block.RowCount == 0 {
		return
	}
	if c.RowHashes = append(c.RowHashes, make([]uint64, bits.Len(uint(c.RowCount+block.RowCount-1))+1-firstSample)...); len(c.RowHashes) == firstSample {
		return
	}
	var serialized []byte
	for index, field := range fields { // The sums do not depend on the order of the fields.
		fieldHash := xxh3.HashString(field.Name + " " + field.Type.String())
		if firstSample == 0 {
			c.FieldsHash += fieldHash
		}
		for sample := firstSample; sample < len(c.RowHashes) && !containsMap(field.Type); sample++ {
			serialized = column.AppendSerialized(serialized[:0], block.Vectors[index], 1<<sample/2-c.RowCount)
			c.RowHashes[sample] += xxh3.HashSeed(serialized, fieldHash)
		}
	}
}

func containsMap(t *column.Type) bool {
	return t.Kind == column.KindMap || slices.ContainsFunc(t.Elements, containsMap)
}

// hasOtherRows reports whether neither attempt can begin with all rows of the other.
func (c *batchCounts) hasOtherRows(other batchCounts) bool {
	sampleCount := min(len(c.RowHashes), len(other.RowHashes))
	return c.FieldsHash == other.FieldsHash && !slices.Equal(c.RowHashes[:sampleCount], other.RowHashes[:sampleCount])
}

func (c *batchCounts) addBlock(rowCount int) {
	if rowCount > 0 {
		c.BlockCount, c.RowCount, c.LastBlockRowCount = c.BlockCount+1, c.RowCount+rowCount, rowCount
	}
}

// attemptList holds the attempts of one batchKey. Its methods modify no element.
type attemptList []batchCounts

// merge returns l with the later state of each of attempts. Nodes can thus exchange their lists in any order.
func (l attemptList) merge(attempts ...batchCounts) attemptList {
	l = slices.Clone(l)
	for _, attempt := range attempts {
		index := slices.IndexFunc(l, func(known batchCounts) bool { return known.AttemptID == attempt.AttemptID })
		if index < 0 {
			l = append(l, attempt)
			continue
		}
		isSettled, unixTime := l[index].IsSettled || attempt.IsSettled, max(l[index].UnixTime, attempt.UnixTime)
		if attempt.IsComplete || attempt.RowCount > l[index].RowCount {
			l[index] = attempt
		}
		l[index].IsSettled, l[index].UnixTime = isSettled, unixTime
	}
	for len(l) > maxAttemptCount {
		index := slices.IndexFunc(l, func(attempt batchCounts) bool { return attempt.IsSettled })
		if index < 0 {
			index = slices.IndexFunc(l, func(attempt batchCounts) bool {
				return !slices.ContainsFunc(l, func(other batchCounts) bool { return other.RowCount < attempt.RowCount })
			})
		}
		l = slices.Delete(l, index, index+1)
	}
	return l
}

// settle returns l with IsSettled set where isSettled holds.
func (l attemptList) settle(isSettled func(batchCounts) bool) attemptList {
	return column.MapSlice(l, func(attempt batchCounts) batchCounts {
		attempt.IsSettled = attempt.IsSettled || isSettled(attempt)
		return attempt
	})
}

// listOpen returns the attempts that can refuse c.
func (l attemptList) listOpen(c batchCounts) attemptList {
	return slices.DeleteFunc(slices.Clone(l), func(attempt batchCounts) bool {
		return attempt.IsSettled || attempt.AttemptID == c.AttemptID || attempt.TableUUID != c.TableUUID && c.UnixTime-attempt.UnixTime > otherTableSeconds
	})
}

// isRemainder reports whether c lacks the first rows of an interrupted attempt in l. That attempt can itself be the remainder of a
// complete one, which c repeats.
func (l attemptList) isRemainder(c batchCounts) bool {
	return slices.ContainsFunc(l, func(attempt batchCounts) bool { return !attempt.IsComplete && c.hasOtherRows(attempt) }) &&
		!slices.ContainsFunc(l, func(attempt batchCounts) bool {
			return attempt.IsComplete && !c.hasOtherRows(attempt) && (!c.IsComplete || c.RowCount >= attempt.RowCount)
		})
}

// checkRemainder returns an error if the complete attempt c can lack flushed rows of one in l. It accepts an attempt that has all their rows.
func (l attemptList) checkRemainder(c batchCounts) error {
	for _, earlier := range l {
		// A program can remove invalid rows after a complete attempt, but an interrupted repeat of that can have any remainder.
		isInterrupted := slices.ContainsFunc(l, func(attempt batchCounts) bool { return !attempt.IsComplete && !attempt.hasOtherRows(earlier) })
		if c.RowCount < earlier.RowCount && (c.RowCount == 0 || c.BlockCount == 1 && c.RowCount == earlier.LastBlockRowCount || isInterrupted) {
			return errcode.New(errcode.IncorrectData, "the batch has %d rows, but an earlier attempt with its insert_deduplication_token or stream offsets had %d; "+
				"a repeated Send of clickhouse-go omits the flushed rows, so prepare a new batch with all rows and the same settings",
				c.RowCount, earlier.RowCount)
		}
	}
	if l.isRemainder(c) {
		return errcode.New(errcode.IncorrectData, "the batch begins with other rows than an interrupted attempt with its insert_deduplication_token or stream offsets; "+
			"a repeated Send of clickhouse-go omits the flushed rows, so prepare a new batch with all rows in their order, or give other rows a new token")
	}
	return nil
}

// addAttempt returns l with c, and an error if c is complete and lacks flushed rows. A remainder refuses no later attempt.
func (l attemptList) addAttempt(c batchCounts) (_ attemptList, err error) {
	open := l.listOpen(c)
	if c.IsComplete {
		err = open.checkRemainder(c)
	}
	if c.RowCount == 0 {
		return l, err
	}
	if c.IsSettled = err != nil || open.isRemainder(c); c.IsComplete && !c.IsSettled {
		l = l.settle(func(attempt batchCounts) bool {
			return attempt.AttemptID != c.AttemptID && (!attempt.IsComplete || attempt.RowCount <= c.RowCount)
		})
	}
	return l.merge(c), err
}

type unconfirmedBatch struct {
	key      batchKey
	attempts attemptList // Not empty.
}

// batchList holds the batches of clickhouse-go with a token or stream that are in progress or have failed, least recently recorded first.
type batchList struct {
	mutex   sync.Mutex
	batches []unconfirmedBatch
}

// updateAttempts replaces the attempts of key by the result of update, and returns that.
func (l *batchList) updateAttempts(key batchKey, update func(attemptList) attemptList) (attempts attemptList) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.batches, func(b unconfirmedBatch) bool { return b.key == key }); index >= 0 {
		attempts = l.batches[index].attempts
		l.batches = slices.Delete(l.batches, index, index+1)
	}
	if attempts = update(attempts); len(attempts) == 0 {
		return nil
	}
	if len(l.batches) == maxUnconfirmedBatchCount {
		index := max(0, slices.IndexFunc(l.batches, func(b unconfirmedBatch) bool {
			return !slices.ContainsFunc(b.attempts, func(attempt batchCounts) bool { return !attempt.IsSettled })
		}))
		l.batches = slices.Delete(l.batches, index, index+1)
	}
	l.batches = append(l.batches, unconfirmedBatch{key, attempts})
	return attempts
}

// addAttempt is attemptList.addAttempt for the attempts of key, and for those in shared, which other nodes hold.
func (l *batchList) addAttempt(key batchKey, counts batchCounts, shared ...batchCounts) (_ attemptList, err error) {
	attempts := l.updateAttempts(key, func(attempts attemptList) attemptList {
		attempts, err = attempts.merge(shared...).addAttempt(counts)
		return attempts
	})
	return attempts, err
}
