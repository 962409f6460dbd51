package scan

import (
	"testing"
	"testing/synctest"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// observedReservation is called whenever an expression reserves memory.
type observedReservation func()

func (r observedReservation) Reserve(int) error {
	r()
	return nil
}

func (observedReservation) Release() {}

func TestStreamedScanHoldsSlotInStepsButNotInConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, isRunning, reserveCount := scheduler.New(1), false, 0
		environment := operator.NewEnvironment(t.Context(), 1, operator.NewMemory(nil, "", 0), expr.Options{})
		environment.Options.Resources.NewReservation = func() expr.Reservation {
			return observedReservation(func() {
				if isRunning {
					if reserveCount++; countHeldSlots(slots) != 1 {
						t.Errorf("%d slots are held in the expression, expected 1", countHeldSlots(slots))
					}
				}
			})
		}
		expression, err := sql.ParseExpression("range(c1 % 100)")
		require.NoError(t, err)
		request := newStreamedRequest(t, slots, 1, 2*part.MaximumGranuleRows)
		request.Steps = []plan.Step{{Compute: []plan.NamedExpression{{Name: "items", Expression: plan.Expression{Expression: expression}}}, Output: []string{"items"}}}
		stream, err := NewStream(environment, request)
		require.NoError(t, err)
		isRunning = true
		require.NoError(t, stream.RunSerial(t.Context(), func(*column.Block) error {
			if countHeldSlots(slots) != 0 {
				t.Errorf("%d slots are held in the consumer, expected 0", countHeldSlots(slots))
			}
			return nil
		}))
		if reserveCount == 0 {
			t.Error("the expression reserved no memory")
		}
	})
}
