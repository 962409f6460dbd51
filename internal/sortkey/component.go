package sortkey

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"lodestone.example/lodestone/internal/column"
)

const signBit = 1 << 63

// component is one unsigned integer for each row, whose ascending order is the requested order.
type component struct {
	values   []uint64
	minimum  uint64
	bitCount int // Bits of the largest value minus minimum. Never 0.
}

// packBits shifts bitCount bits of each row's value, starting at lowBit, into words.
func (c *component) packBits(words []uint64, rows []uint32, lowBit, bitCount int) {
	values, minimum, mask := c.values, c.minimum, uint64(1)<<bitCount-1
	words = words[:len(rows)]
	if lowBit == 0 {
		for index, row := range rows {
			words[index] = words[index]<<(bitCount&63) | (values[row]-minimum)&mask
		}
		return
	}
	for index, row := range rows {
		words[index] = words[index]<<(bitCount&63) | (values[row]-minimum)>>(lowBit&63)&mask
	}
}

// reserveValues returns the buffer of the next component.
func (s *Sorter) reserveValues(rowCount int) []uint64 {
	s.components = slices.Grow(s.components, 1)
	next := &s.components[:len(s.components)+1][len(s.components)]
	next.values = column.Resize(next.values, rowCount)
	return next.values
}

// addComponent adds values, which reserveValues returned, unless they are all equal. It gives the rows that
// are set in nulls one common value.
func (s *Sorter) addComponent(values []uint64, nulls []uint8) {
	if firstValue := slices.Index(nulls, 0); firstValue >= 0 {
		for row, isNull := range nulls {
			if isNull != 0 {
				values[row] = values[firstValue]
			}
		}
	} else if nulls != nil {
		return
	}
	minimum, maximum := column.FindBounds(values)
	if minimum != maximum {
		s.components = append(s.components, component{values, minimum, bits.Len64(maximum - minimum)})
	}
}

func (s *Sorter) addColumn(key Column, nulls []uint8, rowCount int) {
	flip := uint64(0)
	if key.Descending {
		flip = math.MaxUint64
	}
	switch vector := key.Vector.(type) {
	case *column.Nullable:
		s.addNullable(key, vector, nulls, rowCount)
	case *column.Tuple:
		for index, field := range vector.Fields {
			s.addColumn(Column{field, key.Type.Elements[index], key.Descending, key.NullsFirst}, nulls, rowCount)
		}
	case *column.Fixed[column.Int128]:
		highFlip := flip
		if key.Type.Kind == column.KindDecimal {
			highFlip ^= signBit
		}
		values := s.reserveValues(rowCount)
		for row := range values {
			values[row] = vector.Values[row].High ^ highFlip
		}
		s.addComponent(values, nulls)
		values = s.reserveValues(rowCount)
		for row := range values {
			values[row] = vector.Values[row].Low ^ flip
		}
		s.addComponent(values, nulls)
	default:
		values := s.reserveValues(rowCount)
		s.normalizeScalars(values, key, flip)
		s.addComponent(values, nulls)
	}
}

func (s *Sorter) addNullable(key Column, vector *column.Nullable, outerNulls []uint8, rowCount int) {
	values, nulls, flip := s.reserveValues(rowCount), vector.Nulls[:rowCount], uint64(0)
	if key.NullsFirst {
		flip = 1
	}
	normalizeIntegers(values, nulls, flip)
	s.addComponent(values, outerNulls)
	if outerNulls != nil {
		nulls = slices.Clone(nulls)
		for row, isNull := range outerNulls {
			nulls[row] |= isNull
		}
	}
	key.Vector = vector.Values
	s.addColumn(key, nulls, rowCount)
}

