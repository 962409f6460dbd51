package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

const (
	// The check finds a replaced value by its revision, which a rollback can hide. A read of every key backs
	// it up, paced by verifyBytesPerSecond within the check interval and maxVerifyInterval.
	verifyBytesPerSecond = 4 << 10
	maxVerifyInterval    = 10 * time.Minute
	// recordInterval paces the updates of the replica records.
	recordInterval = 2 * time.Second
)

// registryWriter is a leader's knowledge of the registry. The leader is the only writer of its group's keys.
type registryWriter struct {
	guard   registry.Guard
	layout  registry.Layout
	records [replicaCount]*registry.ReplicaRecord
	garbage []registry.KeyRange
	upload  *checkpointUpload

	checkedAt, verifyAt, recordedAt time.Duration
	isCheckDue, isVerifyDue         bool
}

// checkpointUpload is a checkpoint that is written in steps, along with the appends.
type checkpointUpload struct {
	layout registry.Layout // Only the checkpoint fields are set.
	index  uint64
	puts   []registry.KeyValue
}

// HandleRegistryChange reports that a watch saw a change of the group's keys.
func (g *Group) HandleRegistryChange() {
	if g.leadership != nil {
		g.leadership.writer.isCheckDue = true
	}
}

// writeRegistry starts the leader's next transaction, if there is anything to write or check.
func (g *Group) writeRegistry() {
	l, now := g.leadership, g.clock.Elapsed
	w := &l.writer
	if g.operation != nil {
		return
	}
	if w.isVerifyDue || now >= w.verifyAt {
		g.verifyRegistry()
		return
	}
	transaction := &registry.Transaction{Purpose: registry.PurposeMaintenance, Guard: w.guard}
	var batch []*manifest.Entry
	if len(w.garbage) > 0 {
		// Garbage goes first and alone, because later writes can reuse its keys.
		count := min(len(w.garbage), maxTransactionOperations)
		transaction.Deletes, w.garbage = w.garbage[:count], w.garbage[count:]
	} else {
		if batch = l.proposals.takeQueued(g.config.Limits.MaxBatchBytes); len(batch) > 0 {
			transaction.Purpose, transaction.Puts = registry.PurposeAppend, []registry.KeyValue{addBatch(&w.layout, batch)}
		}
		if transaction.SizeBytes() < g.config.Limits.MaxBatchBytes/2 {
			g.addCheckpointStep(transaction)
		}
		g.addReplicaRecords(transaction)
	}
	transaction.CountKeys = w.upload == nil && len(w.garbage) == 0 && (w.isCheckDue || now-w.checkedAt >= g.getCheckInterval())
	if len(transaction.Puts)+len(transaction.Deletes) > 0 {
		w.layout.Head.Sequence++
		transaction.Puts = append(transaction.Puts, registry.PutHead(w.layout.Head))
	} else if transaction.Purpose = registry.PurposeRead; !transaction.CountKeys && !g.hasUnconfirmedFollower() {
		return
	}
	if transaction.CountKeys {
		w.checkedAt, w.isCheckDue, transaction.CheckedRevision = now, false, g.registry.checkedRevision
	}
	g.executeForLeader(transaction, batch)
}

func (g *Group) hasUnconfirmedFollower() bool {
	return slices.ContainsFunc(g.leadership.followers[:], func(p followerProgress) bool { return p.hasReport && !p.isConfirmed })
}

func (g *Group) executeForLeader(transaction *registry.Transaction, batch []*manifest.Entry) {
	l := g.leadership
	// Only a process that is known before the transaction is sent had started before it was executed.
	var processes [replicaCount]manifest.ProcessID
	for replica, progress := range l.followers {
		processes[replica] = progress.report.Process
	}
	g.execute(transaction, func(result registry.Result, isAmbiguous bool) {
		if !result.Succeeded {
			if !isAmbiguous {
				l.proposals.sentIndex = g.log.getLastIndex()
			}
			g.stepDown("the registry's claim or head has changed", g.config.Replica)
			return
		}
		w := &l.writer
		w.guard = transaction.GetResultingGuard()
		for replica := range l.followers {
			if progress := &l.followers[replica]; progress.hasReport && !progress.isConfirmed && progress.report.Process == processes[replica] {
				progress.isConfirmed, progress.isAppendDue = true, true
			}
		}
		g.appendEntries(batch)
		g.recordMatch(g.log.getLastIndex())
		l.restore.recordedRound = l.restore.recordingRound
		if transaction.CountKeys && result.KeyCount >= 0 && result.KeyCount != w.countKeys() {
			w.isVerifyDue = true
		}
	})
}

func (w *registryWriter) countKeys() int {
	count := 2 + len(w.layout.CheckpointKeys) + len(w.layout.Batches)
	for _, record := range w.records {
		if record != nil {
			count++
		}
	}
	return count
}

func (w *registryWriter) scheduleVerification(now, checkInterval time.Duration) {
	sizeBytes := w.layout.CheckpointBytes + w.countTrimmableBytes(w.layout.Head.Last.Position.Index)
	w.verifyAt = now + max(min(time.Duration(sizeBytes/verifyBytesPerSecond)*time.Second, maxVerifyInterval), checkInterval)
}

