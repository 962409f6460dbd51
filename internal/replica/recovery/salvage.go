package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const salvageRetryDelay = 500 * time.Millisecond

// Salvager empties the salvage directory of one replica. It writes the inserts that replay.ClassifyInsert accepts, and moves each
// file with another one to the detached directory. The file is held there until the table has its inserts, or an operator decides.
type Salvager struct {
	groupClient
	// passLock has one slot, which each pass over the pending or the held files occupies.
	passLock *semaphore.Weighted
	// copyLock serializes the offers of the peers, which can have the same files.
	copyLock *semaphore.Weighted
	// reviewWakeup has an element if the held files have changed since their last review.
	reviewWakeup chan struct{}
	isReviewing  atomic.Bool
	// reportMutex orders the calls of reportHeldFiles, and guards reportedHeldFiles.
	reportMutex       sync.Mutex
	reportedHeldFiles replication.FileEpochs

	// The mutex guards the other fields.
	lastError             error // Of the last attempt.
	isRunning             bool
	hasStartedDiscardCopy bool
}

// NewSalvager returns the salvager of the replica in config.
func NewSalvager(config Config) *Salvager {
	return &Salvager{
		groupClient: groupClient{config}, passLock: semaphore.NewWeighted(1), copyLock: semaphore.NewWeighted(1), reviewWakeup: make(chan struct{}, 1),
	}
}

// GetError returns the error of the last attempt. It runs under the mutex.
func (g *Salvager) GetError() error { return g.lastError }

// ObserveState starts one attempt to empty the salvage directory, if one is due. It runs under the mutex.
func (g *Salvager) ObserveState() {
	if g.startDiscardCopy(); g.isRunning || !g.Machine.CanSalvage() {
		return
	}
	fileCount := g.Machine.GetStatus().SalvageCount
	g.isRunning = true
	g.Group.StartTask(func(ctx context.Context) {
		err := g.runPass(ctx, func(p *salvagePass) error { return p.salvagePendingFiles(ctx) })
		g.ScheduleReview()
		if err != nil && ctx.Err() == nil {
			g.Logger.Warn("salvage failed, and will be tried again", "error", err)
			wait.Sleep(ctx, salvageRetryDelay)
		}
		_ = g.Group.PostAndWait(ctx, func() { // An error means that the group has stopped.
			if g.isRunning, g.lastError = false, err; err == nil {
				g.Machine.FinishSalvage(fileCount)
			}
		})
	})
}

// salvagePass judges files under one version of the table.
type salvagePass struct {
	*Salvager
	*replayer
	history replay.History
	// checksOffsets makes openHeldFiles call checkOffsets, which is too slow for the periodic reviews.
	checksOffsets bool
}

// runPass calls run once the replica has applied the newest table that it knows, while no other pass runs.
func (g *Salvager) runPass(ctx context.Context, run func(*salvagePass) error) error {
	if err := g.passLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.passLock.Release(1)
	p := &salvagePass{Salvager: g}
	waitContext, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	if err := g.Group.WaitUntil(waitContext, func() bool {
		table, layout := g.Group.GetTable()
		if p.history.Table = g.Machine.GetSalvageTable(); p.history.Table == nil || table == nil {
			return false
		}
		p.replayer, p.history.CanKeyVary = g.createReplayer(), CanKeyVary(table, layout)
		p.history.SetViews(g.Machine.Manifest())
		p.history.MayBeArchive = table.MayBeArchive
		p.history.Definition = table
		p.history.HasDroppedVaryingDefault = len(table.Deduplication.EarlierColumns) > 0
		p.history.MayHaveUnlinkedRetry = len(table.Deduplication.DroppedColumns) > 0 && table.Deduplication.DigestKeyID == 0 // v0.3 can have written to it.
		return true
	}); err != nil {
		return fmt.Errorf("wait for the replica to apply the log of a leader: %w", err)
	}
	defer p.close()
	defer g.reportHeldFiles(ctx) // Before FinishSalvage, so that no read between the two is unmarked.
	if p.table.Seal != nil {     // The drop that follows would remove rows that the views lack.
		return errcode.New(errcode.TableIsReadOnly, "a partition of the table is being dropped or detached; retry later")
	}
	p.isVersionExact, p.salvageTable = true, p.history.Table // The visibility of the files holds for this version only.
	p.role, p.checkSelections = reservation.SalvageWrite, p.checkNotRetried
	return run(p)
}

