package aggregate

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// A precision is the base 2 logarithm of the register count. The values are those of ClickHouse.
const (
	minimumPrecision  = 12
	combinedPrecision = 17
	maximumPrecision  = 20
)

func resolveHyperLogLog(defaultPrecision uint8) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		precision := defaultPrecision
		for _, parameter := range c.parameters {
			if parameter < minimumPrecision || parameter > maximumPrecision || parameter != math.Trunc(parameter) {
				return nil, errcode.New(errcode.ArgumentOutOfBound, "the precision of aggregate function %s is %v, expected an integer from %d to %d",
					c.name, parameter, minimumPrecision, maximumPrecision)
			}
			precision = uint8(parameter)
		}
		return &Function{ResultType: column.UInt64, StateType: column.String, sortStates: sortSketchHashes, NewAccumulator: func() Accumulator {
			h := &hyperLogLogs{precision: precision}
			h.algorithm = h
			return h
		}, newStateBuilder: func() StateBuilder {
			h, states := &hyperLogLogs{precision: precision}, column.NewStrings()
			return &hashLog{buildStates: func(hashes []uint64, ends []uint32) column.Vector { return h.buildStates(states, hashes, ends) }}
		}}, nil
	}
}

// hyperLogLog has either hashes, possibly with duplicates, or registers.
type hyperLogLog struct {
	// registers has one element for each value of the high bits of a hash. It holds the greatest rank of such a hash,
	// which is 1 plus the count of leading zeros in the other bits.
	registers []uint8
	hashes    []uint64
}

// hyperLogLogs counts up to 2^(precision-4) distinct values exactly, and estimates larger counts with a relative standard
// error of 1.04/sqrt(2^precision). The result does not depend on the order of rows or merges.
type hyperLogLogs struct {
	sketches[hyperLogLog]
	precision    uint8
	hasher       hashtable.Hasher
	deduplicator deduplicator[uint64]
}

// getExactLimit returns the count of hashes that take half the memory of the registers.
func (h *hyperLogLogs) getExactLimit() int { return 1 << (h.precision - 4) }

func (h *hyperLogLogs) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	defer h.deduplicator.release()
	hashes := h.hasher.HashRows(arguments, groups.RowCount)
	if groups.RunEnds != nil {
		h.updateRuns(groups, func(sketch *hyperLogLog, start, end uint32) { h.addHashes(sketch, hashes[start:end]) })
		return
	}
	for row, id := range groups.IDs {
		switch sketch := &h.groups[id]; {
		case sketch.registers != nil:
			raiseRegister(sketch.registers, h.precision, hashes[row])
		case len(sketch.hashes) < cap(sketch.hashes):
			sketch.hashes = append(sketch.hashes, hashes[row])
		default:
			h.updateGroup(id, func(sketch *hyperLogLog) { h.addHashes(sketch, hashes[row:row+1]) })
		}
	}
}

func raiseRegister(registers []uint8, precision uint8, hash uint64) {
	index, rank := hash>>((64-precision)&63), uint8(bits.LeadingZeros64((hash<<1|1)<<((precision-1)&63)))+1
	registers[index] = max(registers[index], rank)
}

func (h *hyperLogLogs) addHashes(sketch *hyperLogLog, hashes []uint64) {
	for len(hashes) > 0 && sketch.registers == nil {
		if len(sketch.hashes) == cap(sketch.hashes) {
			if !h.compact(sketch) {
				break
			}
			sketch.hashes, _ = ensureCapacity(sketch.hashes, min(2*cap(sketch.hashes), 2*h.getExactLimit()))
		}
		count := min(len(hashes), cap(sketch.hashes)-len(sketch.hashes))
		sketch.hashes, hashes = append(sketch.hashes, hashes[:count]...), hashes[count:]
	}
	registers, precision := sketch.registers, h.precision
	for _, hash := range hashes {
		raiseRegister(registers, precision, hash)
	}
}

