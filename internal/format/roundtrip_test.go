package format

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/clients/reference"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// listLosslessFormats omits the raw formats, which cannot hold a tab, and the aliases.
func listLosslessFormats() []string {
	var names []string
	for _, description := range listFormats() {
		if name := description.Name; description.IsInput && description.IsOutput && !strings.Contains(name, "Raw") &&
			!strings.HasPrefix(name, "TSV") && !strings.HasPrefix(name, "JSONL") && name != "NDJSON" {
			names = append(names, name)
		}
	}
	return names
}

// checkDecoded reads input and converts it to the types of fields, as an insert does.
func checkDecoded(t *testing.T, name string, input []byte, fields []column.Field, expected *column.Block, windowSize int) {
	t.Helper()
	actual := column.NewBlock(fields)
	err := visitBatches(name, input, ReaderOptions{Fields: fields}, windowSize, func(batch *Batch) {
		for index, field := range batch.Fields {
			vector, err := cast.Exact(batch.Block.Vectors[index], field.Type, fields[index].Type)
			if err != nil {
				t.Fatalf("%s, column %s: %v", name, field.Name, err)
			}
			actual.Vectors[index].AppendRange(vector, 0, batch.Block.RowCount)
		}
	})
	if err != nil {
		t.Fatalf("%s with fields %v: %v", name, fields, err)
	}
	for index, field := range fields {
		vectortest.CheckEqual(t, name+" "+field.Type.String(), actual.Vectors[index], expected.Vectors[index])
	}
}

func hasInvalidUTF8(t *testing.T, fields []column.Field, block *column.Block) bool {
	lines := encodeBlocks(t, "JSONEachRow", fields, block)
	return !utf8.Valid(lines)
}

func TestEveryFormatReadsWhatItWrites(t *testing.T) {
	allFields := listAllFields(t)
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 1))
		fields := slices.Clone(allFields)
		random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
		fields = fields[:[]int{1, 2, 5, len(fields)}[random.IntN(4)]]
		for _, name := range listLosslessFormats() {
			block := generateBlock(random, fields, 1+random.IntN(1<<random.IntN(9)), strings.HasPrefix(name, "JSON"))
			if (name == "JSON" || name == "JSONCompact") && hasInvalidUTF8(t, fields, block) {
				continue // These formats replace invalid bytes.
			}
			split := random.IntN(block.RowCount)
			input := encodeBlocks(t, name, fields, block.Slice(0, split), block.Slice(split, block.RowCount))
			checkDecoded(t, name, input, fields, block, []int{1 + random.IntN(100), windowBytes}[random.IntN(2)])
		}
	}
}

