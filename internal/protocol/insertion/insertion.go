// Package insertion holds the decisions of the node that writes an insert: what it reserves, which rows it builds,
// what it commits, and what it tells each client. It performs no I/O.
package insertion

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

// Selection names a block whose rows have to be written.
type Selection struct {
	Block           int      // Index into the blocks of the Insertion.
	SavedPartitions []string // Their rows are left out.
	// Generation, OriginID, TableVersion, ClockSeconds and ReservedIndex go into the block's insert records.
	Generation    uint32
	OriginID      uint64
	TableVersion  uint64
	ClockSeconds  uint64
	ReservedIndex uint64

	// These are from the reservation and its verdict.
	DetachedPartition       string
	OtherDetachedPartitions []string
	ExpiredPartitions       []string
	HasMovedExpiredRows     bool
	CountedPartitions       []string
	MayBeCounted            bool
	MayBeForgotten          bool
	ForgottenPartitions     []string
	IsFenceInWindow         bool
	SalvageLookupTicket     manifest.Ticket
	// MayBeWritten says that the outcome of an earlier commit with the block is unknown.
	MayBeWritten bool
}

// Part is a built part.
type Part struct {
	manifest.NewPart
	Blocks []int // Indexes of the blocks that have rows in it.
}

// ResultKind is what became of one block.
type ResultKind uint8

// The result kinds.
const (
	Saved        ResultKind = iota
	Duplicate               // The group had its rows before this insertion.
	Conflict                // The group has other rows under its ID.
	Undecided               // Another block of the insertion has its ID, and the answer for that one does not apply. A retry decides it.
	Moved                   // See manifest.MovedBlock.
	Ambiguous               // See manifest.AmbiguousBlock.
	RefusedRange            // See Result.Range.
	OtherSeed               // See manifest.Verdict.HasOtherSeed.
)

// Result is the outcome of one block.
type Result struct {
	Kind ResultKind
	// DetachedPartition, if not empty, has rows of the block that reads do not see.
	DetachedPartition       string
	OtherDetachedPartitions []string // See manifest.Verdict.
	Range                   manifest.RangeRefusal
	// MayBeWritten accompanies a refusal of a range that does not settle an earlier commit whose outcome is unknown.
	MayBeWritten bool
	HasLostRows  bool // See manifest.Verdict.
}

// Insertion saves blocks as one log entry. Each attempt is Reserve, Select, CreateCommit and HandleCommitReply.
type Insertion struct {
	blocks  []manifest.Block
	reserve reservation.Request
	// reserved holds the index of each block of reserve, and offsets maps each block to the one there that has its ID.
	reserved, offsets []int
	results           []Result // Parallel to reserved, like mayBeWritten and isWritten.
	isWritten         []bool   // By the last commit.
	mayBeWritten      []bool   // By a commit whose outcome is unknown.
	isUnknown         bool
	reservedVersion   uint64 // The table version of the last commit.
}

// New returns the insertion of blocks, which were planned at tableVersion. See reservation.Request.
func New(blocks []manifest.Block, tableVersion uint64, isVersionExact bool) *Insertion {
	type identity struct {
		id         schema.BlockID
		generation uint32
	}
	i := &Insertion{blocks: blocks, reserve: reservation.Request{TableVersion: tableVersion, IsVersionExact: isVersionExact}}
	offsets := make(map[identity]int, len(blocks))
	for index, block := range blocks {
		key := identity{block.ID, block.Generation}
		if _, isRepeated := offsets[key]; !isRepeated {
			offsets[key] = len(i.reserved)
			i.reserved, i.reserve.Blocks = append(i.reserved, index), append(i.reserve.Blocks, block)
		}
		i.offsets = append(i.offsets, offsets[key])
	}
	i.results, i.isWritten, i.mayBeWritten = make([]Result, len(offsets)), make([]bool, len(offsets)), make([]bool, len(offsets))
	return i
}

// Reserve returns the request that begins an attempt.
func (i *Insertion) Reserve() *reservation.Request { return new(i.reserve) }

// Select returns the rows that the attempt with reservation has to build and stage.
func (i *Insertion) Select(grant replication.Reply) (selections []Selection) {
	for offset, verdict := range grant.Verdicts {
		if verdict.Kind == manifest.NewBlock && !isWithoutRows(i.reserve.Blocks[offset]) || verdict.Kind == manifest.PartialBlock {
			selections = append(selections, Selection{
				Block: i.reserved[offset], SavedPartitions: verdict.SavedPartitions, Generation: verdict.Generation, TableVersion: grant.Version,
				DetachedPartition: verdict.DetachedPartition, ExpiredPartitions: verdict.ExpiredPartitions, IsFenceInWindow: grant.IsFenceInWindow,
				MayBeWritten: i.mayBeWritten[offset], OriginID: verdict.OriginID, ClockSeconds: grant.ClockSeconds, ReservedIndex: grant.ReservedIndex,
				HasMovedExpiredRows: verdict.HasMovedExpiredRows, SalvageLookupTicket: grant.SalvageLookupTicket,
				CountedPartitions: verdict.CountedPartitions, MayBeCounted: verdict.MayBeCounted,
				MayBeForgotten: verdict.MayBeForgotten, ForgottenPartitions: verdict.ForgottenPartitions, OtherDetachedPartitions: verdict.OtherDetachedPartitions,
			})
		}
	}
	return selections
}