// compact removes duplicate hashes, and replaces the hashes with registers if too many remain.
func (h *hyperLogLogs) compact(sketch *hyperLogLog) (isExact bool) {
	sketch.hashes = h.deduplicator.deduplicate(sketch.hashes)
	if len(sketch.hashes) > h.getExactLimit() {
		h.convertToRegisters(sketch)
	}
	return sketch.registers == nil
}

func (h *hyperLogLogs) convertToRegisters(sketch *hyperLogLog) {
	hashes := sketch.hashes
	*sketch = hyperLogLog{registers: make([]uint8, 1<<h.precision)}
	h.addHashes(sketch, hashes)
}

func (*hyperLogLogs) measureBytes(sketch *hyperLogLog) int {
	return cap(sketch.registers) + getCapacityBytes(sketch.hashes)
}

func (h *hyperLogLogs) merge(target, source *hyperLogLog) {
	defer h.deduplicator.release()
	if target.registers == nil && source.registers != nil {
		*target, *source = *source, *target
	}
	raiseRegisters(target.registers, source.registers)
	h.addHashes(target, source.hashes)
}

func (h *hyperLogLogs) encode(buffer []byte, sketch *hyperLogLog) []byte {
	defer h.deduplicator.release()
	h.compact(sketch)
	return h.encodeCompacted(buffer, sketch)
}

func (h *hyperLogLogs) encodeCompacted(buffer []byte, sketch *hyperLogLog) []byte {
	if sketch.registers == nil {
		return append(append(buffer, layoutHashes, h.precision), (&column.Fixed[uint64]{Values: sketch.hashes}).Bytes()...)
	}
	buffer = append(buffer, layoutRegisters, h.precision)
	start := len(buffer)
	buffer = column.Grow(buffer, h.getPackedBytes())[:start+h.getPackedBytes()]
	packRegisters(buffer[start:], sketch.registers)
	return buffer
}

func (h *hyperLogLogs) getPackedBytes() int { return 3 << (h.precision - 2) }

// buildStates implements hashLog.buildStates. It overwrites states.
func (h *hyperLogLogs) buildStates(states *column.Strings, hashes []uint64, ends []uint32) column.Vector {
	defer h.deduplicator.release()
	registers, start := make([]uint8, 1<<h.precision), uint32(0)
	states.Truncate(0)
	for _, end := range ends {
		// A prefix usually shows that a large group needs registers, which ignore duplicates.
		group, prefixCount := hashes[start:end], min(int(end-start), 2*h.getExactLimit())
		sketch, rest := hyperLogLog{hashes: h.deduplicator.deduplicate(group[:prefixCount])}, group[prefixCount:]
		if len(sketch.hashes) <= h.getExactLimit() && len(rest) > 0 {
			sketch.hashes, rest = h.deduplicator.deduplicate(append(sketch.hashes, rest...)), nil
		}
		if distinct := sketch.hashes; len(distinct) > h.getExactLimit() {
			clear(registers)
			sketch = hyperLogLog{registers: registers}
			h.addHashes(&sketch, distinct)
			h.addHashes(&sketch, rest)
		}
		if start < end {
			states.Data = h.encodeCompacted(append(column.Grow(states.Data, 3+len(registers)), sketchVersion), &sketch)
		}
		states.FinishValue()
		start = end
	}
	return states
}

// MergeStates adds each state to its group without allocating a sketch for it.
func (h *hyperLogLogs) MergeStates(ids []uint32, states column.Vector) (err error) {
	encoded, isString := states.(column.StringVector)
	if !isString {
		return h.sketches.MergeStates(ids, states)
	}
	defer h.deduplicator.release()
	for row, id := range ids {
		if sketch := &h.groups[id]; sketch.registers != nil { // Its size is final.
			err = h.decodeState(sketch, encoded.Get(row))
		} else {
			h.updateGroup(id, func(sketch *hyperLogLog) { err = h.decodeState(sketch, encoded.Get(row)) })
		}
		if err != nil {
			return rejectState(err)
		}
	}
	return nil
}

