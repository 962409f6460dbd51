package expr

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

const (
	// Outside a query, a compilation or the evaluation of a block can use standaloneLimitBytes, and standaloneRowBytes
	// more for each row.
	standaloneLimitBytes = 256 << 20
	standaloneRowBytes   = 32
	// The sum of all its intermediate values, which stands for its time, is bounded in the same way.
	standaloneWorkBytes    = 4 << 30
	standaloneRowWorkBytes = 16 << 20
)

// Reservation is memory that counts against a limit until it is released.
type Reservation interface {
	graph.Reservation
	Release()
}

// Resources ties expressions to the statement that they are part of.
type Resources struct {
	// Context ends compilation and evaluation.
	Context context.Context
	// NewReservation is called once for each compilation and each Evaluator, possibly concurrently. If it is nil, the
	// limits outside a query apply.
	NewReservation func() Reservation
	// Charge, if not nil, gets each change in the memory use under those limits, and can refuse an increase.
	Charge func(changeBytes int) error
	// ChunkBytes bounds the intermediate values of the rows that are evaluated together. 0 means a default.
	ChunkBytes int
	// hasFixedLimits keeps the limits outside a query from growing with the row count.
	hasFixedLimits bool
}

// NewStoredRowResources returns the resources of an expression that each replica evaluates on its stored rows. A block has the limits
// of one row, so whether a row exceeds them does not depend on its neighbors, provided that the caller divides a block that fails.
func NewStoredRowResources(ctx context.Context) *Resources {
	return &Resources{Context: ctx, hasFixedLimits: true}
}

// newBudget returns a budget and its reservation. A nil r stands for an expression outside a query.
func (r *Resources) newBudget() (*graph.Budget, Reservation) {
	if r == nil {
		r = &Resources{Context: context.Background()}
	}
	if r.NewReservation == nil {
		reservation := &standaloneReservation{charge: r.Charge, hasFixedLimits: r.hasFixedLimits}
		budget := graph.NewBudget(r.Context, reservation, r.ChunkBytes)
		budget.LimitWork(standaloneWorkBytes)
		return budget, reservation
	}
	reservation := r.NewReservation()
	return graph.NewBudget(r.Context, reservation, r.ChunkBytes), reservation
}

type standaloneReservation struct {
	rowCount       int // Of the largest block.
	charge         func(changeBytes int) error
	chargedBytes   int
	hasFixedLimits bool
}

func (r *standaloneReservation) Reserve(sizeBytes int) error {
	if limitBytes := standaloneLimitBytes + standaloneRowBytes*r.rowCount; sizeBytes > limitBytes {
		return errcode.NewPermanent(errcode.MemoryLimitExceeded, "an expression would use %d bytes of memory, the limit is %d", sizeBytes, limitBytes)
	}
	if r.charge == nil || sizeBytes <= r.chargedBytes {
		return nil
	}
	err := r.charge(sizeBytes - r.chargedBytes)
	if err == nil {
		r.chargedBytes = sizeBytes
	}
	return err
}

func (r *standaloneReservation) Release() {
	if r.chargedBytes > 0 {
		_ = r.charge(-r.chargedBytes) // Only an increase can fail.
		r.chargedBytes = 0
	}
}
