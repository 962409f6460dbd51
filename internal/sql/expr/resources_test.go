package expr

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

type limitedReservation struct{ limitBytes int }

func (r limitedReservation) Reserve(sizeBytes int) error {
	if sizeBytes > r.limitBytes {
		return errcode.New(errcode.MemoryLimitExceeded, "%d bytes exceed the limit of %d", sizeBytes, r.limitBytes)
	}
	return nil
}

func (limitedReservation) Release() {}

func newTestResources(ctx context.Context, limitBytes, chunkBytes int) *Resources {
	return &Resources{Context: ctx, ChunkBytes: chunkBytes, NewReservation: func() Reservation { return limitedReservation{limitBytes} }}
}

// evaluateOnNumbers evaluates text for n from 0 to rowCount-1, and returns the bytes that the process allocated meanwhile.
func evaluateOnNumbers(t *testing.T, text string, rowCount int, resources *Resources) (allocatedBytes uint64, err error) {
	expression := parse(t, text)
	block := &column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewFixed(column.FillSequence(nil, rowCount)...)}}
	allocatedBytes = measureAllocations(func() {
		var program *Program
		program, err = Compile(expression, []column.Field{{Name: "n", Type: column.UInt32}}, Options{Resources: resources})
		if err == nil {
			_, err = program.Evaluate(block)
		}
	})
	return allocatedBytes, err
}