// decode adds payload to sketch, which need not be empty.
func (h *hyperLogLogs) decode(sketch *hyperLogLog, layout sketchLayout, payload []byte) error {
	switch {
	case layout != layoutHashes && layout != layoutRegisters:
		return rejectLayout(layout)
	case payload[0] != h.precision:
		return fmt.Errorf("precision %d, expected %d", payload[0], h.precision)
	case layout == layoutHashes:
		return h.decodeHashes(sketch, payload[1:])
	}
	return h.decodeRegisters(sketch, payload[1:])
}

func (h *hyperLogLogs) decodeHashes(sketch *hyperLogLog, data []byte) error {
	if len(data) == 0 || len(data)%8 != 0 || len(data)/8 > h.getExactLimit() {
		return fmt.Errorf("%d bytes of hashes, expected 1 to %d hashes of 8 bytes", len(data), h.getExactLimit())
	}
	if sketch.registers != nil {
		for ; len(data) >= 8; data = data[8:] {
			raiseRegister(sketch.registers, h.precision, binary.LittleEndian.Uint64(data))
		}
		return nil
	}
	if cap(sketch.hashes) == 0 {
		sketch.hashes = make([]uint64, len(data)/8)
		copy(column.NewFixed(sketch.hashes...).Bytes(), data)
		return nil
	}
	var buffer [32]uint64
	for len(data) > 0 {
		copiedBytes := copy(column.NewFixed(buffer[:]...).Bytes(), data)
		h.addHashes(sketch, buffer[:copiedBytes/8])
		data = data[copiedBytes:]
	}
	return nil
}

func (h *hyperLogLogs) decodeRegisters(sketch *hyperLogLog, data []byte) error {
	if len(data) != h.getPackedBytes() {
		return fmt.Errorf("%d bytes of registers, expected %d", len(data), h.getPackedBytes())
	}
	if sketch.registers == nil {
		h.convertToRegisters(sketch)
	}
	if maximumRank := 65 - h.precision; !raisePackedRegisters(sketch.registers, data, maximumRank) {
		registers := make([]uint8, len(sketch.registers))
		raisePackedRegisters(registers, data, maximumRank)
		return fmt.Errorf("the greatest register is %d, expected 1 to %d", slices.Max(registers), maximumRank)
	}
	return nil
}

func (h *hyperLogLogs) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	defer h.deduplicator.release()
	counts := make([]uint64, len(ids))
	for row, id := range ids {
		h.updateGroup(id, func(sketch *hyperLogLog) {
			if h.compact(sketch) {
				counts[row] = uint64(len(sketch.hashes))
			} else {
				counts[row] = max(estimateDistinctCount(sketch.registers), uint64(h.getExactLimit())+1)
			}
		})
	}
	return column.NewFixed(counts...)
}

// estimateDistinctCount is Otmar Ertl's improved estimator, which needs no table of biases for small counts. It omits the
// correction for saturated registers, which matters only near 2^64 values.
func estimateDistinctCount(registers []uint8) uint64 {
	var countsByRank [64]int
	for _, rank := range registers {
		countsByRank[rank&63]++
	}
	registerCount, sum := float64(len(registers)), 0.0
	for _, count := range slices.Backward(countsByRank[1:]) {
		sum = (sum + float64(count)) / 2
	}
	// Empty registers, a share of x, contribute the series x + x^2 + 2x^4 + 4x^8 + ...
	power := float64(countsByRank[0]) / registerCount
	sum += registerCount * power
	for weight := registerCount; power > 0; weight *= 2 {
		power *= power
		sum += weight * power
	}
	return uint64(min(math.Round(registerCount*registerCount/(2*math.Ln2*sum)), 1<<63))
}
