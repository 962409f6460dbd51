package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// The pause between two reviews doubles within these limits, and is at least reviewPauseFactor times the length of the last.
const (
	minReviewPause    = 250 * time.Millisecond
	maxReviewPause    = 8 * time.Second
	reviewPauseFactor = 20
)

// listHeldNames returns the names of the held files, sorted.
func (g *Salvager) listHeldNames() []string {
	return slices.DeleteFunc(g.listDirectory(g.DetachedDirectory), func(name string) bool {
		reason, _ := splitName(name)
		return !reason.IsHeld()
	})
}

// ListHeldFiles returns the former names of the files that wait for an operator.
func (g *Salvager) ListHeldFiles() (names []string) {
	for _, name := range g.listHeldNames() {
		_, formerName := splitName(name)
		names = append(names, formerName)
	}
	return names
}

// CountHeldFiles returns the number of files that wait for an operator.
func (g *Salvager) CountHeldFiles() int { return len(g.listHeldNames()) }

// LoadHeldFiles tells the machine, before its first event, whether any file is held. Its first report could otherwise deny that.
func (g *Salvager) LoadHeldFiles() {
	g.reportedHeldFiles = replication.FileEpochs{}.Add(g.ListHeldFiles()...)
	g.Machine.SetHeldFiles(g.reportedHeldFiles)
}

// reportHeldFiles tells the machine whether any file is held, and returns that.
func (g *Salvager) reportHeldFiles(ctx context.Context) (hasHeldFiles bool) {
	g.reportMutex.Lock()
	defer g.reportMutex.Unlock()
	held := replication.FileEpochs{}.Add(g.ListHeldFiles()...)
	if !slices.Equal(held, g.reportedHeldFiles) {
		g.reportedHeldFiles = held
		_ = g.Group.PostAndWait(context.WithoutCancel(ctx), func() { g.Machine.SetHeldFiles(held) }) // An error means that the group has stopped.
	}
	return len(held) > 0
}

// ScheduleReview starts the reviews of the held files, which continue while there are any. It does not block.
// A review removes the files whose inserts a retry, another replica or a drop has settled, and copies the others to the peers.
func (g *Salvager) ScheduleReview() {
	select {
	case g.reviewWakeup <- struct{}{}:
	default:
	}
	if g.isReviewing.Swap(true) {
		return
	}
	g.Group.StartTask(func(ctx context.Context) {
		g.runReviews(ctx)
		if g.isReviewing.Store(false); len(g.reviewWakeup) > 0 && ctx.Err() == nil {
			g.ScheduleReview()
		}
	})
}

func (g *Salvager) runReviews(ctx context.Context) {
	var lastMessage string
	defer g.ReportReview(nil)
	for pause := minReviewPause; ; {
		select {
		case <-g.reviewWakeup:
			pause = minReviewPause
		case <-time.After(pause):
			pause = min(2*pause, maxReviewPause)
		case <-ctx.Done():
			return
		}
		if g.Group.RunLocked(func() {}); !g.reportHeldFiles(ctx) { // The moves that the machine has decided are done then.
			return
		}
		var held *heldSet
		startedAt := time.Now()
		err := g.runPass(ctx, func(p *salvagePass) (err error) {
			held, err = p.reviewHeldFiles(ctx, func(replay.Candidate, replay.Reason) {})
			return err
		})
		if pause = max(pause, min(reviewPauseFactor*time.Since(startedAt), time.Minute)); held != nil {
			err = errors.Join(err, g.copyHeldFiles(ctx, held))
		}
		g.ReportReview(err)
		if message := fmt.Sprint(err); message != lastMessage && ctx.Err() == nil {
			if lastMessage = message; err != nil {
				g.Logger.Warn("the review of held files failed, and will be tried again", "error", err)
			}
		}
	}
}

// heldSet is the held files of a replica.
type heldSet struct {
	// files can be replayed. Their scans omit the discarded shares.
	files []*replay.File
	// unusableFiles are corrupt, or do not fit the table.
	unusableFiles []*replay.File
	// discardedKeys has the keys of the shares that the scans have omitted, and hasDiscardedShare their files.
	discardedKeys     map[uint64]bool
	hasDiscardedShare map[*replay.File]bool
}