func (g *Salvager) countPendingFiles() (fileCount int) {
	g.Group.RunLocked(func() { fileCount = g.Machine.GetStatus().SalvageCount })
	return fileCount
}

func (p *salvagePass) salvagePendingFiles(ctx context.Context) error {
	var names []string
	err := errors.New("the disk has failed before the listing of the salvage directory")
	// A listing that overlaps a move of files could lack some partitions of an insert.
	p.Group.RunLocked(func() { p.Group.EnqueueDiskCall(func() { names, err = p.FS.List(p.SalvageDirectory) }) })
	if slices.Sort(names); err != nil {
		return err
	}
	if p.isStagingTable() {
		return p.discardRestoredFiles(ctx, names)
	}
	var files []*replay.File
	for _, name := range names {
		file, err := p.openFile(ctx, p.FS.PathJoin(p.SalvageDirectory, name))
		switch {
		case part.IsDamagedContent(err):
			err = p.keepFile(file, replay.Broken)
		case err != nil:
		case !p.canJudge(file):
			err = errors.New("a file precedes a DELETE whose condition is erased, or has one that was given up, and waits until the replica has its missing parts, or they are voided")
		case p.history.IsObsolete(file):
			err = p.keepFile(file, replay.Dropped)
		case p.handles[file].CheckTable(p.table) != nil:
			err = p.keepFile(file, replay.Schema)
		default:
			_, formerName := splitName(name)
			p.Group.RunLocked(func() {
				file.Evidence = replay.GetEvidence(p.Machine, formerName, strings.HasPrefix(name, partstore.OnlyStagedPrefix))
				file.IsLateCommit = replay.IsLateCommit(p.Machine.Manifest(), formerName)
			})
			files = append(files, file)
		}
		if err != nil {
			return err
		}
	}
	if len(files) > 0 {
		if err := p.loadDiscards(ctx, files); err != nil {
			return err
		}
	}
	// Dropped rows that a view lacks must not hold back the other partitions of their inserts.
	isVisible := func(file *replay.File) bool { return !p.history.IsDropped(file) }
	reasons, err := p.offerFiles(ctx, slices.DeleteFunc(slices.Clone(files), p.history.IsDropped), false)
	if err != nil {
		return err
	}
	droppedReasons, err := p.offerFiles(ctx, slices.DeleteFunc(slices.Clone(files), isVisible), false)
	if maps.Copy(reasons, droppedReasons); err != nil {
		return err
	}
	hasEqualInsert, err := p.findOtherAttempts(ctx, slices.DeleteFunc(slices.Clone(files), func(file *replay.File) bool {
		return file.Evidence == replay.NeverAcknowledged || reasons[file].IsHeld()
	}), manifest.Block.HasContentID, p.findExistingRows)
	if err == nil && len(reasons) > 0 {
		err = p.waitForCommittedEntries(ctx)
	}
	if err != nil {
		return err
	}
	for _, file := range files {
		reason := reasons[file]
		if hasEqualInsert[file] {
			reason = replay.Equal
		}
		if reason == "" {
			err = errors.Join(err, p.FS.Remove(file.Name))
			continue
		}
		p.Group.RunLocked(func() { reason = file.ChooseStoredReason(reason, p.Machine.Manifest()) })
		err = errors.Join(err, p.keepFile(file, reason))
	}
	p.Logger.Info("salvage is complete", "files", len(names))
	return errors.Join(err, durable.SyncDirectory(p.FS, p.SalvageDirectory))
}

