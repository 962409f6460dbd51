package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// DurableState is the part of a journal that has a fixed size.
type DurableState struct {
	Promised   manifest.Epoch `cbor:"1,keyasint"`
	Recovering bool           `cbor:"2,keyasint"`
	// Applied is a lower bound of the committed index. The block ID index holds the records up to it.
	Applied uint64 `cbor:"3,keyasint"`
	// ReadFloor is the lowest index at which a stale read may be answered. Rows missing below it were
	// lost here, as opposed to not fetched yet.
	ReadFloor uint64 `cbor:"4,keyasint"`
	// Unindexed holds the applied inserts whose records the block ID index can lack.
	Unindexed IndexRange `cbor:"5,keyasint,omitzero"`
	// VisibilityChangedAt is the index of the last applied entry that can have dropped, voided, detached or attached
	// rows. The served files up to a lower index are not the state at that index.
	VisibilityChangedAt uint64 `cbor:"9,keyasint,omitempty"`
	// RejoinedIn is the epoch in which the replica last left the recovering state. Only release 76083bc reads it.
	RejoinedIn manifest.Epoch `cbor:"10,keyasint,omitempty"`
}

// Journal is the durable state of a replica as it is loaded.
type Journal struct {
	State    DurableState
	Snapshot *manifest.Manifest // At or before State.Applied. The Group takes ownership.
	// Entries are consecutive, start at or before the entry after Snapshot, and reach at least State.Applied.
	Entries []*manifest.Entry
}

// JournalWrite is one atomic change of the journal. Writes become durable in order.
type JournalWrite struct {
	Sequence uint64
	// NeedsSync asks for HandleJournalSynced once the write is durable.
	NeedsSync bool
	State     DurableState
	// Snapshot, if not nil, replaces the stored manifest. All earlier renames of staged files must be
	// durable first, because the entries that would repeat them are not applied again.
	Snapshot [][]byte
	// AreRenamesDurable says that HandleFilesSynced has already confirmed that for the entries in Snapshot.
	AreRenamesDurable bool
	// The journal keeps the entries in (TrimThrough, KeepThrough], and then adds Entries.
	TrimThrough, KeepThrough uint64
	Entries                  []*manifest.Entry
	Blocks                   []manifest.BlockWrite
}

// journalState tracks what has to be written, and what waits for a write to be durable.
type journalState struct {
	sequence        uint64
	isDirty         bool
	needsSync       bool
	keepThrough     uint64 // The stored entries up to this index are those of the log.
	needsSnapshot   bool
	snapshotBytes   int
	appliedLogBytes int // Applied since the last encoded snapshot.
	blocks          map[schema.BlockID][]manifest.BlockWrite
	blockList       []manifest.BlockWrite
	waiters         []syncWaiter
	pendingSnapshot *encodedSnapshot // It is written once isSyncingFiles is false.
	isSyncingFiles  bool
}

// encodedSnapshot is the manifest after the entry at index.
type encodedSnapshot struct {
	index  uint64
	chunks [][]byte
}

type syncWaiter struct {
	sequence    uint64
	requestedAt time.Duration
	resume      func()
}

func (j *journalState) markEntriesAfter(index uint64) {
	j.keepThrough, j.isDirty = min(j.keepThrough, index), true
}

// runAfterSync calls resume once the present state is durable.
func (g *Group) runAfterSync(resume func()) {
	g.journal.isDirty, g.journal.needsSync = true, true
	g.journal.waiters = append(g.journal.waiters, syncWaiter{sequence: g.journal.sequence + 1, requestedAt: g.clock.Elapsed, resume: resume})
}

// HandleJournalSynced reports that the writes up to sequence are durable.
func (g *Group) HandleJournalSynced(sequence uint64) {
	for len(g.journal.waiters) > 0 && g.journal.waiters[0].sequence <= sequence {
		waiter := g.journal.waiters[0]
		g.journal.waiters = g.journal.waiters[1:]
		g.slowness.recordSync(waiter.requestedAt, g.clock.Elapsed)
		waiter.resume()
	}
}

// HandleFilesSynced answers Actions.SyncFiles.
func (g *Group) HandleFilesSynced() {
	g.journal.isSyncingFiles, g.journal.isDirty = false, true
}

func (g *Group) encodeSnapshot() *encodedSnapshot {
	chunks := g.manifest.Encode()
	g.journal.snapshotBytes, g.journal.appliedLogBytes = countBytes(chunks), 0
	return &encodedSnapshot{index: g.manifest.Index(), chunks: chunks}
}

