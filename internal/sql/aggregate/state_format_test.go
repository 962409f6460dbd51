package aggregate

import (
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// stateSample is the state of one group.
type stateSample struct {
	description string
	function    *Function
	accumulator Accumulator
}

func (s stateSample) getState() column.Vector { return s.accumulator.GatherStates([]uint32{0}) }

// listStateSamples returns a state of each layout, and one for each way to hash a value.
func listStateSamples(t testing.TB) (samples []stateSample) {
	t.Helper()
	addSample := func(name string, rows *column.Block, types ...*column.Type) {
		function := resolveFunction(t, name, nil, types...)
		accumulator := newAccumulator(function, 1)
		accumulator.Add(assignRows(make([]uint32, rows.RowCount)), rows.Vectors)
		samples = append(samples, stateSample{fmt.Sprintf("%s%v of %d rows", name, types, rows.RowCount), function, accumulator})
	}
	for _, name := range []string{"uniqHLL12", "uniqCombined", "quantileTiming", "quantileTDigest", "uniq", "quantile"} {
		addSample(name, generateNumbers(0), column.UInt64)
		addSample(name, newRows(column.NewFixed[uint64](7, 0, 7, 1500, 40_000)), column.UInt64)
	}
	addSample("uniqHLL12", generateNumbers(10_000), column.UInt64)
	addSample("quantileTiming", generateRows(400_000, func(row int) uint64 { return 1 << (row % 5 * 4) }), column.UInt64)
	addSample("quantileTDigest", generateNumbers(300), column.UInt64)
	texts, integers := column.NewStrings("", strings.Repeat("text", 70)), column.NewFixed[int16](-1, 2)
	addSample("uniqHLL12", newRows(texts), column.String)
	addSample("uniqHLL12", newRows(integers, texts), column.Int16, column.String)
	addSample("uniqHLL12", newRows(column.NewFixed(1.5)), column.Float64)
	addSample("uniqHLL12", newRows(column.NewFixed(column.Int128{Low: 1, High: 2})), column.UUID)
	addSample("uniqHLL12", newRows(&column.Array{Offsets: []uint32{0, 2}, Elements: texts}), column.ArrayOf(column.String))
	return samples
}

// The golden file must not change: a different hash or encoding needs a new version, and a new file beside this one.
func TestStatesEqualGoldenFile(t *testing.T) {
	var lines []string
	for _, sample := range listStateSamples(t) {
		state, decoded := sample.getState(), newAccumulator(sample.function, 1)
		require.NoError(t, decoded.MergeStates([]uint32{0}, state))
		vectortest.CheckEqual(t, sample.description, decoded.GatherStates([]uint32{0}), state)
		result := appendFloats(nil, decoded.GatherResults(t.Context(), []uint32{0}, 1), 0)[0]
		lines = append(lines, fmt.Sprintf("%s\t%v\t%x\n", sample.description, result, column.AppendSerialized(nil, state, 0)))
	}
	expected, err := os.ReadFile("testdata/states_v1.tsv")
	require.NoError(t, err)
	if difference := cmp.Diff(string(expected), strings.Join(lines, "")); difference != "" {
		t.Errorf("states (-expected +actual):\n%s", difference)
	}
}

func TestInvalidStateIsRejected(t *testing.T) {
	const one, two, nan = "000000000000f03f", "0000000000000040", "000000000000f87f"
	parseHex := func(text string) column.Vector {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		return column.NewStrings(string(data))
	}
	newSample := func(rate, values column.Vector) column.Vector {
		return &column.Tuple{Fields: []column.Vector{rate, &column.Array{Offsets: []uint32{0, uint32(values.Len())}, Elements: values}}}
	}
	for _, test := range []struct {
		name    string
		state   column.Vector
		message string
	}{
		{"uniqHLL12", parseHex("02010c" + one), "version 2"},
		{"uniqHLL12", parseHex("0101"), "expected a layout and a payload"},
		{"uniqHLL12", parseHex("01030001"), "layout 3"},
		{"uniqCombined", parseHex("01010c" + one), "precision 12"},
		{"uniqHLL12", parseHex("01010c00"), "1 bytes of hashes"},
		{"uniqHLL12", parseHex("01010c" + strings.Repeat(one, 257)), "2056 bytes of hashes"},
		{"uniqHLL12", parseHex("01020c00"), "1 bytes of registers"},
		{"uniqHLL12", parseHex("01020c" + strings.Repeat("00", 3072)), "register is 0"},
		{"uniqHLL12", parseHex("01020c" + strings.Repeat("ff", 3072)), "register is 63"},
		{"quantileTiming", parseHex("010501" + one), "layout 5"},
		{"quantileTiming", parseHex("010300"), "truncated"},
		{"quantileTiming", parseHex("01030000"), "a count is 0"},
		{"quantileTiming", parseHex("010300ff7f"), "a count is 16383"},
		{"quantileTiming", parseHex("0103b1ea0101"), "is 30001"},
		{"quantileTiming", parseHex("0103b0ea01010001"), "follow the greatest key"},
		{"quantileTiming", parseHex("01040001"), "the counts total 1"},
		{"quantileTDigest", parseHex("01030001"), "layout 3"},
		{"quantileTDigest", parseHex("010500" + one), "centroid is 0"},
		{"quantileTDigest", parseHex("01050100"), "has 1 bytes"},
		{"quantileTDigest", parseHex("010501" + nan), "is NaN"},
		{"quantileTDigest", parseHex("010501" + two + "01" + one), "expected at least 2"},
		{"uniqHLL12", newSample(column.NewFixed[uint64](math.MaxUint64), column.NewFixed[uint64]()), "older version"},
		{"uniq", newSample(column.NewFixed[uint64](1<<40), column.NewFixed[uint64]()), "threshold"},
		{"quantile", newSample(column.NewFixed[uint8](64), column.NewFixed(1.0)), "2^-64"},
		{"quantile", newSample(column.NewFixed[uint8](0), column.NewFixed(math.NaN())), "NaN"},
		{"quantileExact", newSample(column.NewFixed[uint8](1), column.NewFixed(1.0)), "2^-1"},
	} {
		err := newAccumulator(resolveFunction(t, test.name, nil, column.Float64), 1).MergeStates([]uint32{0}, test.state)
		if !errcode.Is(err, errcode.CorruptedData) || !strings.Contains(err.Error(), test.message) {
			t.Errorf("%s: error %v, expected code %d and %q", test.name, err, errcode.CorruptedData, test.message)
		}
	}
}

// FuzzSketchState checks that any state that is accepted has a result, and is accepted again after encoding.
func FuzzSketchState(f *testing.F) {
	for _, sample := range listStateSamples(f) {
		if state, ok := sample.getState().(*column.Strings); ok {
			f.Add(state.Get(0))
		}
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		for _, name := range []string{"uniqHLL12", "quantileTiming", "quantileTDigest"} {
			function, ids := resolveFunction(t, name, nil, column.UInt64), []uint32{0}
			accumulator := newAccumulator(function, 1)
			if accumulator.MergeStates(ids, column.NewStrings(string(state))) == nil {
				require.NoError(t, accumulator.MergeStates(ids, accumulator.GatherStates(ids)))
				accumulator.GatherResults(t.Context(), ids, 1)
			}
		}
	})
}