// openHeldFiles sets aside the files whose rows DDL has dropped since, and returns the others.
func (p *salvagePass) openHeldFiles(ctx context.Context) (*heldSet, error) {
	isDiscarded, err := p.readDiscardedKeys()
	if err != nil {
		return nil, err
	}
	held := &heldSet{discardedKeys: map[uint64]bool{}, hasDiscardedShare: map[*replay.File]bool{}}
	names, isListedByPeer := p.listHeldNames(), map[uint64]bool(nil)
	if slices.ContainsFunc(names, func(name string) bool { return manifest.GetQueuedHome(parseSalvageName(name).Partition) != 0 }) {
		peerKeys, err := p.fetchPeerKeys(ctx, 0) // This replica can have missed a replay.
		isListedByPeer = makeKeySet(peerKeys)
		p.logFailure("ask the peers for the replays of queued inserts", err)
	}
	for _, name := range names {
		file, err := p.scanFile(ctx, p.FS.PathJoin(p.DetachedDirectory, name))
		switch file.HoldReason, _ = splitName(name); {
		case file.HoldReason == replay.Broken || part.IsDamagedContent(err):
			file.HoldReason, held.unusableFiles = replay.Broken, append(held.unusableFiles, file)
		case err != nil:
			return nil, err
		case p.history.IsObsolete(file):
			if err := p.keepFile(file, replay.Dropped); err != nil {
				return nil, err
			}
		case p.handles[file].CheckTable(p.table) != nil:
			file.HoldReason, held.unusableFiles = replay.Schema, append(held.unusableFiles, file)
		default:
			if file.HoldReason == replay.Unlogged {
				file.Evidence = replay.OnlyStaged
			}
			filterInserts(file, func(insert replay.Insert) bool {
				if key := p.getReplayKey(file, insert); isDiscarded[key] || isListedByPeer[key] {
					held.discardedKeys[key], held.hasDiscardedShare[file] = true, true
					return false
				}
				key := p.getCopyKey(file, insert)
				if isDiscarded[key] {
					held.discardedKeys[key], held.discardedKeys[getShareKey(file, insert)], held.hasDiscardedShare[file] = true, true, true
				}
				return !isDiscarded[key]
			})
			held.files = append(held.files, file)
		}
	}
	replay.SortByEvidence(held.files)
	if p.checksOffsets {
		return held, p.checkOffsets(ctx, held.files)
	}
	return held, nil
}

// checkOffsets sets the OffsetCheck of files, if they have batches of streams. It reads the whole block ID index.
func (p *salvagePass) checkOffsets(ctx context.Context, files []*replay.File) error {
	var batches []schema.StreamRange
	err := replay.ScanChunks(files, func(_ *replay.File, insert replay.Insert) {
		if !insert.Block.Stream.IsZero() {
			batches = append(batches, insert.Block.Stream)
		}
	}, func() error { return nil })
	if err != nil || batches == nil {
		return err
	}
	if err := p.waitForCommittedEntries(ctx); err != nil {
		return err
	}
	var check *stream.OffsetCheck
	p.Group.RunLocked(func() {
		if state := p.Machine.Manifest(); p.Machine.IsIndexedThrough(state.Head.Position) {
			check = stream.NewOffsetCheck(state, batches)
		}
	})
	if check == nil {
		return nil
	}
	for _, file := range files {
		file.OffsetCheck = check
	}
	return p.Blocks.ScanBlockWrites(func(writes []manifest.BlockWrite) error {
		for _, write := range writes {
			if check.NeedsRecord(write) {
				p.Group.RunLocked(func() { check.AddRecord(p.Machine.Manifest(), write) })
			}
		}
		return ctx.Err()
	})
}

// filterInserts removes from the scans of file the records that isKept refuses.
func filterInserts(file *replay.File, isKept func(replay.Insert) bool) {
	scanInserts := file.ScanInserts
	file.ScanInserts = func(visit func(replay.Insert) error) error {
		return scanInserts(func(insert replay.Insert) error {
			if !isKept(insert) {
				return nil
			}
			return visit(insert)
		})
	}
}

