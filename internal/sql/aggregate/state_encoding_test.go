package aggregate

import (
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const encodedStatesPath = "testdata/encoded_states_v1.tsv"

var addsStates = flag.Bool("add-states", false, "append the types that "+encodedStatesPath+" lacks")

// listEncodedSamples returns, by the name of its type, an encoded state of each function for each kind of argument that it accepts.
func listEncodedSamples(t testing.TB) (typeNames []string, states map[string][]byte) {
	numbers, texts := column.NewFixed[uint64](7, 0, 7, 1500), column.NewStrings("b", "", "b", "text")
	counts := &column.Array{Offsets: []uint32{0, 1, 1, 3, 4}, Elements: &column.Tuple{Fields: []column.Vector{texts, numbers}}}
	samples := []struct {
		typeName string
		values   column.Vector
	}{
		{"UInt64", numbers}, {"String", texts}, {"Float64", column.NewFixed(1.5, -2, 0, 8)}, {"Decimal(18, 2)", column.NewFixed[int64](150, -2, 0, 8)},
		{"Nullable(Int32)", &column.Nullable{Nulls: []uint8{0, 1, 0, 0}, Values: column.NewFixed[int32](-1, 0, 5, 9)}},
		{"Enum8('a' = 1, 'b' = 2)", column.NewFixed[int8](1, 2, 2, 1)}, {"FixedString(1)", column.NewStrings("a", "b", "b", "c")}, {"Map(String, UInt64)", counts},
	}
	states = map[string][]byte{}
	for _, name := range append(ListNames(), "sumOrNull", "sumDistinct") {
		for _, sample := range samples {
			argumentType, err := column.ParseType(sample.typeName)
			require.NoError(t, err)
			types, arguments := []*column.Type{argumentType}, []column.Vector{sample.values}
			if definitions[name].minimumArguments == 2 {
				types, arguments = append(types, column.UInt64), append(arguments, numbers)
			}
			var parameters []float64
			if strings.HasPrefix(name, "quantiles") {
				parameters = []float64{0.5}
			}
			function, err := Resolve(name+"State", parameters, types)
			if err != nil || strings.Contains(name, "_") || strings.HasPrefix(name, "median") { // The others are aliases.
				continue
			}
			accumulator := newAccumulator(function, 1)
			accumulator.Add(assignRows(make([]uint32, 4)), arguments)
			typeNames = append(typeNames, function.ResultType.String())
			states[function.ResultType.String()] = accumulator.GatherResults(t.Context(), []uint32{0}, 1).(*column.Strings).Get(0)
		}
	}
	return typeNames, states
}

func finalizeState(t testing.TB, typeName string, state []byte) (string, error) {
	stateType, err := column.ParseType(typeName)
	require.NoError(t, err)
	function, err := ResolveState(stateType)
	require.NoError(t, err)
	results, err := function.FinalizeStates(column.NewStrings(string(state)))
	if _, checkError := CheckStates(column.NewStrings("", string(state)), stateType); (checkError == nil) != (err == nil) {
		t.Fatalf("%s %x: CheckStates gives %v, and FinalizeStates %v", typeName, state, checkError, err)
	}
	if err != nil {
		return "", err
	}
	return hex.EncodeToString(column.AppendSerialized(nil, results, 0)), nil
}

// Tables store these states, so no line of the golden file may change. A different encoding needs a new version.
func TestEncodedStatesEqualGoldenFile(t *testing.T) {
	golden, err := os.ReadFile(encodedStatesPath)
	require.NoError(t, err)
	typeNames, states := listEncodedSamples(t)
	for _, typeName := range typeNames {
		result, err := finalizeState(t, typeName, states[typeName])
		require.NoError(t, err)
		line := fmt.Sprintf("%s\t%x\t%s\n", typeName, states[typeName], result)
		if *addsStates && !strings.Contains(string(golden), typeName+"\t") {
			golden = append(golden, line...)
			require.NoError(t, os.WriteFile(encodedStatesPath, golden, 0o600))
		}
		if !strings.Contains(string(golden), line) {
			t.Errorf("the golden file lacks %s", line)
		}
	}
	if lineCount := strings.Count(string(golden), "\n"); lineCount != len(typeNames) {
		t.Errorf("the golden file has %d types, and this build %d", lineCount, len(typeNames))
	}
}

// FuzzEncodedState checks that no bytes from a client cause a panic.
func FuzzEncodedState(f *testing.F) {
	typeNames, states := listEncodedSamples(f)
	for index, typeName := range typeNames {
		f.Add(uint16(index), states[typeName])
	}
	f.Fuzz(func(t *testing.T, index uint16, state []byte) {
		typeName := typeNames[int(index)%len(typeNames)]
		if _, err := finalizeState(t, typeName, state); err != nil || len(state) == 0 {
			return
		}
		if _, err := finalizeState(t, typeName, state[:len(state)-1]); err == nil {
			t.Errorf("%s accepts the state %x, and also its prefix", typeName, state)
		}
	})
}

// WRONG-994. It is correct that the type is AggregateFunction(sum, UInt64), whose result for no rows is 0.
func TestExpectedFailureStateIfKeepsNullableArgument(t *testing.T) {
	const expected = "AggregateFunction(sum, Nullable(UInt64))"
	argumentType, err := column.ParseType("Nullable(UInt64)")
	require.NoError(t, err)
	if actual := resolveFunction(t, "sumStateIf", nil, argumentType, column.UInt8).ResultType.String(); actual != expected {
		t.Errorf("type %s, expected %s", actual, expected)
	}
}
