package replication

import "lodestone.example/lodestone.git/internal/protocol/reservation"

// These names have moved to package reservation.
type (
	Reserve         = reservation.Request
	ReservationRole = reservation.Role
)

// These names have moved to package reservation.
const (
	PlainReservation      = reservation.Plain
	SalvageWrite          = reservation.SalvageWrite
	SalvageLookup         = reservation.SalvageLookup
	RetryLookup           = reservation.RetryLookup
	TicketRenewalInterval = reservation.RenewalInterval
	VersionPassed         = reservation.VersionPassed
)
