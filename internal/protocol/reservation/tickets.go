// Package reservation holds a leader's side of an insert: the ticket under which a writer stages its parts, the block IDs
// of the entries in flight, and the checks that a commit repeats. It performs no I/O.
package reservation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

const (
	// ticketTimeout bounds the time from a reservation or its renewal to its commit. The ticket is then released by a log entry.
	ticketTimeout = time.Minute
	// RenewalInterval is how often a writer renews its ticket.
	RenewalInterval = 5 * time.Second
	// expireInterval paces the entries that only release tickets.
	expireInterval = time.Second
	// closeInterval is how long an open ticket keeps the staged files of later ones that were abandoned, at least. It is twice that at most.
	closeInterval = 10 * time.Second
	// maxListedTickets bounds manifest.ClosedTickets.OpenSequences.
	maxListedTickets = 1024
)

// Shard is what the leader knows at one request.
type Shard struct {
	State         *manifest.Manifest
	Table         *manifest.Table // Of the node's catalog.
	ClockSeconds  uint64          // The leader's manifest.InsertClock.Seconds, which State lags.
	Elapsed       time.Duration   // The monotonic clock.
	FormatVersion clusterformat.Version
	// IsChangeInFlight says that a manifest.Change is proposed and not applied.
	IsChangeInFlight bool
	// FindBlockWrites returns the applied records about a block ID.
	FindBlockWrites func(schema.BlockID) ([]manifest.BlockWrite, error)
	// GetVoidedBatches returns those of State, or nil until the index has been searched for them.
	GetVoidedBatches func(*manifest.Manifest) *stream.VoidedBatches
	PartLimit
}

// Refusal is the answer to a request that had no effect.
type Refusal struct {
	Code        errcode.Code
	Message     string
	IsTransient bool          // It is expected to end within moments.
	IsOutdated  bool          // A new attempt from the beginning can succeed at once.
	RetryDelay  time.Duration // If not 0, a new attempt after about this time can succeed.
}

