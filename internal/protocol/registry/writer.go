package registry

import (
	"errors"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// MaxOperations leaves room below etcd's limit of 128 for the head and the replica records.
const MaxOperations = 100

// ErrGuardChanged says that something other than the leader has written the claim or the head.
var ErrGuardChanged = errors.New("the registry's claim or head has changed")

// Writer is a leader's knowledge of the registry, and builds its transactions. The leader is the only writer of its
// group's keys. It discards the Writer if a transaction fails.
type Writer struct {
	guard   Guard
	layout  Layout
	records map[string]ReplicaRecord // By node name.
	garbage []KeyRange
	upload  *checkpointUpload
	// spareKeys lists the intact chunks that a partial layout does not use. Its upload need not write them again.
	spareKeys []string
	// isHeadDue makes the next transaction write the head, even if it has no other write.
	isHeadDue bool
}

// checkpointUpload is a checkpoint that is written in steps, along with the appends.
type checkpointUpload struct {
	layout Layout // Only the checkpoint fields are set.
	index  uint64
	puts   []KeyValue
}

// NewWriter returns the writer of a leader that has published layout and records over image.
func NewWriter(image *Image, guard Guard, layout Layout, records map[string]ReplicaRecord) *Writer {
	w := &Writer{guard: guard, layout: layout, records: records}
	w.findGarbage(image)
	return w
}

// Begin returns the next transaction. If it deletes keys, nothing may be added, because later writes can reuse them.
func (w *Writer) Begin() *Transaction {
	count := min(len(w.garbage), MaxOperations)
	transaction := &Transaction{Purpose: PurposeMaintenance, Guard: w.guard, Deletes: slices.Clip(w.garbage[:count])}
	w.garbage = w.garbage[count:]
	return transaction
}

// AddBatch appends entries to the log.
func (w *Writer) AddBatch(transaction *Transaction, entries []*manifest.Entry) {
	if len(entries) > 0 {
		transaction.Purpose, transaction.Puts = PurposeAppend, append(transaction.Puts, w.layout.AddBatch(entries))
	}
}

// StartCheckpoint begins a checkpoint of state if the log is larger than minBytes and than the last checkpoint. That
// bounds both the size of the registry and the bytes written for each entry. A partial checkpoint is replaced at once.
func (w *Writer) StartCheckpoint(state *manifest.Manifest, minBytes int) {
	if w.upload == nil && (w.IsPartial() || w.countLogBytes(state.Index()) > max(w.layout.CheckpointBytes, minBytes)) {
		w.upload = &checkpointUpload{index: state.Index()}
		w.upload.puts = slices.DeleteFunc(w.upload.layout.SetCheckpoint(state),
			func(put KeyValue) bool {
				return slices.Contains(w.layout.CheckpointKeys, put.Key) || slices.Contains(w.spareKeys, put.Key)
			})
	}
}

// IsPartial returns Head.IsPartial.
func (w *Writer) IsPartial() bool { return w.layout.Head.IsPartial }

// CountPendingBytes returns the size of the next step of the checkpoint in progress, and of all remaining ones.
func (w *Writer) CountPendingBytes(maxBytes int) (stepBytes, totalBytes int) {
	if w.upload == nil {
		return 0, 0
	}
	puts := w.upload.puts
	return CountBytes(puts[:CountFittingPuts(puts, maxBytes)]), CountBytes(puts)
}

// AddCheckpointStep writes about maxBytes of the checkpoint in progress. The last step switches the head and trims the log.
func (w *Writer) AddCheckpointStep(transaction *Transaction, maxBytes int) {
	upload := w.upload
	if upload == nil {
		return
	}
	count := CountFittingPuts(upload.puts, maxBytes)
	transaction.Puts, upload.puts = append(transaction.Puts, upload.puts[:count]...), upload.puts[count:]
	if len(upload.puts) > 0 {
		return
	}
	w.layout.Batches = slices.DeleteFunc(w.layout.Batches, func(batch Batch) bool { return batch.Last <= upload.index })
	w.layout.Head.LogStart = w.layout.Head.Last.Position.Index + 1
	if len(w.layout.Batches) > 0 {
		w.layout.Head.LogStart = w.layout.Batches[0].First
	}
	transaction.Deletes = append(transaction.Deletes, GetLogBefore(w.layout.Head.LogStart))
	for _, key := range slices.Concat(w.layout.CheckpointKeys, w.spareKeys) {
		if slices.Contains(upload.layout.CheckpointKeys, key) {
			continue
		}
		if len(transaction.Puts)+len(transaction.Deletes) < MaxOperations {
			transaction.Deletes = append(transaction.Deletes, KeyRange{Start: key})
		} else {
			w.garbage = append(w.garbage, KeyRange{Start: key})
		}
	}
	w.layout.Head.Checkpoint, w.layout.CheckpointKeys = upload.layout.Head.Checkpoint, upload.layout.CheckpointKeys
	w.layout.CheckpointBytes, w.upload = upload.layout.CheckpointBytes, nil
	w.layout.Head.IsPartial, w.spareKeys = false, nil
}

// AddRecord updates the record of a replica, and reports whether it did. A new position alone is written only along
// with something else, so that an idle group writes nothing.
func (w *Writer) AddRecord(transaction *Transaction, name string, record ReplicaRecord) bool {
	stored, isStored := w.records[name]
	if isStored && stored.DiskID == record.DiskID && slices.Equal(stored.Gaps, record.Gaps) &&
		(len(transaction.Puts) == 0 || stored.Applied == record.Applied) {
		return false
	}
	w.records[name] = record
	transaction.Puts = append(transaction.Puts, PutReplicaRecord(name, record))
	return true
}

// GetRaftTerm returns the term of etcd that the stamp names.
func (w *Writer) GetRaftTerm() uint64 { return w.layout.Head.Stamp.RaftTerm }

// SetRaftTerm makes the next transaction write a stamp with raftTerm.
func (w *Writer) SetRaftTerm(raftTerm uint64) {
	w.layout.Head.Stamp.RaftTerm, w.isHeadDue = raftTerm, true
}

// Finish adds the head to a transaction that writes something, and makes any other a read.
func (w *Writer) Finish(transaction *Transaction) {
	if len(transaction.Puts)+len(transaction.Deletes) == 0 && !w.isHeadDue {
		transaction.Purpose = PurposeRead
		return
	}
	w.isHeadDue = false
	w.layout.Head.Sequence++
	w.layout.Head.Stamp.Version++
	transaction.Puts = append(transaction.Puts, PutHead(w.layout.Head))
	w.guard = transaction.GetResultingGuard()
}

// CountKeys returns the number of keys that the registry should have, or false while unused keys exist.
func (w *Writer) CountKeys() (int, bool) {
	return 2 + len(w.layout.CheckpointKeys) + len(w.layout.Batches) + len(w.records), w.upload == nil && len(w.garbage) == 0 && !w.IsPartial()
}

// SizeBytes returns the size of the checkpoint and the log.
func (w *Writer) SizeBytes() int {
	return w.layout.CheckpointBytes + w.countLogBytes(w.layout.Head.Last.Position.Index)
}

func (w *Writer) countLogBytes(throughIndex uint64) (sizeBytes int) {
	for _, batch := range w.layout.Batches {
		if batch.Last <= throughIndex {
			sizeBytes += batch.SizeBytes
		}
	}
	return sizeBytes
}

// Verify returns why image is not what the writer has written. Otherwise it takes over the records of replicaNames,
// and schedules the deletion of unused keys.
func (w *Writer) Verify(image *Image, replicaNames []string) error {
	switch {
	case image.Problem != nil:
		return image.Problem
	case !image.Guard.Equal(w.guard):
		return ErrGuardChanged
	case !image.IsUntouched:
		return ErrRestored
	}
	w.records, w.upload = image.SelectRecords(replicaNames), nil
	w.findGarbage(image)
	return nil
}

func (w *Writer) findGarbage(image *Image) {
	before, after := GetLogBefore(w.layout.Head.LogStart), GetLogAfter(w.layout.Head.Last.Position.Index)
	w.garbage, w.spareKeys = nil, nil
	for _, key := range image.ListGarbage(&w.layout, slices.Collect(maps.Keys(w.records))) {
		if w.IsPartial() && key == getChunkKey(manifest.HashBytes(image.Values[key])) {
			w.spareKeys = append(w.spareKeys, key)
			continue
		}
		keys := KeyRange{Start: key}
		if before.Contains(key) {
			keys = before
		} else if after.Contains(key) {
			keys = after
		}
		if len(w.garbage) == 0 || w.garbage[len(w.garbage)-1] != keys {
			w.garbage = append(w.garbage, keys)
		}
	}
}

// CountFittingPuts returns how many of puts fit into one transaction, and at least one.
func CountFittingPuts(puts []KeyValue, maxBytes int) int {
	for count, put := range puts {
		maxBytes -= len(put.Value)
		if count > 0 && maxBytes < 0 || count == MaxOperations {
			return count
		}
	}
	return len(puts)
}

// SetCheckpoint makes state the checkpoint of the layout, and returns its keys.
func (l *Layout) SetCheckpoint(state *manifest.Manifest) []KeyValue {
	return l.setChunks(state.Encode(), false)
}

// SetPartialCheckpoint is SetCheckpoint for Head.IsPartial.
func (l *Layout) SetPartialCheckpoint(state *manifest.Manifest) []KeyValue {
	return l.setChunks((&manifest.Manifest{Summary: state.Summary}).Encode()[:1], true)
}

func (l *Layout) setChunks(chunks [][]byte, isPartial bool) []KeyValue {
	puts, rootHash := PutCheckpoint(chunks)
	l.Head.Checkpoint, l.Head.IsPartial, l.CheckpointKeys, l.CheckpointBytes = rootHash, isPartial, nil, 0
	for _, put := range puts {
		l.CheckpointKeys = append(l.CheckpointKeys, put.Key)
		l.CheckpointBytes += len(put.Value)
	}
	return puts
}

// AddBatch appends entries to the layout, and returns their key.
func (l *Layout) AddBatch(entries []*manifest.Entry) KeyValue {
	put, last := PutBatch(entries), entries[len(entries)-1]
	l.Batches = append(l.Batches, Batch{First: entries[0].Position.Index, Last: last.Position.Index, SizeBytes: len(put.Value)})
	l.Head.Last = last.Head()
	return put
}