// generateMisleadingText returns column names and other text that has a meaning in some format, joined by a separator.
func generateMisleadingText(random *rand.Rand, fields []column.Field) string {
	separators := []string{",", ", ", ";", "\t", "|", "\n", "\r", "\r\n", " "}
	tokens := []string{"", "", " ", `"`, "'", `\`, `\N`, "NULL", "sep=", "String", "UInt8", "Report", "1", byteOrderMark}
	words := make([]string, 1+random.IntN(2)*random.IntN(len(fields)+1))
	for index := range words {
		name := fields[random.IntN(len(fields))].Name
		words[index] = []string{name, name, strings.ToUpper(name), tokens[random.IntN(len(tokens))]}[random.IntN(4)]
	}
	return strings.Join(words, separators[random.IntN(len(separators))])
}

func TestExportWithNamesAndSeparatorsReloadsEqual(t *testing.T) {
	types := parseFields(t, "a String, b String, c String, d Nullable(String), e UInt8, f Enum8('' = 1, 'data' = 2), g Array(UInt8)")
	names := []string{"level", "message", "user id", "data", "meta", "1", "2", "String", "a,b"}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 3))
		var fields []column.Field
		for _, index := range random.Perm(len(names))[:1+random.IntN(4)] {
			fields = append(fields, column.Field{Name: names[index], Type: types[random.IntN(len(types))].Type})
		}
		block := column.NewBlock(fields)
		block.RowCount = 1 + random.IntN(4)
		for index, field := range fields {
			parse := textvalue.NewParser(field.Type, textvalue.Options{})
			for range block.RowCount {
				// The column takes the first of these that its type can hold.
				texts := []string{field.Name, generateMisleadingText(random, fields), "1", "[1]"}[random.IntN(2):]
				if !slices.ContainsFunc(texts, func(text string) bool { return parse(block.Vectors[index], []byte(text)) == nil }) {
					t.Fatalf("none of %q is a value of %s", texts, field.Type)
				}
			}
		}
		for _, name := range listLosslessFormats() {
			checkDecoded(t, name, encodeBlocks(t, name, fields, block), fields, block, windowBytes)
		}
	}
}

func TestBinaryStringIsNotDecodedAsUTF16(t *testing.T) {
	fields, block := parseFields(t, "a String"), &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewStrings("\xff\xfea\x00")}}
	checkDecoded(t, "TSV", encodeBlocks(t, "TSV", fields, block), fields, block, windowBytes)
}

func TestLargeInputSpansBatches(t *testing.T) {
	block := workload.NewGenerator(1).Generate(makeEventBatch(maxBatchRows + 1000))
	for _, name := range []string{"Native", "RowBinary", "CSV", "TSVRaw", "JSONEachRow", "JSONCompact", "Values", "Parquet"} {
		checkDecoded(t, name, encodeBlocks(t, name, workload.EventFields, block), workload.EventFields, block, windowBytes)
	}
}

func TestRowLongerThanWindow(t *testing.T) {
	fields := parseFields(t, "a String, b UInt8")
	longValue := strings.Repeat("long \"text\"\n", windowBytes)
	block := &column.Block{RowCount: 3, Vectors: []column.Vector{column.NewStrings(longValue, "x", longValue), column.NewFixed[uint8](1, 2, 3)}}
	for _, name := range listLosslessFormats() {
		checkDecoded(t, name, encodeBlocks(t, name, fields, block), fields, block, windowBytes)
	}
}

// TestOutputMatchesClickHouse also checks that ClickHouse reads our output, and that we read its output.
func TestOutputMatchesClickHouse(t *testing.T) {
	engine, err := reference.Start(t.Context(), t.TempDir())
	if errors.Is(err, reference.ErrNotConfigured) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	execute := func(statement, formatName string) []byte {
		result, err := engine.Execute(statement, formatName)
		if err != nil {
			t.Fatal(statement, err)
		}
		return result.Output
	}
	fields := listAllFields(t)
	declarations := column.MapSlice(fields, func(field column.Field) string { return field.Name + " " + field.Type.String() })
	execute("SET allow_suspicious_low_cardinality_types = 1, output_format_write_statistics = 0", "TSV")
	execute("CREATE TABLE t ("+strings.Join(declarations, ", ")+") ENGINE = Memory", "TSV")
	for seed := range uint64(10) {
		block := generateBlock(rand.New(rand.NewPCG(seed, 2)), fields, 100, false)
		for _, name := range []string{"Parquet", "Native"} {
			execute("TRUNCATE TABLE t", "TSV")
			if _, err := engine.Insert("t", name, encodeBlocks(t, name, fields, block)); err != nil {
				t.Fatal(name, err)
			}
			checkDecoded(t, name, execute("SELECT * FROM t", name), fields, block, windowBytes)
		}
		for _, description := range listFormats() {
			name := description.Name
			if !description.IsInput || !description.IsOutput || name == "Native" || name == "Parquet" {
				continue
			}
			actual, _, hasStatistics := bytes.Cut(encodeBlocks(t, name, fields, block), []byte(",\n\n\t\"statistics\""))
			if hasStatistics {
				actual = append(actual, "\n}\n"...)
			}
			if expected := execute("SELECT * FROM t", name); !bytes.Equal(actual, expected) {
				start := 0
				for start < min(len(actual), len(expected)) && actual[start] == expected[start] {
					start++
				}
				start = max(start-60, 0)
				t.Errorf("%s, seed %d:\n%.120q, expected\n%.120q", name, seed, actual[start:], expected[start:])
			}
		}
	}
}