// visitHeldInserts calls visit for each insert of files that needs a decision, as this replica's index says.
func (p *salvagePass) visitHeldInserts(ctx context.Context, files []*replay.File, visit func(replay.Candidate, replay.Reason)) error {
	if len(files) == 0 {
		return nil
	}
	if err := p.waitForCommittedEntries(ctx); err != nil {
		return err
	}
	return replay.ScanBatches(files, func(batch replay.Batch) (err error) {
		candidates, blockIndexes := make([]replay.Candidate, len(batch.Blocks)), map[*replay.File]int{}
		var shares []equalInsert
		for index, block := range batch.Blocks {
			var verdict manifest.Verdict
			if verdict, _, err = p.deduplicateLocally(batch.OfferBlock(index, p.history.Table)); err != nil {
				return err
			}
			candidates[index] = batch.GetCandidate(index, verdict)
			for _, share := range candidates[index].Shares {
				if block.HasContentID() && len(candidates[index].ListAbsentShares()) == 0 {
					file := &replay.File{Name: share.File.Name, Partition: share.File.Partition} // markEqualInserts reports files, so each share has its own.
					shares, blockIndexes[file] = append(shares, equalInsert{share.Insert, file}), index
				}
			}
		}
		hasOtherAttempt := map[*replay.File]bool{}
		if err := p.markEqualInserts(ctx, shares, p.findExistingRows, hasOtherAttempt); err != nil {
			return err
		}
		for file := range hasOtherAttempt {
			candidates[blockIndexes[file]].HasOtherAttempt = true
		}
		for _, candidate := range candidates {
			if decision := replay.ClassifyInsert(candidate, p.history); decision.Reason.IsHeld() {
				visit(candidate, decision.Reason)
			}
		}
		return nil
	})
}

// reviewHeldFiles removes the files without a held insert, and returns the others, even if that fails. It writes no row,
// and calls visit as visitHeldInserts does.
func (p *salvagePass) reviewHeldFiles(ctx context.Context, visit func(replay.Candidate, replay.Reason)) (*heldSet, error) {
	held, err := p.openHeldFiles(ctx)
	if err != nil {
		return nil, err
	}
	isHeldBlock := map[manifest.Block]bool{}
	if err := p.visitHeldInserts(ctx, held.files, func(candidate replay.Candidate, reason replay.Reason) {
		isHeldBlock[candidate.Block] = true
		visit(candidate, reason)
	}); err != nil {
		return nil, err
	}
	isHeld, err := findFilesWith(held.files, isHeldBlock)
	if err != nil {
		return nil, err
	}
	settled := slices.DeleteFunc(slices.Clone(held.files), func(file *replay.File) bool { return isHeld[file] })
	offerContext, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	held.files = slices.DeleteFunc(held.files, func(file *replay.File) bool { return !isHeld[file] })
	reasons, err := p.offerFiles(offerContext, settled, false)
	if err != nil || len(settled) == 0 {
		return held, err
	}
	for _, file := range settled {
		switch {
		case reasons[file].IsHeld():
		case reasons[file] != "":
			err = errors.Join(err, p.keepFile(file, reasons[file]))
		case held.hasDiscardedShare[file]:
			err = errors.Join(err, p.keepFile(file, replay.Discarded))
		default:
			p.Logger.Info("the table has every insert of a held file", "path", file.Name)
			err = errors.Join(err, p.FS.Remove(file.Name))
		}
	}
	return held, errors.Join(err, durable.SyncDirectory(p.FS, p.DetachedDirectory))
}

// findFilesWith returns those of files that have one of blocks. A replay.Candidate names only one file for each partition.
func findFilesWith(files []*replay.File, blocks map[manifest.Block]bool) (map[*replay.File]bool, error) {
	hasBlock := map[*replay.File]bool{}
	return hasBlock, replay.ScanChunks(files, func(file *replay.File, insert replay.Insert) {
		if blocks[insert.Block] {
			hasBlock[file] = true
		}
	}, func() error { return nil })
}
