package replay

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// Evidence is what the origin of a salvaged file proves about its inserts. Stronger evidence has a lower value.
type Evidence uint8

// The kinds of evidence.
const (
	// Logged: an entry has named the file, so its inserts were not refused, and can have been acknowledged.
	Logged Evidence = iota
	// OnlyStaged: no entry that names the file has survived, or nothing suggests that its entry was committed.
	OnlyStaged
	// NeverAcknowledged: the log has every committed entry of the file's epoch, and none names it.
	NeverAcknowledged
)

// GetEvidence judges a file in the salvage directory of group. isOnlyStaged says that inventory.Actions.OnlyStaged has moved it.
// Any other staged file there belongs to an entry that was cut from the journal.
func GetEvidence(group *replication.Group, formerName string, isOnlyStaged bool) Evidence {
	switch staged, isStaged := inventory.ParseStagedFileName(formerName); {
	case isOnlyStaged:
		return OnlyStaged
	case isStaged && !group.MayHaveCommitted(staged.Ticket):
		return NeverAcknowledged
	case isStaged && group.HasTrimmedEpoch(staged.Ticket.Epoch) && IsLateCommit(group.Manifest(), formerName):
		return OnlyStaged // No flag has given up an entry since, so its client has probably seen no success, and can have used another token.
	}
	return Logged
}

// CanJudge reports whether a salvage can begin with file. Every replica can have given up such a file at the same time, and
// still count as a holder of its rows. So it is judged only once this replica has them again, or they are voided.
func CanJudge(group *replication.Group, file *File) bool {
	return !file.LacksDelete && !file.MayHaveAbandonedDelete || len(group.Inventory().ListGaps()) == 0
}

// Share is the rows of one insert in one partition.
type Share struct {
	Insert
	File *File
}

// Candidate is one client insert in salvaged files.
type Candidate struct {
	Block  manifest.Block
	Shares []Share // One for each partition. None is in a file for which History.IsObsolete holds.
	// Verdict is the group's for Block, at the version of History.Table.
	Verdict manifest.Verdict
	// HasOtherAttempt says that Block has no token, and that the rows which Verdict has found are from another attempt.
	HasOtherAttempt bool
	// IsApproved says that an operator has asked for the replay.
	IsApproved bool
}

// GetCandidate returns the insert of b.Blocks[index].
func (b *Batch) GetCandidate(index int, verdict manifest.Verdict) Candidate {
	candidate := Candidate{Block: b.Blocks[index], Verdict: verdict}
	for offset, file := range b.Sources[index] {
		candidate.Shares = append(candidate.Shares, Share{b.records[index][offset], file})
	}
	return candidate
}

// GetSelectedCandidate is GetCandidate with the verdict of a reservation.
func (b *Batch) GetSelectedCandidate(selection insertion.Selection) Candidate {
	verdict := manifest.Verdict{
		Kind: manifest.NewBlock, SavedPartitions: selection.SavedPartitions, ExpiredPartitions: selection.ExpiredPartitions,
		CountedPartitions: selection.CountedPartitions, MayBeCounted: selection.MayBeCounted,
		DetachedPartition: selection.DetachedPartition, OtherDetachedPartitions: selection.OtherDetachedPartitions,
	}
	if len(selection.SavedPartitions) > 0 {
		verdict.Kind = manifest.PartialBlock
	}
	return b.GetCandidate(selection.Block, verdict)
}

// GetSavedCandidate is GetCandidate for an insert that the group has after a commit. See manifest.Verdict for the partitions.
func (b *Batch) GetSavedCandidate(index int, detachedPartition string, otherDetachedPartitions []string) Candidate {
	return b.GetCandidate(index, manifest.Verdict{Kind: manifest.DuplicateBlock, DetachedPartition: detachedPartition, OtherDetachedPartitions: otherDetachedPartitions})
}

