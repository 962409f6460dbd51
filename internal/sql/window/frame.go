package window

import (
	"cmp"
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// Unbounded is the offset of UNBOUNDED FOLLOWING. It exceeds every other offset and every row count.
const Unbounded = 1 << 40

// Frame selects rows by their distance from the current one. Both offsets are inclusive, and negative for PRECEDING.
// The zero Frame is RANGE BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW.
type Frame struct {
	Unit       sql.FrameUnit
	Start, End int64
}

// String returns the frame as SQL, which is empty for the zero Frame.
func (f Frame) String() string {
	if f.Unit == sql.DefaultFrame {
		return ""
	}
	return fmt.Sprintf("%s BETWEEN %s AND %s", f.Unit, formatOffset(f.Start), formatOffset(f.End))
}

func formatOffset(offset int64) string {
	switch {
	case offset == -Unbounded:
		return string(sql.UnboundedPreceding)
	case offset == Unbounded:
		return string(sql.UnboundedFollowing)
	case offset < 0:
		return fmt.Sprintf("%d %s", -offset, sql.Preceding)
	case offset > 0:
		return fmt.Sprintf("%d %s", offset, sql.Following)
	}
	return string(sql.CurrentRow)
}

func isDistance(offset int64) bool { return offset != 0 && offset != Unbounded && offset != -Unbounded }

func (f Frame) hasRangeOffset() bool {
	return f.Unit == sql.RangeFrame && (isDistance(f.Start) || isDistance(f.End))
}

func (f Frame) validate(orderTypes []*column.Type) error {
	switch {
	case f.Start > f.End:
		return errcode.New(errcode.BadArguments, "the frame %s starts after its end", f)
	case !f.hasRangeOffset():
		return nil
	case len(orderTypes) != 1:
		return errcode.New(errcode.BadArguments, "a RANGE frame with an offset needs exactly 1 key in ORDER BY, not %d", len(orderTypes))
	}
	if t := orderTypes[0]; cast.GetStorageType(t.Base()) == nil || t.Kind == column.KindDecimal || t.Kind == column.KindDateTime64 {
		return errcode.New(errcode.NotImplemented, "a RANGE frame with an offset is not supported for an ORDER BY key of type %s", t)
	}
	return nil
}

// visitFrames calls visit with the frame [start, end) of each row.
func (b *Batch) visitFrames(frame Frame, visit func(row, start, end int)) error {
	if frame.Unit == sql.DefaultFrame {
		frame = Frame{Unit: sql.RangeFrame, Start: -Unbounded}
	}
	if frame.hasRangeOffset() {
		// ClickHouse puts such a row within an offset of some numbers, depending on the direction of the order.
		for row := range b.getRowCount() {
			if sortkey.IsNullOrNaN(b.orderBy[0].Vector, row) {
				return errcode.New(errcode.NotImplemented,
					"a RANGE frame with an offset is not supported for an ORDER BY key that is NULL or NaN; filter those rows out")
			}
		}
	}
	findStart, findEnd := b.newBoundFinder(frame.Unit, frame.Start, false), b.newBoundFinder(frame.Unit, frame.End, true)
	return b.visitPositions(func(p position) { visit(p.row, findStart(p), findEnd(p)) })
}

// newBoundFinder returns a function that finds the first row at offset from a position or, with isEnd, beyond it. The
// function must get the positions in order.
func (b *Batch) newBoundFinder(unit sql.FrameUnit, offset int64, isEnd bool) func(position) int {
	excess := int(column.ToByte(isEnd))
	switch {
	case unit == sql.RowsFrame || offset == Unbounded || offset == -Unbounded:
		return func(p position) int { return min(max(p.row+int(offset)+excess, p.partitionStart), p.partitionEnd) }
	case offset == 0 && isEnd:
		return func(p position) int { return p.peerEnd }
	case offset == 0:
		return func(p position) int { return p.peerStart }
	}
	compare, bound := b.newShiftedComparison(offset), 0
	return func(p position) int {
		bound = max(bound, p.partitionStart)
		for bound < p.partitionEnd && compare(bound, p.row) < excess {
			bound++
		}
		return bound
	}
}

// newShiftedComparison returns a function that compares the key of row with the key at offset from that of current, in
// the order of the window.
func (b *Batch) newShiftedComparison(offset int64) func(row, current int) int {
	key, direction := b.orderBy[0], 1
	if key.Descending {
		offset, direction = -offset, -1
	}
	values := key.Vector
	if nullable, ok := values.(*column.Nullable); ok {
		values = nullable.Values
	}
	return func(row, current int) int {
		switch floats := values.(type) {
		case *column.Fixed[float32]:
			return direction * cmp.Compare(floats.Values[row], floats.Values[current]+float32(offset))
		case *column.Fixed[float64]:
			return direction * cmp.Compare(floats.Values[row], floats.Values[current]+float64(offset))
		}
		return direction * cast.GetInteger(values, row).Compare(cast.GetInteger(values, current).Add(column.NewInt128(offset)))
	}
}
