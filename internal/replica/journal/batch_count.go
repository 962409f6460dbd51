package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble treats a bad or absent record at the end of its MANIFEST as an interrupted write, and does not notice
// a missing write-ahead log. Either loses earlier batches and keeps later ones: block IDs would be forgotten
// while the journal looks whole. So every batch has a number, and merges it into the value of batchCountKey.
var batchCountKey = []byte{'n'}

// batchCount describes a set of batches, which is complete if count equals lastNumber.
type batchCount struct{ count, lastNumber uint64 }

// merger adds up the values of batchCountKey, and concatenates all others.
var merger = &pebble.Merger{Name: "lodestone.journal", Merge: func(key, value []byte) (pebble.ValueMerger, error) {
	if !bytes.Equal(key, batchCountKey) {
		return pebble.DefaultMerger.Merge(key, value)
	}
	sum := &batchCount{}
	return sum, sum.MergeNewer(value)
}}

func (c *batchCount) encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, c.count), c.lastNumber)
}

func (c *batchCount) MergeNewer(value []byte) error {
	if len(value) != 16 {
		return fmt.Errorf("the batch count has %d bytes, expected 16", len(value))
	}
	c.count += binary.LittleEndian.Uint64(value)
	c.lastNumber = max(c.lastNumber, binary.LittleEndian.Uint64(value[8:]))
	return nil
}

func (c *batchCount) MergeOlder(value []byte) error { return c.MergeNewer(value) }

func (c *batchCount) Finish(bool) ([]byte, io.Closer, error) { return c.encode(), nil, nil }

// readLastBatch returns the number of the last batch, or an error if an earlier one is missing.
func readLastBatch(db *pebble.DB) (uint64, error) {
	value, closer, err := db.Get(batchCountKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var stored batchCount
	if err = errors.Join(stored.MergeNewer(value), closer.Close()); err == nil && stored.count != stored.lastNumber {
		err = fmt.Errorf("the database holds only %d of its %d batches", stored.count, stored.lastNumber)
	}
	return stored.lastNumber, err
}

// commit applies batch unless err is set, without waiting for the disk, and closes it. It returns its number.
func (s *Store) commit(batch *pebble.Batch, err error) (number uint64, _ error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	number = s.lastBatch.Load() + 1
	if err = errors.Join(err, batch.Merge(batchCountKey, (&batchCount{count: 1, lastNumber: number}).encode(), nil)); err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.lastBatch.Store(number)
	}
	return number, errors.Join(err, batch.Close())
}

// commitAndSync is commit, and waits for the disk.
func (s *Store) commitAndSync(batch *pebble.Batch, err error) error {
	if _, err := s.commit(batch, err); err != nil {
		return err
	}
	return s.syncBatches()
}