// History is what the catalog and the operator have said about the table.
type History struct {
	Table *manifest.Table
	// Definition is the one that Table encodes. It can be nil for a table that has not grown.
	Definition *schema.Table
	// CanKeyVary says that a default such as now() can put the rows of a retry in other partitions.
	CanKeyVary bool
	// HasDroppedVaryingDefault says that such a default, which is part of the block ID of an insert without a token, was dropped.
	HasDroppedVaryingDefault bool
	// MayHaveUnlinkedRetry says that a column was dropped, and that 76083bc can have saved a retry since. The origin ID of such a retry
	// does not derive from its insert_fallback_token.
	MayHaveUnlinkedRetry bool
	// WasDiscarded, if not nil, reports whether an operator has discarded a copy of a share.
	WasDiscarded func(Share) bool
	// Views and ClockSeconds are from SetViews.
	Views        manifest.ViewHistory
	ClockSeconds uint64
	// MayBeArchive, if not nil, is that method of the schema.Table.
	MayBeArchive func(tableVersion uint64) bool
}

// IsDropped reports whether DDL has certainly dropped the rows of file.
func (h History) IsDropped(file *File) bool {
	version := file.GetVersion()
	return h.Table.GetVisibility(file.Partition, version) == manifest.Dropped && version >= h.Table.OperationsAfter &&
		h.Table.FindDoubt(file.Partition, version) != manifest.HaveNoOrder
}

// Action is what salvage does with an insert.
type Action uint8

// The actions.
const (
	Write Action = iota // Write the shares that the group lacks.
	Skip                // The group has every share.
	Hold                // Keep the files. An operator has to decide if the reason IsHeld.
)

// Decision is the result of ClassifyInsert. Reason is set for Hold.
type Decision struct {
	Action Action
	Reason Reason
}

// ClassifyInsert writes an insert only with proof that it was logged, is whole, and cannot have been removed since.
// An operator's approval replaces that proof, but never doubles a block ID or exposes detached rows.
func ClassifyInsert(candidate Candidate, history History) Decision {
	absent := history.listUnsettledShares(candidate)
	// The group can have such a share as a visible retry, which a drop would remove although it spares the share.
	mayBeVisible := func(share Share) bool {
		id := share.File.Partition
		return history.isDetached(share) && id != candidate.Verdict.DetachedPartition && !slices.Contains(candidate.Verdict.OtherDetachedPartitions, id)
	}
	switch kind := candidate.Verdict.Kind; {
	case !slices.ContainsFunc(candidate.Shares, func(share Share) bool { return !history.isSettled(share, candidate.Verdict) }):
		return Decision{Hold, Dropped}
	case kind == manifest.RefusedRange:
		return Decision{Hold, history.getRangeReason(candidate)}
	case kind == manifest.ConflictBlock || kind == manifest.MovedBlock || kind == manifest.AmbiguousBlock:
		return Decision{Hold, Conflict}
	case len(absent) == 0 && candidate.HasOtherAttempt:
		return Decision{Hold, Equal}
	case len(absent) == 0 && slices.ContainsFunc(candidate.Shares, mayBeVisible):
		return Decision{Hold, Detached}
	case len(absent) == 0:
		return Decision{Action: Skip}
	case slices.ContainsFunc(absent, history.isDetached):
		return Decision{Hold, Detached}
	case candidate.IsApproved:
		return Decision{Action: Write}
	}
	if reasons := listDoubts(candidate, history); reasons != nil {
		return Decision{Hold, reasons[0]}
	}
	// The operator can have sent a held insert again under another token, so only a command writes it.
	if index := slices.IndexFunc(absent, func(share Share) bool { return share.File.HoldReason != "" }); index >= 0 {
		return Decision{Hold, absent[index].File.HoldReason}
	}
	return Decision{Action: Write}
}