// takeSnapshot returns the snapshot for the next write, or nil. One that only shortens the journal waits for
// HandleFilesSynced, so that a stalled disk blocks no event. The journal keeps its entries until then.
func (g *Group) takeSnapshot() (snapshot *encodedSnapshot, areRenamesDurable bool) {
	switch j := &g.journal; {
	case j.needsSnapshot:
		j.needsSnapshot, j.pendingSnapshot = false, nil
		return g.encodeSnapshot(), false
	case j.isSyncingFiles:
	case j.pendingSnapshot != nil:
		snapshot, j.pendingSnapshot = j.pendingSnapshot, nil
		return snapshot, true
	case j.appliedLogBytes > max(j.snapshotBytes, g.config.Limits.MinCheckpointBytes):
		j.pendingSnapshot, j.isSyncingFiles, g.actions.SyncFiles = g.encodeSnapshot(), true, true
	}
	return nil, false
}

func (g *Group) flushJournal() {
	j := &g.journal
	if !j.isDirty {
		return
	}
	j.sequence++
	write := &JournalWrite{Sequence: j.sequence, NeedsSync: j.needsSync, State: g.state, Blocks: j.blockList}
	if snapshot, areRenamesDurable := g.takeSnapshot(); snapshot != nil {
		write.Snapshot, write.AreRenamesDurable = snapshot.chunks, areRenamesDurable
		g.trimLog(snapshot.index)
	}
	write.TrimThrough = g.log.base.Position.Index
	write.KeepThrough = max(j.keepThrough, write.TrimThrough)
	write.Entries = slices.Clip(g.log.getAfter(write.KeepThrough))
	j.isDirty, j.needsSync, j.keepThrough, j.blockList = false, false, g.log.getLastIndex(), nil
	clear(j.blocks)
	g.actions.Journal = write
}

// catchUpLogFactor times RetainedLogBytes bounds the log that a leader keeps for a responsive follower.
const catchUpLogFactor = 64

// trimLog removes old entries up to index. A leader keeps those that a responsive follower has yet to apply. Otherwise
// each long transfer of the manifest would end behind the log, and need another.
func (g *Group) trimLog(index uint64) {
	retainedBytes := g.config.Limits.RetainedLogBytes
	g.log.trim(index, catchUpLogFactor*retainedBytes)
	for replica := range replicaCount {
		if g.leadership != nil && replica != g.config.Replica && g.isResponsive(replica) {
			index = min(index, g.leadership.followers[replica].report.Applied.Index)
		}
	}
	g.log.trim(max(index, g.log.base.Position.Index), retainedBytes)
}

func countBytes(values [][]byte) (sizeBytes int) {
	for _, value := range values {
		sizeBytes += len(value)
	}
	return sizeBytes
}

// replayJournal restores the state from journal. It repeats the renames of staged files that a crash has undone.
func (g *Group) replayJournal(journal *Journal) {
	g.state, g.manifest = journal.State, journal.Snapshot
	g.log = entryLog{base: g.manifest.Head, entries: journal.Entries}
	if len(journal.Entries) > 0 {
		index := journal.Entries[0].Position.Index - 1
		g.log.base = manifest.Head{Position: manifest.Position{Epoch: g.manifest.GetEpoch(index), Index: index}, Hash: journal.Entries[0].PreviousHash}
	}
	g.journal.keepThrough = g.log.getLastIndex()
	g.inventory.ActivateExpected(g.manifest, inventory.Conditions{FindBlockWrites: g.findBlockWrites}.CanSupply)
	for _, entry := range g.log.getAfter(g.manifest.Index())[:g.state.Applied-g.manifest.Index()] {
		g.applyEntry(entry)
	}
	g.inventory.InvalidateAll(g.manifest)
}

// applyThrough applies the journaled entries up to index, which are committed.
func (g *Group) applyThrough(index uint64) {
	for g.manifest.Index() < index {
		entry := g.log.getAfter(g.manifest.Index())[0]
		g.applyEntry(entry)
		for _, write := range entry.GetBlockWrites(g.manifest.InsertClock) {
			g.journal.blocks[write.ID] = append(g.journal.blocks[write.ID], write)
			g.journal.blockList = append(g.journal.blockList, write)
		}
		g.state.Applied, g.journal.isDirty = g.manifest.Index(), true
		for _, void := range entry.Void {
			g.markUnindexed(getSurvivorRange(void))
		}
		if g.manifest.IndexedAt == g.manifest.Index() {
			g.markUnindexed(IndexRange{Through: g.manifest.IndexedAt})
		}
		if g.leadership != nil {
			g.leadership.markApplied(g.manifest, entry)
			g.failVoidedWaiters(entry.Void)
		}
	}
}

