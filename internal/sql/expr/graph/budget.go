package graph

import (
	"cmp"
	"context"
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// MaximumVectorBytes limits what one kernel allocates, which keeps its result within 32-bit offsets.
	MaximumVectorBytes = 2 << 30
	// DefaultChunkBytes bounds the values of all nodes for the rows that are evaluated together. It thereby also bounds
	// the time between two checks for cancellation.
	DefaultChunkBytes = 16 << 20
	// reservationStepBytes spares most allocations the update of a counter that threads share.
	reservationStepBytes = 16 << 10
)

// Reservation is memory that counts against a limit.
type Reservation interface {
	// Reserve raises the reservation to sizeBytes, or fails and leaves it as it is.
	Reserve(sizeBytes int) error
}

// errChunkTooLarge makes the runner that chose the current chunk repeat it with fewer rows.
var errChunkTooLarge = errors.New("the chunk is too large")

// Budget accounts the memory of one compilation or of one Runner, before it is allocated, and ends their work when a
// context ends. It is not safe for concurrent use.
type Budget struct {
	ctx             context.Context // It is the lifetime of the work.
	reservation     Reservation
	chunkLimitBytes int

	heldBytes, reservedBytes int
	// workBytes is the sum of all admitted sizes. It fails the work above workLimitBytes, unless that is 0.
	workBytes, workLimitBytes int
	// chunkBytes is the size of the values of the current chunk. canSplit says that it has several rows, so
	// chunkLimitBytes applies.
	chunkBytes int
	canSplit   bool
}

// NewBudget returns a budget that raises reservation as needed. A chunkLimitBytes of 0 means DefaultChunkBytes.
func NewBudget(ctx context.Context, reservation Reservation, chunkLimitBytes int) *Budget {
	return &Budget{ctx: ctx, reservation: reservation, chunkLimitBytes: cmp.Or(chunkLimitBytes, DefaultChunkBytes)}
}

// LimitWork bounds the total size of the values that are computed from now on, for work that no context may ever end.
func (b *Budget) LimitWork(limitBytes int) { b.workBytes, b.workLimitBytes = 0, limitBytes }

// Hold accounts sizeBytes that stay allocated.
func (b *Budget) Hold(sizeBytes int) error {
	err := b.reserve(sizeBytes)
	if err == nil {
		b.heldBytes += sizeBytes
	}
	return err
}

// reserve makes room for sizeBytes beside the held bytes.
func (b *Budget) reserve(sizeBytes int) error {
	if neededBytes := b.heldBytes + sizeBytes; neededBytes > b.reservedBytes {
		if err := b.reservation.Reserve(neededBytes + min(neededBytes, reservationStepBytes)); err != nil {
			return err
		}
		b.reservedBytes = neededBytes + min(neededBytes, reservationStepBytes)
	}
	return b.ctx.Err()
}

// admit makes room for a step of the current chunk that needs up to sizeBytes while it runs.
func (b *Budget) admit(sizeBytes int) error {
	if b.canSplit && b.chunkBytes+sizeBytes > b.chunkLimitBytes {
		return errChunkTooLarge
	}
	if sizeBytes > MaximumVectorBytes {
		return errcode.New(errcode.ArgumentOutOfBound, "an expression needs more than %d bytes for one result", MaximumVectorBytes)
	}
	b.workBytes += sizeBytes
	if b.workLimitBytes > 0 && b.workBytes > b.workLimitBytes {
		return errcode.New(errcode.TooManyRowsOrBytes, "an expression computes more than %d bytes of intermediate values", b.workLimitBytes)
	}
	return b.reserve(sizeBytes)
}

// holdBuffer accounts a buffer that is reused, and so stays at *peakBytes, the greatest of its sizes.
func (b *Budget) holdBuffer(peakBytes *int, sizeBytes int) error {
	if sizeBytes <= *peakBytes {
		return nil
	}
	err := b.Hold(sizeBytes - *peakBytes)
	if err == nil {
		*peakBytes = sizeBytes
	}
	return err
}

// allocate accounts sizeBytes of the current chunk, which are about to be written to a reused buffer.
func (b *Budget) allocate(peakBytes *int, sizeBytes int) error {
	if err := b.admit(sizeBytes); err != nil {
		return err
	}
	b.chunkBytes += sizeBytes
	return b.holdBuffer(peakBytes, sizeBytes)
}