// ListReasons returns reason, for which ClassifyInsert holds candidate, and every doubt that an approval would override with it.
func ListReasons(candidate Candidate, history History, reason Reason) ReasonList {
	reasons := []Reason{reason}
	if candidate.IsApproved = true; ClassifyInsert(candidate, history).Action == Write {
		doubts := listDoubts(candidate, history)
		// A review does not know which inserts were discarded.
		if slices.ContainsFunc(candidate.Shares, func(share Share) bool { return share.File.HoldReason == Reappeared }) && !slices.Contains(doubts, Reappeared) {
			doubts = append(doubts, Reappeared)
		}
		reasons = append(reasons, slices.DeleteFunc(doubts, func(doubt Reason) bool { return doubt == reason })...)
	}
	return MakeReasonList(reasons...)
}

// listDoubts returns every reason for which a replay of the absent shares of candidate needs an operator's approval.
func listDoubts(candidate Candidate, history History) (reasons []Reason) {
	absent := history.listUnsettledShares(candidate)
	loggedIndex := slices.IndexFunc(absent, func(share Share) bool { return share.File.Evidence == Logged })
	for _, share := range absent {
		doubts := history.listShareDoubts(share, candidate.Verdict)
		if index := slices.Index(doubts, Unlogged); index >= 0 && loggedIndex >= 0 {
			// The insert was not refused. But share can be of a retry, which has followed a drop of the logged attempt.
			doubts[index] = Incomplete
			if share.TableVersion = absent[loggedIndex].TableVersion; history.hasSurvivedDrop(share) {
				doubts = append(doubts, Retried)
			}
		}
		for _, reason := range doubts {
			if !slices.Contains(reasons, reason) {
				reasons = append(reasons, reason)
			}
		}
	}
	if history.hasMoved(candidate) {
		reasons = append(reasons, Moved)
	}
	if !candidate.isWhole(history.Table) && !slices.Contains(reasons, Incomplete) {
		reasons = append(reasons, Incomplete)
	}
	return reasons
}

// getRangeReason returns why salvage keeps the files of a batch that the group has refused.
func (h History) getRangeReason(candidate Candidate) Reason {
	switch candidate.Verdict.Range.Cause {
	case manifest.SupersededRange:
		// A drop spares a detached share, but removes the batch that has replaced it.
		if slices.ContainsFunc(candidate.Shares, h.isDetached) {
			return Detached
		}
		if !slices.ContainsFunc(candidate.Shares, h.hasSurvivedDrop) {
			return Superseded
		}
	case manifest.MisplacedRange, manifest.ReleasedRange:
		return Misplaced
	case manifest.PausedRange:
		return Paused
	}
	return Overlap
}

// listUnsettledShares returns the shares that a replay of candidate would write.
func (h History) listUnsettledShares(candidate Candidate) []Share {
	return slices.DeleteFunc(candidate.ListAbsentShares(), func(share Share) bool { return h.isSettled(share, candidate.Verdict) })
}

func (h History) isDetached(share Share) bool {
	return h.Table.GetVisibility(share.File.Partition, share.File.GetVersion()) == manifest.Detached
}

// hasSurvivedDrop reports whether the partition of share was dropped after its insert.
func (h History) hasSurvivedDrop(share Share) bool {
	return slices.ContainsFunc(h.Table.ListOperationsAfter(share.TableVersion), func(operation manifest.PartitionOperation) bool {
		return operation.Kind == manifest.DropPartition && operation.AffectsRows(share.File.Partition)
	})
}

// ListAbsentShares returns the shares that the group lacks.
func (c Candidate) ListAbsentShares() []Share {
	return slices.DeleteFunc(slices.Clone(c.Shares), func(share Share) bool {
		return c.Verdict.Kind == manifest.DuplicateBlock || slices.Contains(c.Verdict.SavedPartitions, share.File.Partition)
	})
}