func (g *Group) applyEntry(entry *manifest.Entry) {
	changedPartitions := g.manifest.Apply(entry)
	g.journal.appliedLogBytes += len(entry.Bytes())
	if entry.ChangesVisibility() {
		g.state.VisibilityChangedAt = entry.Position.Index
	}
	switch {
	case entry.Insert != nil:
		g.inventory.Invalidate(changedPartitions[len(entry.Insert.Parts):]...)
		g.inventory.ApplyInsert(g.manifest, entry)
	case entry.EpochStart != nil:
		g.inventory.InvalidateAll(g.manifest)
	default:
		g.inventory.Invalidate(changedPartitions...)
	}
	g.inventory.InvalidateStaged() // Any entry can raise the ticket floor.
}

// installSnapshot replaces the history with snapshot, a committed state that the history does not contain.
func (g *Group) installSnapshot(snapshot *manifest.Manifest, unindexed IndexRange) {
	g.logEvent("installing the manifest at %s over the journal at %s", snapshot.Head.Position, g.log.getLast().Position)
	// The journaled entries that snapshot includes are committed, and applying them places their staged files.
	for _, entry := range g.log.getAfter(g.manifest.Index()) {
		if !snapshot.Contains(entry.Position) {
			break
		}
		g.applyThrough(entry.Position.Index)
	}
	if !snapshot.Contains(g.manifest.Head.Position) {
		g.state.ReadFloor, g.state.VisibilityChangedAt = snapshot.Index(), snapshot.Index()
	} else if !snapshot.HasSameVisibility(g.manifest) {
		g.state.VisibilityChangedAt = snapshot.Index()
	}
	g.cutLog(g.manifest.Index())
	g.manifest, g.log = snapshot, entryLog{base: snapshot.Head}
	g.state.Applied = snapshot.Index()
	g.markUnindexed(unindexed)
	g.journal.needsSnapshot = true
	g.journal.markEntriesAfter(0)
	g.fetches.ResetIndex()
	g.inventory.InvalidateAll(snapshot)
}

// isCaughtUp reports whether the replica has applied everything that its leader has called committed.
func (g *Group) isCaughtUp() bool {
	f := g.following
	return f != nil && f.isConfirmed && f.match >= f.start.Index && g.manifest.Index() >= max(f.start.Index, f.commitIndex)
}

// reconcile brings the inventory up to date and emits its file operations.
func (g *Group) reconcile() {
	f, isCaughtUp := g.following, g.isCaughtUp()
	if isCaughtUp && f.needsFullReconciliation {
		f.needsFullReconciliation = false
		g.inventory.InvalidateAll(g.manifest)
	}
	g.inventory.Reconcile(g.manifest, inventory.Conditions{
		IsCaughtUp: isCaughtUp, FindBlockWrites: g.findBlockWrites,
		IsIndexIncomplete: !g.state.Unindexed.isEmpty(),
	})
	files := g.inventory.TakeActions()
	if removals := files.Remove; len(removals) > 0 {
		// After a crash the journal must still explain why these files are gone.
		g.runAfterSync(func() { g.actions.Files.Remove = append(g.actions.Files.Remove, removals...) })
	}
	g.AddSalvageFiles(files.Salvage...)
	g.AddSalvageFiles(files.OnlyStaged...)
	pending := &g.actions.Files
	pending.Activate = append(pending.Activate, files.Activate...)
	pending.Salvage = append(pending.Salvage, files.Salvage...)
	pending.OnlyStaged = append(pending.OnlyStaged, files.OnlyStaged...)
	pending.Unlogged = append(pending.Unlogged, files.Unlogged...)
	pending.Quarantine = append(pending.Quarantine, files.Quarantine...)
	if g.state.ReadFloor < g.inventory.GetCompleteIndex(g.manifest) && !g.state.Recovering {
		g.state.ReadFloor = max(g.state.ReadFloor, g.inventory.GetReadableIndex(g.manifest))
	}
}

// findBlockWrites returns the applied records about id.
func (g *Group) findBlockWrites(id schema.BlockID) ([]manifest.BlockWrite, error) {
	writes, err := g.config.Blocks.FindBlockWrites(id)
	g.impairment.recordIndexRead(id, err, g.clock.Elapsed)
	return append(slices.Clip(writes), g.journal.blocks[id]...), err
}