func (s *Sorter) normalizeScalars(values []uint64, key Column, flip uint64) {
	switch vector := key.Vector.(type) {
	case *column.Fixed[uint8]:
		normalizeIntegers(values, vector.Values, flip)
	case *column.Fixed[uint16]:
		normalizeIntegers(values, vector.Values, flip)
	case *column.Fixed[uint32]:
		normalizeIntegers(values, vector.Values, flip)
	case *column.Fixed[uint64]:
		normalizeIntegers(values, vector.Values, flip)
	case *column.Fixed[int8]:
		normalizeIntegers(values, vector.Values, flip^signBit)
	case *column.Fixed[int16]:
		normalizeIntegers(values, vector.Values, flip^signBit)
	case *column.Fixed[int32]:
		normalizeIntegers(values, vector.Values, flip^signBit)
	case *column.Fixed[int64]:
		normalizeIntegers(values, vector.Values, flip^signBit)
	case *column.Fixed[float32]:
		normalizeFloats(values, vector.Values, flip, key.NullsFirst)
	case *column.Fixed[float64]:
		normalizeFloats(values, vector.Values, flip, key.NullsFirst)
	case *column.Strings:
		s.rankStrings(values, vector, flip)
	case *column.Dictionary:
		if vector.Values.Len() >= len(values) {
			s.rankStrings(values, column.ToStrings(vector), flip)
			return
		}
		ranks := make([]uint64, vector.Values.Len())
		s.rankStrings(ranks, vector.Values, flip)
		column.GatherValues(values, ranks, vector.Codes[:len(values)])
	default:
		rankByComparison(values, key)
	}
}

func normalizeIntegers[T column.Integer](output []uint64, input []T, flip uint64) {
	for row, value := range input[:len(output)] {
		output[row] = uint64(value) ^ flip
	}
}

func normalizeFloats[T float32 | float64](output []uint64, input []T, flip uint64, nanFirst bool) {
	nanKey := uint64(math.MaxUint64)
	if nanFirst {
		nanKey = 0
	}
	for row, value := range input[:len(output)] {
		pattern := math.Float64bits(float64(value) + 0) // Adding zero turns -0 into +0.
		output[row] = pattern ^ (uint64(int64(pattern)>>63) | signBit) ^ flip
		if math.IsNaN(float64(value)) {
			output[row] = nanKey
		}
	}
}

func rankByComparison(ranks []uint64, key Column) {
	compare := func(i, j uint32) int { return key.compare(int(i), key.Vector, int(j)) }
	rows := column.FillSequence(nil, len(ranks))
	slices.SortFunc(rows, compare)
	rank := uint64(0)
	for index, row := range rows {
		if index > 0 && compare(rows[index-1], row) != 0 {
			rank++
		}
		ranks[row] = rank
	}
}

// rankStrings sets ranks to the dense ranks of the first len(ranks) values. It sorts by a few bytes at a time,
// with a stack in place of recursion, because strings can share prefixes of any length.
func (s *Sorter) rankStrings(ranks []uint64, values *column.Strings, flip uint64) {
	// A span holds rows whose first depth bytes are equal. A depth of -1 marks rows with equal values.
	type span struct{ start, end, depth int }
	const lengthBits = 3
	rows := column.FillSequence(nil, len(ranks))
	stack, rank := []span{{0, len(rows), 0}}, uint64(0)
	for len(stack) > 0 {
		current := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		spanRows := rows[current.start:current.end]
		if current.depth < 0 || len(spanRows) < 2 {
			for _, row := range spanRows {
				ranks[row] = rank ^ flip
			}
			rank++
			continue
		}
		depth := current.depth + measureCommonPrefix(values, spanRows, current.depth)
		byteCount := (64 - bits.Len(uint(len(spanRows)-1)) - lengthBits) / 8
		words := s.words[current.start:current.end]
		for index, row := range spanRows {
			var prefix [8]byte
			length := copy(prefix[8-byteCount:], values.Get(int(row))[depth:])
			words[index] = binary.BigEndian.Uint64(prefix[:])<<lengthBits | uint64(length)
		}
		s.sortByWords(spanRows, current.start, 8*byteCount+lengthBits)
		firstPushed := len(stack)
		for start, end := range findRuns(words) {
			next := span{current.start + start, current.start + end, depth + byteCount}
			if int(words[start]&(1<<lengthBits-1)) < byteCount {
				next.depth = -1
			}
			stack = append(stack, next)
		}
		slices.Reverse(stack[firstPushed:])
	}
}

// measureCommonPrefix returns how many bytes after the first depth bytes are equal in all rows.
func measureCommonPrefix(values *column.Strings, rows []uint32, depth int) int {
	prefix := values.Get(int(rows[0]))[depth:]
	for _, row := range rows[1:] {
		value := values.Get(int(row))[depth:]
		prefix = prefix[:min(len(prefix), len(value))]
		if string(prefix) == string(value[:len(prefix)]) {
			continue
		}
		length := 0
		for prefix[length] == value[length] {
			length++
		}
		if prefix = prefix[:length]; length == 0 {
			break
		}
	}
	return len(prefix)
}
