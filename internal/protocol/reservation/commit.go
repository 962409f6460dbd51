package reservation

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// Commit closes ticket, and returns the insert to log, which is nil if it writes nothing. existing says where the rows are that
// the writer takes as saved already. The commit is outdated if a verdict has changed, or DDL has changed a partition of the
// parts, since the reservation.
func (t *Tickets) Commit(shard Shard, ticket manifest.Ticket, insert *manifest.Insert) (logged *manifest.Insert, existing []manifest.Range, refusal *Refusal) {
	reserved := t.findReservation(ticket)
	if reserved == nil {
		return nil, nil, &Refusal{Code: errcode.TableIsReadOnly, Message: "the reservation has expired", IsOutdated: true}
	}
	if refusal = reserved.checkParts(shard, insert); refusal == nil {
		existing, refusal = t.checkVerdicts(shard, reserved)
	}
	if refusal == nil && len(insert.Parts)+len(insert.Blocks) > 0 {
		logged = &manifest.Insert{Parts: insert.Parts, TicketSequence: ticket.Sequence}
		logged.Blocks, refusal = markVoidedBlocks(shard, insert.Blocks)
	}
	if refusal != nil {
		t.releaseSequence(ticket.Sequence)
		return nil, nil, refusal
	}
	delete(t.open, ticket.Sequence)
	return logged, existing, nil
}

func refuseOutdated(message string) *Refusal {
	return &Refusal{Code: errcode.TooManySimultaneousQueries, Message: message, IsOutdated: true}
}

func (r *reservation) checkParts(shard Shard, insert *manifest.Insert) *Refusal {
	if !insert.IsValid() {
		return refuse(errcode.LogicalError, "the commit of %d parts has an invalid structure", len(insert.Parts))
	}
	// A retry that was read with the new columns can have found this block ID absent, and saved the rows under another.
	if r.version < r.fenceVersion && len(insert.Parts) > 0 {
		return refuseOutdated("DDL changed the table during the insert")
	}
	for _, part := range insert.Parts {
		// The rows carry the table version of the reservation, which must order them as the log does.
		if r.isOutdated(part.Partition) {
			return refuseOutdated("DDL changed partition " + part.Partition + " during the insert")
		}
		if _, isAdmitted := slices.BinarySearch(r.admittedPartitions, part.Partition); isAdmitted {
			continue
		}
		if _, refusal := shard.CheckPartCount(part.Partition); refusal != nil {
			return refusal
		}
	}
	return nil
}

// isOutdated reports whether partition has had a drop, delete, detach or attach since the reservation.
func (r *reservation) isOutdated(partition string) bool {
	return slices.ContainsFunc(r.laterOperations, func(o manifest.PartitionOperation) bool { return o.ChangesRows(partition) })
}

// checkVerdicts repeats the deduplication.
func (t *Tickets) checkVerdicts(shard Shard, reserved *reservation) (existing []manifest.Range, refusal *Refusal) {
	for index, block := range reserved.blocks {
		verdict, rows, refusal := t.deduplicateBlock(shard, block)
		if refusal != nil {
			return nil, refusal
		}
		if earlier := reserved.verdicts[index]; earlier.Kind == manifest.RefusedRange && stream.IsRefusalValid(earlier.Range, verdict) {
			continue
		}
		if !verdict.Equal(reserved.verdicts[index]) {
			return nil, refuseOutdated("a concurrent request changed a block ID")
		}
		existing = append(existing, rows...)
	}
	return existing, nil
}

// markVoidedBlocks returns blocks with IsReloaded set for each that replays voided rows of an insert without a token.
// If a load had written the voided rows, the block keeps the HasUnknownAge of that load.
func markVoidedBlocks(shard Shard, blocks []manifest.InsertedBlock) ([]manifest.InsertedBlock, *Refusal) {
	blocks = slices.Clone(blocks)
	for index, block := range blocks {
		if block.GetWindow() != (manifest.Window{}) || block.IsReloaded || !(manifest.Block{ID: block.ID, BlockIdentity: block.BlockIdentity}).HasContentID() {
			continue
		}
		indexed, err := shard.FindBlockWrites(block.ID)
		if err != nil {
			return nil, refuseUnreadableIndex(err)
		}
		if voided, isVoided := window.FindVoidedWrite(shard.State, block.BlockIdentity, indexed); isVoided {
			blocks[index].IsReloaded, blocks[index].IsReplayed = true, true
			blocks[index].HasUnknownAge = voided.HasUnknownAge
		}
	}
	return blocks, nil
}