func refuse(code errcode.Code, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Tickets holds the open tickets of one epoch, and the block IDs of the entries that its leader has proposed and not applied.
type Tickets struct {
	epoch         manifest.Epoch
	open          map[uint64]*reservation // By ticket sequence.
	pendingWrites map[schema.BlockID][]manifest.BlockWrite
	// pendingPartialRanges holds those of pendingRanges whose blocks have IsPartial.
	pendingRanges, pendingPartialRanges stream.Claims
	// sourceEndOffsets holds the last manifest.Block.SourceEndOffset of each stream.
	sourceEndOffsets map[string]uint64

	lastSequence                           uint64
	abandonedBelow                         uint64 // A ticket below it may have left staged files.
	loggedFloor                            uint64
	expiredAt                              time.Duration
	throttledUntil, backfillThrottledUntil time.Duration // When the next throttled insert may start.
	// checkedFloor was the oldest open ticket at checkedAt, or 0 if none was open.
	// hasUnlistedRelease says that a ticket was abandoned after the last manifest.ClosedTickets.
	checkedFloor       uint64
	checkedAt          time.Duration
	hasUnlistedRelease bool
	// salvageLookupSequence is that of the last SalvageLookup, or 0.
	salvageLookupSequence uint64
}

// reservation is a ticket that can still be committed.
type reservation struct {
	deadline time.Duration
	role     Role
	blocks   []manifest.Block
	verdicts []manifest.Verdict // Parallel to blocks.
	// admittedPartitions, which are sorted, were below the part limit at the reservation.
	admittedPartitions []string
	// laterOperations holds the operations that were proposed after the reservation.
	laterOperations []manifest.PartitionOperation
	// version is the table's at the reservation, and fenceVersion the highest of the changes proposed since.
	version, fenceVersion uint64
	isVersionExact        bool // Every change is then a fence.
}

// NewTickets returns the state of a leader at the start of epoch.
func NewTickets(epoch manifest.Epoch) *Tickets {
	return &Tickets{
		epoch: epoch, open: map[uint64]*reservation{}, pendingWrites: map[schema.BlockID][]manifest.BlockWrite{},
		pendingRanges: stream.Claims{}, pendingPartialRanges: stream.Claims{}, sourceEndOffsets: map[string]uint64{},
	}
}

// GetSourceEndOffsets returns where the producers of this epoch last saw the end of each stream. The caller must not modify or keep it.
func (t *Tickets) GetSourceEndOffsets() map[string]uint64 { return t.sourceEndOffsets }

// findReservation returns nil for a ticket that is closed, or of another epoch.
func (t *Tickets) findReservation(ticket manifest.Ticket) *reservation {
	if ticket.Epoch != t.epoch {
		return nil
	}
	return t.open[ticket.Sequence]
}

// Renew restarts the timeout of ticket.
func (t *Tickets) Renew(ticket manifest.Ticket, now time.Duration) {
	if reserved := t.findReservation(ticket); reserved != nil {
		reserved.deadline = now + ticketTimeout
	}
}

// Release closes a ticket that will not be logged.
func (t *Tickets) Release(ticket manifest.Ticket) {
	if t.findReservation(ticket) != nil {
		t.releaseSequence(ticket.Sequence)
	}
}

func (t *Tickets) releaseSequence(sequence uint64) {
	delete(t.open, sequence)
	t.abandonedBelow, t.hasUnlistedRelease = max(t.abandonedBelow, sequence+1), true
}

// GetFloor returns the lowest ticket that can still be committed. Every entry carries it.
func (t *Tickets) GetFloor() uint64 {
	floor := t.lastSequence + 1
	for sequence := range t.open {
		floor = min(floor, sequence)
	}
	return floor
}

// HasTicketBefore reports whether a ticket that was reserved before a table version is open.
func (t *Tickets) HasTicketBefore(version uint64) bool {
	for _, reserved := range t.open {
		if reserved.version < version {
			return true
		}
	}
	return false
}

// ReleaseOverdue releases the tickets whose timeout has passed, and reports whether a new entry would free staged files.
func (t *Tickets) ReleaseOverdue(now time.Duration) bool {
	if now-t.expiredAt < expireInterval {
		return false
	}
	t.expiredAt = now
	for sequence, reserved := range t.open {
		if now >= reserved.deadline {
			t.releaseSequence(sequence)
		}
	}
	return t.abandonedBelow > t.loggedFloor && t.GetFloor() > max(t.loggedFloor, 1)
}

// TakeClosedTickets returns nil unless a ticket that has been open for closeInterval, and was renewed meanwhile, keeps the staged files of abandoned ones.
// The caller must propose the result.
func (t *Tickets) TakeClosedTickets(now time.Duration) *manifest.ClosedTickets {
	if now-t.checkedAt < closeInterval {
		return nil
	}
	previousTime, previousFloor := t.checkedAt, t.checkedFloor
	if t.checkedAt, t.checkedFloor = now, t.GetFloor(); len(t.open) == 0 {
		t.checkedFloor = 0 // The floor names the next ticket, whose reservation would otherwise count as a renewal.
		return nil
	}
	if !t.hasUnlistedRelease || t.checkedFloor != previousFloor || t.abandonedBelow <= t.checkedFloor {
		return nil
	}
	if t.open[t.checkedFloor].deadline <= previousTime+ticketTimeout { // It is not renewed, so the floor will rise.
		return nil
	}
	closed := &manifest.ClosedTickets{EndSequence: t.lastSequence + 1, OpenSequences: slices.Sorted(maps.Keys(t.open))}
	if len(closed.OpenSequences) > maxListedTickets {
		closed.EndSequence, closed.OpenSequences = closed.OpenSequences[maxListedTickets], closed.OpenSequences[:maxListedTickets]
	}
	t.hasUnlistedRelease = closed.EndSequence < t.abandonedBelow
	return closed
}

// AddProposal takes each entry that the leader proposes. clock is that of the last applied one.
func (t *Tickets) AddProposal(entry *manifest.Entry, clock manifest.InsertClock) {
	t.loggedFloor = entry.Expire
	for _, write := range entry.GetBlockWrites(clock) {
		t.pendingWrites[write.ID] = append(t.pendingWrites[write.ID], write)
	}
	if entry.Insert != nil {
		t.updatePendingRanges(entry.Insert, stream.Claims.Add)
	}
	if entry.Change != nil {
		for _, reserved := range t.open {
			reserved.laterOperations = append(reserved.laterOperations, entry.Change.Operations...)
			reserved.fenceVersion = max(reserved.fenceVersion, entry.Change.FenceVersion)
			if reserved.isVersionExact {
				reserved.fenceVersion = max(reserved.fenceVersion, entry.Change.Version)
			}
		}
	}
}

func (t *Tickets) updatePendingRanges(insert *manifest.Insert, update func(stream.Claims, schema.StreamRange)) {
	for index := range insert.Blocks {
		block := &insert.Blocks[index]
		if !block.Stream.IsZero() {
			update(t.pendingRanges, block.Stream)
		}
		if block.IsPartial {
			update(t.pendingPartialRanges, block.Stream)
		}
	}
}

// RemoveProposal forgets an entry that was applied or withdrawn.
func (t *Tickets) RemoveProposal(entry *manifest.Entry) {
	if entry.Insert != nil && entry.Position.Epoch == t.epoch {
		t.updatePendingRanges(entry.Insert, stream.Claims.Remove)
	}
	for _, block := range entry.GetBlockWrites(manifest.InsertClock{}) {
		t.pendingWrites[block.ID] = slices.DeleteFunc(t.pendingWrites[block.ID], func(w manifest.BlockWrite) bool { return w.Position == entry.Position })
		if len(t.pendingWrites[block.ID]) == 0 {
			delete(t.pendingWrites, block.ID)
		}
	}
}

// WithdrawProposals forgets entries that will not be logged.
func (t *Tickets) WithdrawProposals(entries []*manifest.Entry) {
	for _, entry := range entries {
		t.RemoveProposal(entry)
	}
	t.abandonedBelow, t.loggedFloor, t.hasUnlistedRelease = t.lastSequence+1, 0, true
}