// verifyRegistry reads and checks every key. It writes nothing.
func (g *Group) verifyRegistry() {
	l := g.leadership
	w, requests := &l.writer, len(l.restore.requests)
	w.isVerifyDue, w.checkedAt = false, g.clock.Elapsed
	w.scheduleVerification(g.clock.Elapsed, g.getCheckInterval())
	g.execute(&registry.Transaction{Purpose: registry.PurposeRead, ReadAll: true}, func(result registry.Result, _ bool) {
		image := registry.ReadImage(result.Keys)
		switch {
		case image.Problem != nil:
			g.stepDown(image.Problem.Error(), g.config.Replica)
		case !image.Guard.Equal(w.guard):
			g.stepDown("the registry's claim or head has changed", g.config.Replica)
		default:
			for replica, name := range g.config.Names {
				w.records[replica] = nil
				if record, found := image.Records[name]; found {
					w.records[replica] = &record
				}
			}
			w.upload, w.garbage = nil, g.findGarbage(image, w)
			g.answerVerifications(requests)
		}
	})
}

// findGarbage returns the keys of image that w does not use.
func (g *Group) findGarbage(image *registry.Image, w *registryWriter) []registry.KeyRange {
	var names []string
	for replica, record := range w.records {
		if record != nil {
			names = append(names, g.config.Names[replica])
		}
	}
	before, after := registry.GetLogBefore(w.layout.Head.LogStart), registry.GetLogAfter(w.layout.Head.Last.Position.Index)
	var garbage []registry.KeyRange
	for _, key := range image.ListGarbage(&w.layout, names) {
		keys := registry.KeyRange{Start: key}
		if before.Contains(key) {
			keys = before
		} else if after.Contains(key) {
			keys = after
		}
		if len(garbage) == 0 || garbage[len(garbage)-1] != keys {
			garbage = append(garbage, keys)
		}
	}
	return garbage
}

// addCheckpointStep checkpoints once the log is larger than the manifest, which bounds both the size of
// the registry and the bytes written for each entry. The last step switches the head and trims the log.
func (g *Group) addCheckpointStep(transaction *registry.Transaction) {
	w := &g.leadership.writer
	if w.upload == nil && g.leadership.isServing() && w.countTrimmableBytes(g.manifest.Index()) > max(w.layout.CheckpointBytes, g.config.Limits.MinCheckpointBytes) {
		w.upload = &checkpointUpload{index: g.manifest.Index()}
		w.upload.puts = slices.DeleteFunc(setCheckpoint(&w.upload.layout, g.manifest),
			func(put registry.KeyValue) bool { return slices.Contains(w.layout.CheckpointKeys, put.Key) })
	}
	upload := w.upload
	if upload == nil {
		return
	}
	count := countFittingPuts(upload.puts, g.config.Limits.MaxBatchBytes/4)
	transaction.Puts, upload.puts = append(transaction.Puts, upload.puts[:count]...), upload.puts[count:]
	if len(upload.puts) > 0 {
		return
	}
	w.layout.Batches = slices.DeleteFunc(w.layout.Batches, func(batch registry.Batch) bool { return batch.Last <= upload.index })
	w.layout.Head.LogStart = w.layout.Head.Last.Position.Index + 1
	if len(w.layout.Batches) > 0 {
		w.layout.Head.LogStart = w.layout.Batches[0].First
	}
	transaction.Deletes = append(transaction.Deletes, registry.GetLogBefore(w.layout.Head.LogStart))
	for _, key := range w.layout.CheckpointKeys {
		if slices.Contains(upload.layout.CheckpointKeys, key) {
			continue
		}
		if len(transaction.Puts)+len(transaction.Deletes) < maxTransactionOperations {
			transaction.Deletes = append(transaction.Deletes, registry.KeyRange{Start: key})
		} else {
			w.garbage = append(w.garbage, registry.KeyRange{Start: key})
		}
	}
	w.layout.Head.Checkpoint, w.layout.CheckpointKeys = upload.layout.Head.Checkpoint, upload.layout.CheckpointKeys
	w.layout.CheckpointBytes, w.upload = upload.layout.CheckpointBytes, nil
}

func (w *registryWriter) countTrimmableBytes(index uint64) (sizeBytes int) {
	for _, batch := range w.layout.Batches {
		if batch.Last <= index {
			sizeBytes += batch.SizeBytes
		}
	}
	return sizeBytes
}

// addReplicaRecords updates the records lazily. A new position alone is written only along with something
// else, so that an idle group writes nothing.
func (g *Group) addReplicaRecords(transaction *registry.Transaction) {
	l, now := g.leadership, g.clock.Elapsed
	w := &l.writer
	isRestoreWaiting := l.restore.recordingRound < l.restore.checkRound && g.haveReplicasChecked()
	if !isRestoreWaiting && now-w.recordedAt < recordInterval {
		return
	}
	isWriting := len(transaction.Puts) > 0
	for replica, name := range g.config.Names {
		report := &l.followers[replica].report
		if !g.isResponsive(replica) || report.Match < l.start.Position.Index {
			continue
		}
		record := createReplicaRecord(report, max(g.transfers.settled.index, l.restore.index))
		// Applied must not be ahead of what is durable, or a crash would look like an old disk.
		if record.Applied.Index > report.Match {
			record.Applied = manifest.Position{Epoch: l.epoch, Index: report.Match}
		}
		stored := w.records[replica]
		if stored == nil || stored.DiskID != record.DiskID || !slices.Equal(stored.Gaps, record.Gaps) || isWriting && stored.Applied != record.Applied {
			w.records[replica], w.recordedAt = &record, now
			transaction.Puts = append(transaction.Puts, registry.PutReplicaRecord(name, record))
		}
	}
	if isRestoreWaiting {
		l.restore.recordingRound = l.restore.checkRound
		if len(transaction.Puts) == 0 {
			l.restore.recordedRound = l.restore.checkRound
		}
	}
}