// isWithoutRows reports whether block only consumes offsets.
func isWithoutRows(block manifest.Block) bool {
	return !block.Stream.IsZero() && block.PartitionCount == 0
}

// ChooseStagedID returns the block ID for the name of a staged part with rows of blocks. A replica keeps a refused file only if
// its name shows that it can be the last copy of voided rows, so an ID with a record from before the last void comes first.
func (i *Insertion) ChooseStagedID(grant replication.Reply, blocks []int) schema.BlockID {
	for _, block := range blocks {
		if grant.Verdicts[i.offsets[block]].PrecedesVoid {
			return i.blocks[block].ID
		}
	}
	return i.blocks[blocks[0]].ID
}

// CreateCommit returns the request that logs parts, which two replicas have staged.
func (i *Insertion) CreateCommit(grant replication.Reply, parts []Part) *replication.Commit {
	commit := &replication.Commit{Ticket: grant.Ticket}
	i.reservedVersion = grant.Version
	partIndexes := make([][]int, len(i.reserved))
	for index, part := range parts {
		commit.Insert.Parts = append(commit.Insert.Parts, part.NewPart)
		for _, block := range part.Blocks {
			partIndexes[i.offsets[block]] = append(partIndexes[i.offsets[block]], index)
		}
	}
	for offset, verdict := range grant.Verdicts {
		block := i.reserve.Blocks[offset]
		block.Generation = verdict.Generation
		block.Keys.OriginID = verdict.OriginID
		i.results[offset] = Result{DetachedPartition: verdict.DetachedPartition, OtherDetachedPartitions: verdict.OtherDetachedPartitions}
		i.isWritten[offset] = partIndexes[offset] != nil || verdict.Kind == manifest.NewBlock && isWithoutRows(block)
		switch {
		case i.isWritten[offset]:
			commit.Insert.Blocks = append(commit.Insert.Blocks, manifest.InsertedBlock{
				ID: block.ID, BlockIdentity: block.BlockIdentity, Parts: partIndexes[offset], IsPartial: block.IsPartial, BlockOrigin: block.GetOrigin(),
				IsReassigned: block.CheckedPosition != manifest.Position{},
			})
		case verdict.Kind == manifest.RefusedRange:
			i.results[offset] = Result{
				Kind: RefusedRange, Range: verdict.Range, MayBeWritten: i.mayBeWritten[offset] && !verdict.Range.IsFinal(), HasLostRows: verdict.HasLostRows,
			}
		case verdict.HasOtherSeed:
			i.results[offset].Kind = OtherSeed
		case verdict.Kind == manifest.ConflictBlock:
			i.results[offset].Kind = Conflict
		case verdict.Kind == manifest.MovedBlock:
			i.results[offset].Kind = Moved
		case verdict.Kind == manifest.AmbiguousBlock:
			i.results[offset] = Result{Kind: Ambiguous, HasLostRows: verdict.HasLostRows}
		case verdict.Kind != manifest.NewBlock && !i.mayBeWritten[offset]: // A new block without a part has no rows.
			i.results[offset].Kind = Duplicate
		}
	}
	return commit
}

// HandleCommitReply takes the answer to the last commit.
func (i *Insertion) HandleCommitReply(reply replication.Reply) {
	if reply.Outcome == replication.Unknown {
		i.isUnknown = true
		for offset, isWritten := range i.isWritten {
			i.mayBeWritten[offset] = i.mayBeWritten[offset] || isWritten
		}
		// A drop forgets the block IDs, so an attempt after it would write the rows of this commit again.
		i.reserve.TableVersion, i.reserve.IsVersionExact = i.reservedVersion, true
	}
}

// IsUnknown reports whether an attempt may have been logged. A failure must then not be reported as a refusal.
func (i *Insertion) IsUnknown() bool { return i.isUnknown }

// GetResult returns the outcome of the block with the given index, once a commit is done.
func (i *Insertion) GetResult(index int) Result {
	offset := i.offsets[index]
	result := i.results[offset]
	switch isEqual := i.blocks[index].HasContentOf(i.reserve.Blocks[offset].BlockIdentity); {
	case i.reserved[offset] == index || isEqual && result.Kind == Conflict:
	case !i.blocks[index].Stream.IsZero(): // The first batch can have been left out, or have other rows.
		result = Result{Kind: RefusedRange, Range: manifest.RangeRefusal{Cause: manifest.UndecidedRange}}
	case result.Kind == Ambiguous: // The blocks can differ in StatementID.
		result.Kind = Undecided
	case result.Kind == OtherSeed || i.blocks[index].MayHaveContentOf(i.reserve.Blocks[offset].BlockIdentity):
		result = Result{Kind: Undecided}
	case isEqual && result.Kind == Moved:
		result.Kind = Undecided
	case isEqual:
		result.Kind = Duplicate
	case result.Kind == Conflict:
		result.Kind = Undecided
	default:
		result = Result{Kind: Conflict}
	}
	return result
}
