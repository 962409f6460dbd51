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
		return &Function{ResultType: column.UInt64, StateType: column.String, NewAccumulator: func() Accumulator {
			h := &hyperLogLogs{precision: precision}
			h.algorithm = h
			return h
		}, newStateBuilder: func() StateBuilder { return &hashLog{buildStates: (&hyperLogLogs{precision: precision}).buildStates} }}, nil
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
	if hashes := sketch.hashes; len(hashes) > h.getExactLimit() {
		*sketch = hyperLogLog{registers: make([]uint8, 1<<h.precision)}
		h.addHashes(sketch, hashes)
	}
	return sketch.registers == nil
}

func (*hyperLogLogs) measureBytes(sketch *hyperLogLog) int {
	return cap(sketch.registers) + getCapacityBytes(sketch.hashes)
}

func (h *hyperLogLogs) merge(target, source *hyperLogLog) {
	defer h.deduplicator.release()
	if target.registers == nil && source.registers != nil {
		*target, *source = *source, *target
	}
	registers := target.registers[:len(source.registers)]
	for index, rank := range source.registers {
		registers[index] = max(registers[index], rank)
	}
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
	for ranks := sketch.registers; len(ranks) >= 4; ranks = ranks[4:] {
		buffer = append(buffer, ranks[0]|ranks[1]<<6, ranks[1]>>2|ranks[2]<<4, ranks[2]>>4|ranks[3]<<2)
	}
	return buffer
}

// buildStates implements hashLog.buildStates.
func (h *hyperLogLogs) buildStates(hashes []uint64, ends []uint32) column.Vector {
	defer h.deduplicator.release()
	states, registers, start := column.NewStrings(), make([]uint8, 1<<h.precision), uint32(0)
	states.Data = column.Grow(states.Data, 2*len(hashes)+3*len(ends))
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

// MergeStates adds the hashes of a small state without allocating a sketch for it. A rollup consists mostly of such states.
func (h *hyperLogLogs) MergeStates(ids []uint32, states column.Vector) error {
	encoded, isString := states.(column.StringVector)
	if !isString {
		return h.sketches.MergeStates(ids, states)
	}
	defer h.deduplicator.release()
	var source hyperLogLog
	var buffer []uint64
	for row, id := range ids {
		state := encoded.Get(row)
		usesBuffer := len(state) > 1 && state[1] == layoutHashes && !h.isEmpty(&h.groups[id])
		if usesBuffer {
			source.hashes = buffer
		}
		if err := h.decodeState(&source, state); err != nil {
			return rejectState(err)
		}
		if usesBuffer {
			buffer, source.hashes = source.hashes, nil
			h.updateGroup(id, func(sketch *hyperLogLog) { h.addHashes(sketch, buffer) })
		} else {
			h.mergeIntoGroup(id, &source)
		}
	}
	return nil
}

func (h *hyperLogLogs) decode(sketch *hyperLogLog, layout sketchLayout, payload []byte) (err error) {
	switch {
	case layout != layoutHashes && layout != layoutRegisters:
		err = rejectLayout(layout)
	case payload[0] != h.precision:
		err = fmt.Errorf("precision %d, expected %d", payload[0], h.precision)
	case layout == layoutHashes:
		sketch.hashes, err = h.decodeHashes(sketch.hashes, payload[1:])
	default:
		sketch.registers, err = h.decodeRegisters(payload[1:])
	}
	return err
}

// decodeHashes reuses the storage of buffer.
func (h *hyperLogLogs) decodeHashes(buffer []uint64, data []byte) ([]uint64, error) {
	if len(data) == 0 || len(data)%8 != 0 || len(data)/8 > h.getExactLimit() {
		return nil, fmt.Errorf("%d bytes of hashes, expected 1 to %d hashes of 8 bytes", len(data), h.getExactLimit())
	}
	hashes := slices.Grow(buffer[:0], len(data)/8)[:len(data)/8]
	for index := range hashes {
		hashes[index] = binary.LittleEndian.Uint64(data[8*index:])
	}
	return hashes, nil
}

func (h *hyperLogLogs) decodeRegisters(data []byte) ([]uint8, error) {
	if expectedBytes := 3 << (h.precision - 2); len(data) != expectedBytes {
		return nil, fmt.Errorf("%d bytes of registers, expected %d", len(data), expectedBytes)
	}
	registers := make([]uint8, 0, 1<<h.precision)
	for ; len(data) >= 3; data = data[3:] {
		registers = append(registers, data[0]&63, (data[0]>>6|data[1]<<2)&63, (data[1]>>4|data[2]<<4)&63, data[2]>>2)
	}
	if rank, maximumRank := slices.Max(registers), 65-h.precision; rank == 0 || rank > maximumRank {
		return nil, fmt.Errorf("the greatest register is %d, expected 1 to %d", rank, maximumRank)
	}
	return registers, nil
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