// isStagingTable reports whether a RESTORE is filling the table. Its index has one block ID for each part and none of their inserts, so a
// replay would double them. The RESTORE has loaded again what the history lacks, or fails.
func (p *salvagePass) isStagingTable() bool {
	return p.table.Restored != nil && !slices.ContainsFunc(p.history.Table.Operations, func(o manifest.PartitionOperation) bool { return o.Kind == manifest.IndexParts })
}

// discardRestoredFiles holds each file with an insert that no backup has. It has followed a publication that a forced catalog has given up.
func (p *salvagePass) discardRestoredFiles(ctx context.Context, names []string) (err error) {
	for _, name := range names {
		file, fileError := p.openFile(ctx, p.FS.PathJoin(p.SalvageDirectory, name))
		switch {
		case part.IsDamagedContent(fileError):
			fileError = p.keepFile(file, replay.Broken)
		case fileError != nil:
		case file.GetVersion() > p.table.Restored.Version:
			fileError = p.keepFile(file, replay.Undated)
		default:
			fileError = p.FS.Remove(file.Name)
		}
		err = errors.Join(err, fileError)
	}
	p.Logger.Info("salvage has removed the files of an unfinished RESTORE, whose backup has their rows", "files", len(names))
	return errors.Join(err, durable.SyncDirectory(p.FS, p.SalvageDirectory))
}

// offerFiles offers the inserts of files to the group, and returns a reason for each file with one that the group still lacks.
// Two replicas have the rows of all other inserts afterwards. See replay.Candidate for isApproved.
func (p *salvagePass) offerFiles(ctx context.Context, files []*replay.File, isApproved bool) (map[*replay.File]replay.Reason, error) {
	for _, file := range files {
		if err := p.Files.KeepAbandonedColumns(p.table, p.handles[file]); err != nil {
			return nil, err
		}
	}
	hasRetryElsewhere, err := p.excludeRetriedInserts(ctx, files)
	if err != nil {
		return nil, err
	}
	reasons := map[*replay.File]replay.Reason{}
	holdFiles := func(candidate replay.Candidate) (isHeld bool) {
		candidate.IsApproved = isApproved
		decision := replay.ClassifyInsert(candidate, p.history)
		for _, share := range candidate.Shares {
			if decision.Action == replay.Hold {
				reasons[share.File] = reasons[share.File].Join(decision.Reason)
			}
		}
		return decision.Action == replay.Hold
	}
	p.isWithheld = func(batch replay.Batch, selection *shard.Selection) bool {
		candidate := batch.GetSelectedCandidate(*selection)
		selection.SavedPartitions = slices.Concat(selection.SavedPartitions, p.history.ListSettledPartitions(candidate))
		return holdFiles(candidate)
	}
	var replayKeys []uint64
	p.observeSaved = func(candidate replay.Candidate) {
		if !holdFiles(candidate) && isApproved && manifest.GetQueuedHome(candidate.Shares[0].File.Partition) != 0 {
			for _, share := range candidate.Shares {
				replayKeys = append(replayKeys, p.getReplayKey(share.File, share.Insert))
			}
		}
	}
	p.observeRefusal = p.observeSaved
	replay.SortByEvidence(files)
	conflicting, err := p.replayFiles(ctx, files)
	if replayKeys != nil {
		err = errors.Join(err, p.addDiscardedKeys(replayKeys))
	}
	for _, file := range conflicting {
		reasons[file] = reasons[file].Join(replay.Conflict)
	}
	for file := range hasRetryElsewhere {
		reasons[file] = reasons[file].Join(replay.Equal)
	}
	return reasons, err
}

// keepFile moves file to the detached directory.
func (p *salvagePass) keepFile(file *replay.File, reason replay.Reason) error {
	if (reason == replay.Detached || reason == replay.Unmatched) && p.FormatVersion.Get() < clusterformat.Version4 {
		reason = replay.Retried // After a rollback, the status of 76083bc would omit a file with either reason.
	}
	_, formerName := splitName(p.FS.PathBase(file.Name))
	return p.Files.Detach(file.Name, formerName, FormatReason(reason))
}
