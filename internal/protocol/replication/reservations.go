package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// ticketTimeout bounds the time from a reservation or its renewal to its commit. The ticket is then released by a log
	// entry. Until then it keeps the staged files of every later ticket that was refused.
	ticketTimeout = time.Minute
	// TicketRenewalInterval is how often a writer sends Request.Renew.
	TicketRenewalInterval = 5 * time.Second
	// expireInterval paces the entries that only release tickets.
	expireInterval = time.Second
)

// reservations holds a leader's open tickets, and the block IDs of the entries that it has proposed and not applied.
type reservations struct {
	open          map[uint64]*reservation // By ticket sequence.
	pendingWrites map[schema.BlockID][]manifest.BlockWrite

	lastSequence   uint64
	abandonedBelow uint64 // A ticket below it may have left staged files.
	loggedFloor    uint64
	expiredAt      time.Duration
	throttledUntil time.Duration // When the next throttled insert may start.
	// salvageLookupSequence is that of the last SalvageLookup, or 0.
	salvageLookupSequence uint64
}

// reservation is a ticket that can still be committed.
type reservation struct {
	deadline time.Duration
	role     ReservationRole
	blocks   []manifest.Block
	verdicts []manifest.Verdict // Parallel to blocks.
	// admittedPartitions, which are sorted, were below the part limit at the reservation.
	admittedPartitions []string
	// laterOperations holds the operations that were proposed after the reservation.
	laterOperations []manifest.PartitionOperation
	// version is the table's at the reservation, and fenceVersion the highest of the changes proposed since.
	version, fenceVersion uint64
}

func newReservations() reservations {
	return reservations{open: map[uint64]*reservation{}, pendingWrites: map[schema.BlockID][]manifest.BlockWrite{}}
}

// isOutdated reports whether partition has been dropped, detached or attached since the reservation.
func (r *reservation) isOutdated(partition string) bool {
	return slices.ContainsFunc(r.laterOperations, func(o manifest.PartitionOperation) bool { return o.AffectsRows(partition) })
}

func (r *reservations) issueTicket(blocks []manifest.Block, verdicts []manifest.Verdict, version uint64, now time.Duration) (sequence uint64) {
	r.lastSequence++
	r.open[r.lastSequence] = &reservation{deadline: now + ticketTimeout, blocks: blocks, verdicts: verdicts, version: version}
	return r.lastSequence
}

func (r *reservations) renewTicket(sequence uint64, now time.Duration) {
	if ticket := r.open[sequence]; ticket != nil {
		ticket.deadline = now + ticketTimeout
	}
}

// releaseTicket closes a ticket that will not be logged.
func (r *reservations) releaseTicket(sequence uint64) {
	if r.open[sequence] != nil {
		delete(r.open, sequence)
		r.abandonedBelow = max(r.abandonedBelow, sequence+1)
	}
}

// getFloor returns the lowest ticket that can still be committed. Every entry carries it.
func (r *reservations) getFloor() uint64 {
	floor := r.lastSequence + 1
	for sequence := range r.open {
		floor = min(floor, sequence)
	}
	return floor
}

// expireTickets releases the overdue tickets, and reports whether a new entry would free staged files.
func (r *reservations) expireTickets(now time.Duration) bool {
	if now-r.expiredAt < expireInterval {
		return false
	}
	r.expiredAt = now
	for sequence, ticket := range r.open {
		if now >= ticket.deadline {
			r.releaseTicket(sequence)
		}
	}
	return r.abandonedBelow > r.loggedFloor && r.getFloor() > max(r.loggedFloor, 1)
}

func (r *reservations) addProposal(entry *manifest.Entry, clock manifest.InsertClock) {
	r.loggedFloor = entry.Expire
	for _, write := range entry.GetBlockWrites(clock) {
		r.pendingWrites[write.ID] = append(r.pendingWrites[write.ID], write)
	}
	if entry.Change != nil {
		for _, ticket := range r.open {
			ticket.laterOperations = append(ticket.laterOperations, entry.Change.Operations...)
			ticket.fenceVersion = max(ticket.fenceVersion, entry.Change.FenceVersion)
		}
	}
}

// removeProposal forgets an entry that was applied or withdrawn.
func (r *reservations) removeProposal(entry *manifest.Entry) {
	for _, block := range entry.GetBlockWrites(manifest.InsertClock{}) {
		r.pendingWrites[block.ID] = slices.DeleteFunc(r.pendingWrites[block.ID], func(w manifest.BlockWrite) bool { return w.Position == entry.Position })
		if len(r.pendingWrites[block.ID]) == 0 {
			delete(r.pendingWrites, block.ID)
		}
	}
}

func (r *reservations) withdrawProposals(entries []*manifest.Entry) {
	for _, entry := range entries {
		r.removeProposal(entry)
	}
	r.abandonedBelow, r.loggedFloor = r.lastSequence+1, 0
}