func measureAllocations(run func()) (sizeBytes uint64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A kernel that copies a constant into each row, and has no estimate, would produce 24 MB for the first chunk.
func TestNoFunctionAmplifiesItsInputWithoutEstimate(t *testing.T) {
	const limitBytes = 8 << 20
	fields, sample := newSampleBlock(t)
	block, errFirstChunk := sample.Gather(slices.Repeat([]uint32{2}, 4000)), errors.New("the first chunk is complete")
	options := Options{Resources: newTestResources(t.Context(), limitBytes, 64<<10)}
	for _, pattern := range []string{"@, 6000", "@, #", "#, @", "@, 'a', #", "@, #, 'a'"} {
		for _, field := range fields {
			arguments := parse(t, "f("+strings.NewReplacer("@", field.Name, "#", "'"+strings.Repeat("b", 6000)+"'").Replace(pattern)+")")
			for _, info := range ListFunctions() {
				program, err := Compile(sql.NewCall(info.Name, arguments.(*sql.Function).Arguments...), fields, options)
				if err != nil {
					continue
				}
				allocatedBytes := measureAllocations(func() {
					err = program.NewEvaluator().EvaluateChunks(block, func(int, int, []column.Vector) error { return errFirstChunk })
				})
				if allocatedBytes > limitBytes {
					t.Errorf("%s(%s) of %s allocated %d bytes (%v), expected at most %d", info.Name, pattern, field.Type, allocatedBytes, err, limitBytes)
				}
			}
		}
	}
}

// nestTemplate applies template count times to innermost. In it, @ is the previous text and # the level.
func nestTemplate(template, innermost string, count int) string {
	for level := range count {
		innermost = strings.NewReplacer("@", innermost, "#", fmt.Sprint(level)).Replace(template)
	}
	return innermost
}

func TestConditionalsAreLinearInTheirSize(t *testing.T) {
	for _, test := range [][2]string{
		{"multiIf(%s)", "n = #, intDiv(n * #, n + 1), @"},
		{"multiIf(%s)", "intDiv(n, n % 2 + 1) = #, #, @"},
		{"caseWithExpression(intDiv(n, n %% 2 + 1), %s)", "#, n + #, @"},
		{"%s", "if(n = #, intDiv(n * #, n + 1), @)"},
		{"greatest(%s)", "intDiv(#, n + 1), @"},
	} {
		var sizes [2]uint64
		for index, count := range []int{50, 200} {
			var err error
			sizes[index], err = evaluateOnNumbers(t, fmt.Sprintf(test[0], nestTemplate(test[1], "intDiv(7, n + 1)", count)), 500, nil)
			require.NoError(t, err)
		}
		if sizes[1] > 6*sizes[0] {
			t.Errorf("%q: 50 levels allocate %d bytes and 200 levels %d, expected at most 6 times as much", test, sizes[0], sizes[1])
		}
	}
}

// These functions use their argument in a condition and in a branch. A copy for each would double at every level.
func TestBranchSharesFallibleOperandWithItsCondition(t *testing.T) {
	for _, template := range []string{"ifNull(nullIf(@, #), n)", "abs(@ - #)"} {
		_, err := evaluateOnNumbers(t, nestTemplate(template, "intDiv(7, n + 1)", 100), 500, newTestResources(t.Context(), 8<<20, 0))
		require.NoError(t, err)
	}
}

func TestLargeValueIsRefusedBeforeItIsAllocated(t *testing.T) {
	const limitBytes = 4 << 20
	for _, text := range []string{
		"range(n + 50000000)",
		"length(range(50000000))",
		"arrayMap(x -> range(10000), range(n + 10000))",
		"arrayMap(x -> repeat(toString(x % 10), 1000000), range(n + 500))",
		"arrayMap(x -> leftPad('', 999000 + x), range(n + 500))",
		"arrayMap(x -> [repeat('a', 1000000)][x % 1 + 1], range(n + 500))",
		"arrayStringConcat(range(n + 500), repeat('a', 1000000))",
		"replaceAll(repeat('a', n + 20000), 'a', repeat('b', 20000))",
		"replaceRegexpAll(repeat('a', n + 20000), 'a', repeat('b', 20000))",
		"CAST(arrayMap(x -> '', range(n + 500)) AS Array(FixedString(1000000)))",
		"CAST(toString(arrayMap(x -> '', range(n + 500))) AS Array(FixedString(1000000)))",
		"toFixedString(toString(n), 100000) IN arrayMap(x -> toString(x), range(5000))",
		nestTemplate("hex(@)", "n", 28),
	} {
		allocatedBytes, err := evaluateOnNumbers(t, text, 1, newTestResources(t.Context(), limitBytes, 1<<20))
		if !errcode.Is(err, errcode.MemoryLimitExceeded) || allocatedBytes > 16*limitBytes {
			t.Errorf("%s: error %v after allocating %d bytes, expected code 241 within %d", text, err, allocatedBytes, 16*limitBytes)
		}
	}
}

func TestLargeIntermediateValuesFitSmallLimit(t *testing.T) {
	for text, rowCount := range map[string]int{
		"arraySum(arrayMap(x -> x * n, range(10080))) = n * 50798160":                                  500,
		"length(repeat(toString(n % 10), 100000)) = 100000":                                            500,
		"arraySum(x -> arraySum(y -> x + y + n, range(2000)), range(2000)) = 7996000000":               1,
		"arraySum(i -> range(n + 50000)[i + 1] + length(range(n + 50000)), range(50000)) = 3749975000": 1,
	} {
		if _, err := evaluateOnNumbers(t, "throwIf(NOT ("+text+"))", rowCount, newTestResources(t.Context(), 8<<20, 1<<20)); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestExpressionOutsideQueryIsBounded(t *testing.T) {
	for text, expectedCode := range map[string]errcode.Code{
		"range(100000000)":     errcode.MemoryLimitExceeded,
		"range(n + 100000000)": errcode.MemoryLimitExceeded,
		"arraySum(x -> length(concat(toString(x), repeat('a', 1000000))), range(1000000))": errcode.TooManyRowsOrBytes,
	} {
		if _, err := evaluateOnNumbers(t, text, 1, nil); !errcode.Is(err, expectedCode) || errcode.IsRetryable(err) {
			t.Errorf("%s: error %v, expected the permanent code %s", text, err, expectedCode)
		}
	}
}

// countdownContext is cancelled after a number of calls of Err, so that a test needs no clock.
type countdownContext struct {
	context.Context
	remainingCount int
}

func (c *countdownContext) Err() error {
	if c.remainingCount == 0 {
		return context.Canceled
	}
	c.remainingCount--
	return nil
}

// Each expression would run for hours on its one row.
func TestCompilationAndKernelsObserveCancellation(t *testing.T) {
	const longText = "arrayStringConcat(arrayMap(x -> repeat('a', 1000000), range(n + 20)))"
	for _, text := range []string{
		"arraySum(x -> arraySum(y -> arraySum(z -> x + y + z, range(50000)), range(50000)), range(50000))",
		"match(" + longText + ", concat(repeat('(?:a?){1000}', 20), 'b'))",
		"replaceRegexpAll(repeat('a', 1000000 - n), 'a*b|a', 'x')",
	} {
		ctx := &countdownContext{Context: t.Context(), remainingCount: 1000}
		if _, err := evaluateOnNumbers(t, text, 1, newTestResources(ctx, 1<<30, 1<<20)); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: error %v, expected %v", text, err, context.Canceled)
		}
	}
}

// TestChunksAndRepeatedRowsKeepResults compares every function on copied rows with the same rows as a column.Repeated, and
// in chunks of one row.
func TestChunksAndRepeatedRowsKeepResults(t *testing.T) {
	fields, block := newSampleBlock(t)
	rows := []uint32{0, 0, 1, 2, 2, 2}
	repeated := &column.Block{RowCount: len(rows), Vectors: column.MapSlice(block.Vectors, func(vector column.Vector) column.Vector {
		return &column.Repeated{Rows: rows, Values: vector}
	})}
	serialize := func(expression sql.Expression, input *column.Block, chunkBytes int) (serialized []byte) {
		program, err := Compile(expression, fields, Options{Resources: newTestResources(t.Context(), 64<<20, chunkBytes)})
		if err != nil || !program.IsDeterministic() {
			return nil
		}
		result, err := program.Evaluate(input)
		for row := 0; row < input.RowCount && err == nil; row++ {
			serialized = column.AppendSerialized(serialized, result, row)
		}
		return serialized
	}
	arguments := append(column.MapSlice(fields, func(field column.Field) string { return field.Name }), sampleConstants...)
	random := rand.New(rand.NewPCG(2, 2))
	for _, info := range ListFunctions() {
		for index := 0; index < 3*len(arguments) && info.AliasOf == ""; index++ {
			text := sql.Backquote(info.Name) + "(" + arguments[index%len(arguments)]
			for range index / len(arguments) {
				text += ", " + arguments[random.IntN(len(arguments))]
			}
			expression := parse(t, text+")")
			expected := serialize(expression, block.Gather(rows), 0)
			for _, chunkBytes := range []int{0, 1} {
				if expected == nil {
					break
				}
				if actual := serialize(expression, repeated, chunkBytes); !bytes.Equal(actual, expected) {
					t.Errorf("%s) with chunkBytes %d: result %.100x, expected %.100x", text, chunkBytes, actual, expected)
				}
			}
		}
	}
}

// The check of a DELETE reads no rows for a program that IsSafeForStoredRows, so no function may claim a bound that it exceeds.
func TestSafeFunctionsNeitherFailNorExceedTheirOperands(t *testing.T) {
	const repeatCount = 2000
	fields, block := newSampleBlock(t)
	fields = append(fields, column.Field{Name: "long", Type: column.String})
	block.Vectors = append(block.Vectors, column.NewStrings(
		strings.Repeat("\x01\xff", repeatCount), strings.Repeat("Ⱥ", repeatCount), "http://a.b/?q="+strings.Repeat("/ ", repeatCount)))
	safeNames := map[string]bool{}
	for _, pattern := range []string{"@", "@, @", "@, 2", "@, 'q'", "@, 1, 9999", "b, @, @", "@, 'String'"} {
		for index, field := range fields {
			arguments := parse(t, "f("+strings.ReplaceAll(pattern, "@", field.Name)+")").(*sql.Function).Arguments
			inputBytes := column.MeasureExpanded(block.Vectors[index])
			for _, info := range ListFunctions() {
				program, err := Compile(sql.NewCall(info.Name, arguments...), fields, Options{Resources: NewStoredRowResources(t.Context())})
				if err != nil || !program.CanFailOrExceedLimits() || !program.IsSafeForStoredRows(inputBytes) {
					continue
				}
				safeNames[info.Name] = true
				limitBytes := len(arguments) * (inputBytes + 2*graph.BoundedOverheadBytes*block.RowCount)
				if result, err := program.Evaluate(block); err != nil {
					t.Errorf("%s(%s) of %s is safe, and has failed: %v", info.Name, pattern, field.Type, err)
				} else if sizeBytes := column.MeasureExpanded(result); sizeBytes > limitBytes {
					t.Errorf("%s(%s) of %s has %d bytes, expected at most %d", info.Name, pattern, field.Type, sizeBytes, limitBytes)
				}
			}
		}
	}
	for _, name := range strings.Fields("lower upper trim substring concat if domain extractURLParameter toString") {
		if !safeNames[name] {
			t.Errorf("no call of %s is safe", name)
		}
	}
}
