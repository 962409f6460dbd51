package scan

import (
	"math/bits"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// minimumSharedGranules is how many granules of a segment must need a condition before it is faster to evaluate the
// condition on the whole dictionary of the segment.
const minimumSharedGranules = 16

// sharedVerdicts holds a condition on one string column for each value that the granules of a segment share.
// A granule then decodes and tests only its literals, the values that the dictionary lacks.
type sharedVerdicts struct {
	condition int
	// isTrue has a flag for each shared value, then one unused element for the code of a literal.
	isTrue []uint8
}

// getFirst returns the index of the condition of c that is evaluated first, or 64 if c is empty.
func (c conditionSet) getFirst() int { return bits.TrailingZeros64(uint64(c)) }

// evaluateShared returns the verdicts of the first condition that the granules need, or nil if they save no work.
func (w *worker) evaluateShared(segment *part.Segment, granules []selectedRange) (*sharedVerdicts, error) {
	if len(granules) < minimumSharedGranules || w.cutoff != nil {
		return nil, nil
	}
	index := granules[len(granules)/2].undecided.getFirst()
	if index >= len(w.conditions) || !w.conditions[index].isStringTest {
		return nil, nil
	}
	values, err := w.granule.reader.ReadSharedValues(segment, w.Columns[w.conditions[index].inputs[0]].ID)
	if values == nil {
		return nil, err
	}
	verdicts := &sharedVerdicts{condition: index}
	for start := 0; start < values.Len(); start += part.MaximumGranuleRows {
		flags, err := w.evaluateStrings(index, values.Slice(start, min(start+part.MaximumGranuleRows, values.Len())))
		if err != nil {
			return nil, err
		}
		verdicts.isTrue = append(verdicts.isTrue, flags...)
	}
	verdicts.isTrue = append(verdicts.isTrue, 0)
	return verdicts, nil
}

// evaluateStrings returns a flag for each of values. The result is valid until the condition is evaluated again.
func (w *worker) evaluateStrings(index int, values column.Vector) ([]uint8, error) {
	if values.Len() == 0 {
		return nil, nil
	}
	block := &column.Block{RowCount: values.Len(), Vectors: make([]column.Vector, len(w.Columns))}
	block.Vectors[w.conditions[index].inputs[0]] = values
	w.Counters.ComputingCount.Add(1)
	defer w.Counters.ComputingCount.Add(-1)
	evaluator, err := w.getEvaluator(index)
	if err != nil {
		return nil, err
	}
	results, err := evaluator.Evaluate(block)
	if err != nil {
		return nil, err
	}
	return column.GetValues[uint8](results[0]), nil
}

// applyShared keeps the rows of the whole current granule that satisfy the condition of verdicts.
func (w *worker) applyShared(verdicts *sharedVerdicts) error {
	g := &w.granule
	codes, literals, err := g.reader.ReadCodes(g.segment, g.index, w.Columns[w.conditions[verdicts.condition].inputs[0]].ID)
	if err != nil {
		return err
	}
	flags, err := w.evaluateStrings(verdicts.condition, literals)
	if err != nil {
		return err
	}
	g.readBytes += uint64(4*len(codes) + literals.SizeBytes())
	w.literalFlags = append(append(w.literalFlags[:0], flags...), 0)
	w.passed = selectByCode(slices.Grow(w.passed[:0], len(codes))[:len(codes)], codes, verdicts.isTrue, w.literalFlags)
	g.keepRows(w.passed)
	return nil
}

// selectByCode has no branch, because literals and matches are both unpredictable.
func selectByCode(rows, codes []uint32, sharedFlags, literalFlags []uint8) []uint32 {
	literalCode, rowCount, literalCount := uint32(len(sharedFlags)-1), 0, 0
	for row, code := range codes {
		isLiteral := column.ToByte(code == literalCode)
		rows[rowCount] = uint32(row)
		rowCount += int(sharedFlags[code] | literalFlags[literalCount]&isLiteral)
		literalCount += int(isLiteral)
	}
	return rows[:rowCount]
}
