package journal

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Pebble takes damage near the end of its newest write-ahead log for an interrupted write, and drops the batches from
// there on. So the number of the last synced batch is also stored outside the log, in syncRecordName.
const syncRecordName = "synced-batch"

func (s *Store) getSyncRecordPath() string {
	return s.config.FS.PathJoin(s.config.Directory, syncRecordName)
}

// checkSyncRecord returns an error if a batch after lastBatch was synced. An absent or torn record shows nothing.
func (s *Store) checkSyncRecord(lastBatch uint64) error {
	file, err := s.config.FS.Open(s.getSyncRecordPath())
	if err != nil {
		return ignoreNotExist(err)
	}
	content, err := io.ReadAll(file)
	var syncedBatch uint64
	if err == nil && manifest.DecodeValue(content, &syncedBatch) == nil && syncedBatch > lastBatch {
		err = fmt.Errorf("%w: the journal ends at batch %d, but batch %d was synced", manifest.ErrCorrupt, lastBatch, syncedBatch)
	}
	return errors.Join(err, file.Close())
}

// syncBatches makes the committed batches durable, and then the record of that. The encoded number never gets shorter.
func (s *Store) syncBatches() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	lastBatch := s.lastBatch.Load()
	if err := s.db.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	_, err := s.syncRecord.WriteAt(manifest.EncodeValue(lastBatch), 0)
	if err := errors.Join(err, s.syncRecord.SyncData()); err != nil {
		return err
	}
	s.syncedBatch.Store(lastBatch)
	return nil
}
