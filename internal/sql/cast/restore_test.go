package cast

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestWidenEqualsCastAndIsReversible(t *testing.T) {
	vectortest.VisitWidenings(t, func(from, to *column.Type, values column.Vector) {
		description := from.String() + " to " + to.String()
		expected, err := Convert(values, from, to)
		require.NoError(t, err)
		widened, isExact := column.Widen(values, from, to)
		if !isExact {
			t.Fatalf("%s is not exact", description)
		}
		vectortest.CheckEqual(t, description, widened, expected)
		restored, err := RestoreType(widened, to, from)
		require.NoError(t, err)
		vectortest.CheckEqual(t, "the inverse of "+description, restored, values)
	})
	if _, err := RestoreType(column.NewFixed[uint32](1, 256), column.UInt32, column.UInt8); err == nil {
		t.Error("256 was restored to UInt8")
	}
	if _, isExact := column.Widen(column.NewFixed[int32](2_000_000_000), column.DecimalOf(3, 1), column.DecimalOf(9, 7)); isExact {
		t.Error("a value outside Decimal(3, 1) has overflowed unnoticed")
	}
}
