package replay

import (
	"cmp"
	"slices"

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
	// OnlyStaged: no entry that names the file has survived.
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
	}
	return Logged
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
	}
	if len(selection.SavedPartitions) > 0 {
		verdict.Kind = manifest.PartialBlock
	}
	return b.GetCandidate(selection.Block, verdict)
}

// GetSavedCandidate is GetCandidate for an insert that the group has after a commit. See manifest.Verdict for detachedPartition.
func (b *Batch) GetSavedCandidate(index int, detachedPartition string) Candidate {
	return b.GetCandidate(index, manifest.Verdict{Kind: manifest.DuplicateBlock, DetachedPartition: detachedPartition})
}

// History is what the catalog and the operator have said about the table.
type History struct {
	Table *manifest.Table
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
	absent := slices.DeleteFunc(candidate.ListAbsentShares(), func(share Share) bool { return history.isSettled(share, candidate.Verdict) })
	isDetached := func(share Share) bool {
		return history.Table.GetVisibility(share.File.Partition, share.File.GetVersion()) == manifest.Detached
	}
	// The group can have such a share as a visible retry, which a drop would remove although it spares the share.
	mayBeVisible := func(share Share) bool {
		return isDetached(share) && share.File.Partition != candidate.Verdict.DetachedPartition
	}
	switch kind := candidate.Verdict.Kind; {
	case !slices.ContainsFunc(candidate.Shares, func(share Share) bool { return !history.isSettled(share, candidate.Verdict) }):
		return Decision{Hold, Dropped}
	case kind == manifest.RefusedRange:
		return Decision{Hold, GetRangeReason(candidate.Verdict.Range)}
	case kind == manifest.ConflictBlock || kind == manifest.MovedBlock || kind == manifest.AmbiguousBlock:
		return Decision{Hold, Conflict}
	case len(absent) == 0 && candidate.HasOtherAttempt:
		return Decision{Hold, Equal}
	case len(absent) == 0 && slices.ContainsFunc(candidate.Shares, mayBeVisible):
		return Decision{Hold, Detached}
	case len(absent) == 0:
		return Decision{Action: Skip}
	case slices.ContainsFunc(absent, isDetached):
		return Decision{Hold, Detached}
	case candidate.IsApproved:
		return Decision{Action: Write}
	}
	var reason, earlierReason Reason
	for _, share := range absent { // Any other reason would hide from the operator that a replay can double rows of a view.
		if history.findViewDoubt(share, candidate.Verdict) == Counted {
			return Decision{Hold, Counted}
		}
		reason, earlierReason = cmp.Or(reason, history.findDoubt(share, candidate.Verdict)), cmp.Or(earlierReason, share.File.HoldReason)
	}
	if !history.isWhole(candidate) {
		reason = cmp.Or(reason, Incomplete)
	}
	// The operator can have sent a held insert again under another token, so only a command writes it.
	if reason = cmp.Or(reason, earlierReason); reason != "" {
		return Decision{Hold, reason}
	}
	return Decision{Action: Write}
}

// GetRangeReason returns why salvage keeps the files of a batch that the group has refused.
func GetRangeReason(refusal manifest.RangeRefusal) Reason {
	switch refusal.Cause {
	case manifest.SupersededRange:
		return Superseded
	case manifest.MisplacedRange, manifest.ReleasedRange:
		return Misplaced
	case manifest.PausedRange:
		return Paused
	}
	return Overlap
}

// ListAbsentShares returns the shares that the group lacks.
func (c Candidate) ListAbsentShares() []Share {
	return slices.DeleteFunc(slices.Clone(c.Shares), func(share Share) bool {
		return c.Verdict.Kind == manifest.DuplicateBlock || slices.Contains(c.Verdict.SavedPartitions, share.File.Partition)
	})
}

// findDoubt returns why nothing proves that share belongs in the table, or the empty reason.
func (h History) findDoubt(share Share, verdict manifest.Verdict) Reason {
	file, version := share.File, share.File.GetVersion()
	if file.Evidence != Logged {
		// The other partitions of a partial block prove that some attempt was committed. That can be of any earlier version.
		version = h.Table.OperationsAfter
		completesInsert := file.Evidence == OnlyStaged && verdict.Kind == manifest.PartialBlock && version == 0 && !h.Table.HasOperationOn(file.Partition)
		if !completesInsert {
			return Unlogged
		}
	}
	// A drop spares a detached share, and one in another partition, but removes the retry that has replaced it.
	canDropRetry := func(operation manifest.PartitionOperation) bool {
		return operation.Kind == manifest.DropPartition && (operation.AffectsRows(file.Partition) || h.CanKeyVary || share.Block.HasAssignmentHash)
	}
	switch doubt := h.Table.FindDoubt(file.Partition, version); {
	case h.WasDiscarded != nil && h.WasDiscarded(share):
		return Reappeared
	case h.MayBeArchive != nil && h.MayBeArchive(share.GetOriginalVersion()):
		return Archive
	case h.findViewDoubt(share, verdict) != "":
		return Uncounted
	case doubt == manifest.MayHaveExpired:
		return Expired
	case doubt != manifest.NoDoubt:
		return Undated
	case slices.ContainsFunc(h.Table.ListOperationsAfter(share.TableVersion), canDropRetry):
		return Retried
	case h.HasDroppedVaryingDefault && share.Block.HasContentID() && share.TableVersion < h.Table.FenceVersion:
		return Unmatched
	case h.MayHaveUnlinkedRetry && identity.MayHaveFallbackTokenID(share.Block) && share.TableVersion < h.Table.FenceVersion:
		return Unmatched
	}
	return ""
}

// isWhole reports whether each partition of candidate has a share, is in the group, or was dropped since the insert.
func (h History) isWhole(candidate Candidate) bool {
	found, version := slices.Concat(candidate.Verdict.SavedPartitions, candidate.Verdict.ExpiredPartitions), candidate.Shares[0].TableVersion
	for _, share := range candidate.Shares {
		found, version = append(found, share.File.Partition), min(version, share.TableVersion)
	}
	found = slices.Compact(slices.Sorted(slices.Values(found)))
	absentCount := int(candidate.Block.PartitionCount) - len(found)
	if absentCount <= 0 {
		return true
	}
	var dropped []string
	for _, operation := range h.Table.ListOperationsAfter(version) {
		if operation.Kind == manifest.DropPartition && h.Table.GetVisibility(operation.Partition, version) == manifest.Dropped {
			dropped = append(dropped, operation.Partition)
		}
	}
	dropped = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(dropped))), func(id string) bool { return slices.Contains(found, id) })
	remainingSteps := maxSubsetSteps
	return hasPartitionSet(found, dropped, absentCount, candidate.Block.PartitionSetHash, &remainingSteps)
}

// maxSubsetSteps bounds hasPartitionSet. The hash has 32 bits, so the probability of a false match is below one in a million.
const maxSubsetSteps = 4096

// hasPartitionSet reports whether ids and addedCount of options form a set with expectedHash. A record names its partitions
// only by that hash, and a replica has deleted the files of those that were dropped.
func hasPartitionSet(ids, options []string, addedCount int, expectedHash uint32, remainingSteps *int) bool {
	if addedCount == 0 {
		return manifest.HashPartitionSet(ids) == expectedHash
	}
	for index := 0; index+addedCount <= len(options) && *remainingSteps > 0; index++ {
		*remainingSteps--
		if hasPartitionSet(append(ids, options[index]), options[index+1:], addedCount-1, expectedHash, remainingSteps) {
			return true
		}
	}
	return false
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
	return reason
}
