package manifest

import "slices"

// ClosedTickets states that no ticket of the epoch with a sequence below EndSequence will be logged any more, apart from OpenSequences.
// It frees the staged files of failed inserts while an earlier ticket, as of a long build, keeps Entry.Expire low. A closed ticket never
// opens again, so each statement includes the earlier ones. It needs cluster format version 5.
type ClosedTickets struct {
	EndSequence   uint64   `cbor:"1,keyasint"`
	OpenSequences []uint64 `cbor:"2,keyasint"` // Ascending, and immutable.
}

func (c *ClosedTickets) contains(sequence uint64) bool {
	if c == nil || sequence >= c.EndSequence {
		return false
	}
	_, isOpen := slices.BinarySearch(c.OpenSequences, sequence)
	return !isOpen
}

// applyTicketLimits follows the change of the epoch.
func (m *Manifest) applyTicketLimits(entry *Entry) {
	if m.TicketFloor = max(m.TicketFloor, entry.Expire); entry.ClosedTickets != nil {
		m.ClosedTickets = entry.ClosedTickets
	}
	if m.ClosedTickets != nil && m.ClosedTickets.EndSequence <= m.TicketFloor {
		m.ClosedTickets = nil
	}
}

// MayHaveExpiredFrom reports whether IsExpired can hold for first or a later ticket.
func (m *Manifest) MayHaveExpiredFrom(first Ticket) bool {
	return m.IsExpired(first) || m.ClosedTickets != nil && first.Epoch == m.Head.Position.Epoch && first.Sequence < m.ClosedTickets.EndSequence
}
