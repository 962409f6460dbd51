package reservation

import (
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// Request asks which of Blocks have to be written, and for a ticket under which to stage them.
type Request struct {
	TableVersion uint64           `cbor:"1,keyasint,omitzero"`
	Blocks       []manifest.Block `cbor:"2,keyasint,omitzero"`
	// IsVersionExact refuses the request, with the code VersionPassed, in a group that is past TableVersion. Any later
	// version also outdates its ticket.
	IsVersionExact bool `cbor:"3,keyasint,omitzero"`
	// Partitions, which are sorted, are checked against the part limit now instead of at the commit, when their parts are staged.
	Partitions []string `cbor:"4,keyasint,omitzero"`
	// IsThrottled asks for a Grant.Delay while the merges of one of Partitions are behind.
	IsThrottled bool `cbor:"5,keyasint,omitzero"`
	Role        Role `cbor:"6,keyasint,omitzero"`
	// IsBackfill makes a throttled request wait from a lower part count, and behind other backfills only.
	IsBackfill bool `cbor:"7,keyasint,omitzero"`
}

// VersionPassed is the code that refuses an insert which was planned before the table's FenceVersion, or, with
// Request.IsVersionExact, before its version.
const VersionPassed = errcode.MetadataMismatch

// Grant answers a Request.
type Grant struct {
	Ticket   manifest.Ticket
	Verdicts []manifest.Verdict // Parallel to Request.Blocks.
	// Delay is the time for which the writer waits before it builds its parts.
	Delay           time.Duration
	IsFenceInWindow bool // For one of the blocks. See window.IsFenceInWindow.
	// SalvageLookupTicket is that of the last SalvageLookup, or has sequence 0.
	SalvageLookupTicket manifest.Ticket
}

// Reserve deduplicates the blocks of request, and opens a ticket for them.
func (t *Tickets) Reserve(shard Shard, request *Request) (Grant, *Refusal) {
	version := shard.State.Version
	switch {
	case request.TableVersion < shard.State.FenceVersion || request.IsVersionExact && request.TableVersion < version:
		return Grant{}, refuse(VersionPassed, "the insert was planned at table version %d, and the shard is at version %d", request.TableVersion, version)
	case request.TableVersion > version || shard.IsChangeInFlight:
		message := fmt.Sprintf("the shard is at table version %d and has not logged the next one yet", version)
		return Grant{}, &Refusal{Code: errcode.TableIsReadOnly, Message: message, IsTransient: true}
	}
	var refusal *Refusal
	grant := Grant{Verdicts: make([]manifest.Verdict, len(request.Blocks))}
	claims := stream.Claims{}
	for index, block := range request.Blocks {
		if grant.Verdicts[index], _, refusal = t.deduplicateBlock(shard, block); refusal != nil {
			return Grant{}, refusal
		}
		// The earlier batch can still be left out, so this one is not told that its offsets are consumed.
		if !block.Stream.IsZero() && grant.Verdicts[index].Kind == manifest.NewBlock && !claims.Take(block.Stream) {
			grant.Verdicts[index] = manifest.Verdict{Kind: manifest.RefusedRange, Range: manifest.RangeRefusal{Cause: manifest.UndecidedRange}}
		}
		markForgottenRows(shard, request, block, &grant.Verdicts[index])
		if block.SourceEndOffset != 0 && grant.Verdicts[index].Kind != manifest.RefusedRange && len(t.sourceEndOffsets) < 2*stream.MaxStreamCount {
			t.sourceEndOffsets[block.Stream.Name] = block.SourceEndOffset
		}
		grant.IsFenceInWindow = grant.IsFenceInWindow || window.IsFenceInWindow(shard.State, block.Window, shard.ClockSeconds)
	}
	if slices.ContainsFunc(grant.Verdicts, func(v manifest.Verdict) bool { return v.Kind == manifest.NewBlock || v.Kind == manifest.PartialBlock }) {
		if grant.Delay, refusal = t.admitParts(shard, request); refusal != nil {
			return Grant{}, refusal
		}
	}
	if refusal = checkLookup(shard, request, grant.Verdicts); refusal != nil {
		return Grant{}, refusal
	}
	if refusal = t.applyRole(request, grant.Verdicts); refusal != nil {
		return Grant{}, refusal
	}
	t.lastSequence++
	t.open[t.lastSequence] = &reservation{
		deadline: shard.Elapsed + ticketTimeout, role: request.Role, blocks: request.Blocks, verdicts: grant.Verdicts,
		admittedPartitions: request.Partitions, version: version, isVersionExact: request.IsVersionExact,
	}
	grant.Ticket = manifest.Ticket{Epoch: t.epoch, Sequence: t.lastSequence}
	grant.SalvageLookupTicket = manifest.Ticket{Epoch: t.epoch, Sequence: t.salvageLookupSequence}
	return grant, nil
}

// markForgottenRows sets verdict.MayBeForgotten for a block that a client can repeat. The streams of such a history are paused instead.
func markForgottenRows(shard Shard, request *Request, block manifest.Block, verdict *manifest.Verdict) {
	if shard.Table == nil || !shard.State.MayHaveForgottenRows(shard.Table, shard.State.GetClock(shard.ClockSeconds), block.Window) {
		return
	}
	if kind := identity.GetKind(block); kind == identity.Token || kind == identity.Content {
		verdict.MayBeForgotten = true
		verdict.ForgottenPartitions = slices.DeleteFunc(shard.State.ListForgottenPartitions(shard.Table), func(id string) bool {
			return request.Partitions != nil && !slices.Contains(request.Partitions, id)
		})
	}
}

// deduplicateBlock deduplicates block against the applied entries and those in flight.
func (t *Tickets) deduplicateBlock(shard Shard, block manifest.Block) (manifest.Verdict, []manifest.Range, *Refusal) {
	var indexed, pending []manifest.BlockWrite
	ids := block.ListIDs()
	for index, ownIDCount := 0, len(ids); index < len(ids); index++ {
		writes, err := shard.FindBlockWrites(ids[index])
		if err != nil {
			return manifest.Verdict{}, nil, refuseUnreadableIndex(err)
		}
		indexed, pending = append(indexed, writes...), slices.Concat(pending, t.pendingWrites[ids[index]])
		for _, write := range writes {
			// An attempt that shares no ID with block can have written a dropped partition of the same insert.
			for _, id := range (manifest.Block{ID: write.ID, BlockIdentity: write.BlockIdentity}).ListIDs() {
				if index < ownIDCount && !slices.Contains(ids, id) {
					ids = append(ids, id)
				}
			}
		}
	}
	if shard.FormatVersion >= clusterformat.Version4 {
		window.SeparateOlderRecords(block, indexed)
	}
	verdict, existing := identity.DecideAt(shard.State, shard.ClockSeconds, block, indexed, pending)
	if !block.Stream.IsZero() {
		verdict = stream.Shard{State: shard.State, Table: shard.Table, Proposed: t.pendingRanges, ProposedPartial: t.pendingPartialRanges}.Decide(block, verdict, indexed)
	}
	if shard.State.VoidedAt == 0 {
		return verdict, existing, nil
	}
	verdict.PrecedesVoid = slices.ContainsFunc(indexed, func(write manifest.BlockWrite) bool { return write.ID == block.ID && shard.State.PrecedesVoid(write) })
	if err := t.markLostOffsets(shard, block, &verdict); err != nil {
		return manifest.Verdict{}, nil, refuseUnreadableIndex(err)
	}
	return verdict, existing, nil
}

// markLostOffsets keeps an overlap from telling a producer that those offsets of block are saved whose rows a void has removed.
func (t *Tickets) markLostOffsets(shard Shard, block manifest.Block, verdict *manifest.Verdict) (err error) {
	passed := block.Stream
	passed.To = min(passed.To, verdict.Range.Gap.From)
	if verdict.Range.Cause != manifest.OverlappingRange || verdict.HasLostRows || block.IsFromFile || passed.IsEmpty() {
		return nil
	}
	batches := shard.GetVoidedBatches(shard.State)
	if batches == nil {
		verdict.Range = manifest.RangeRefusal{Cause: manifest.UndecidedRange}
		return nil
	}
	verdict.Range.Lost, err = batches.FindLostOffsets(shard.State, passed, func(id schema.BlockID) (indexed, pending []manifest.BlockWrite, err error) {
		indexed, err = shard.FindBlockWrites(id)
		return indexed, t.pendingWrites[id], err
	})
	verdict.HasLostRows = !verdict.Range.Lost.IsEmpty()
	return err
}

func refuseUnreadableIndex(err error) *Refusal {
	return refuse(errcode.TableIsReadOnly, "the leader cannot read its block ID index: %v", err)
}