// listShareDoubts returns why nothing proves that share belongs in the table.
func (h History) listShareDoubts(share Share, verdict manifest.Verdict) (reasons []Reason) {
	file := share.File
	addReason := func(reason Reason, applies bool) {
		if applies {
			reasons = append(reasons, reason)
		}
	}
	version, viewDoubt := file.GetVersion(), h.findViewDoubt(share, verdict)
	addReason(Counted, viewDoubt == Counted)
	if file.Evidence != Logged {
		// The other partitions of a partial block prove that some attempt was committed. That can be of any earlier version.
		completesInsert := file.Evidence == OnlyStaged && verdict.Kind == manifest.PartialBlock && h.Table.OperationsAfter == 0 && !h.Table.HasOperationOn(file.Partition)
		if addReason(Unlogged, !completesInsert); completesInsert {
			version = 0
		}
	}
	// A drop spares a detached share, and one in another partition, but removes the retry that has replaced it.
	canDropRetry := func(operation manifest.PartitionOperation) bool {
		return operation.Kind == manifest.DropPartition && (operation.AffectsRows(file.Partition) || h.CanKeyVary || share.Block.HasAssignmentHash)
	}
	doubt := h.Table.FindDoubt(file.Partition, version)
	mayHaveOtherID := h.HasDroppedVaryingDefault && share.Block.HasContentID() || h.MayHaveUnlinkedRetry && identity.MayHaveFallbackTokenID(share.Block)
	addReason(Reappeared, h.WasDiscarded != nil && h.WasDiscarded(share))
	addReason(Archive, h.MayBeArchive != nil && h.MayBeArchive(share.GetOriginalVersion()))
	addReason(Uncounted, viewDoubt == Uncounted)
	addReason(Deleted, file.LacksDelete)
	addReason(Expired, doubt == manifest.MayHaveExpired)
	addReason(Undated, doubt != manifest.MayHaveExpired && doubt != manifest.NoDoubt)
	addReason(Retried, viewDoubt != Uncounted && slices.ContainsFunc(h.Table.ListOperationsAfter(share.TableVersion), canDropRetry))
	addReason(Unmatched, mayHaveOtherID && share.TableVersion < h.Table.FenceVersion)
	return reasons
}

// hasMoved reports whether another home can have an attempt of candidate. None has while this shard has rows of it.
// The delivery of a queued insert looks in each home.
func (h History) hasMoved(candidate Candidate) bool {
	if manifest.IsQueuePartition(candidate.Shares[0].File.Partition) {
		return false
	}
	var versions []uint64
	for _, share := range candidate.Shares {
		versions = append(versions, share.GetOriginalVersion())
	}
	return h.Definition != nil && len(candidate.Verdict.SavedPartitions) == 0 && growth.IsMovedInsert(h.Definition, h.Table.Shard, candidate.Block, versions)
}

// isWhole reports whether each partition of c has a share, is in the group, or was dropped from table since the insert.
func (c Candidate) isWhole(table *manifest.Table) bool {
	found, version := slices.Concat(c.Verdict.SavedPartitions, c.Verdict.ExpiredPartitions), c.Shares[0].TableVersion
	for _, share := range c.Shares {
		found, version = append(found, share.File.Partition), min(version, share.TableVersion)
	}
	return table.HasAllPartitions(c.Block.BlockIdentity, found, version)
}

// SortByEvidence puts first the files from which PlanBatches is to take a share that several have.
func SortByEvidence(files []*File) {
	slices.SortStableFunc(files, func(a, b *File) int { return cmp.Compare(a.Evidence, b.Evidence) })
}

// ChooseStoredReason returns the reason under which the file is kept, if ClassifyInsert has held one of its inserts for reason.
// An attempt that was never acknowledged needs a decision only if it can be the last copy of rows that state has given up.
func (f *File) ChooseStoredReason(reason Reason, state *manifest.Manifest) Reason {
	if f.Evidence == NeverAcknowledged && state.ForcedIn == 0 && state.RebuiltIn == 0 && state.VoidedAt == 0 {
		return Unsaved
	}
	if f.Evidence != Logged && reason.IsHeld() { // Only the name keeps the evidence. Each review finds the other reasons again.
		return Unlogged
	}
	if reason == Unlogged { // It applies to the staged file of another share.
		return Incomplete
	}
	return reason
}
