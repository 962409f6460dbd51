package format

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// FuzzReader checks that any input gives valid batches or code 117, and that the size of the window, which
// decides where rows are cut and which scanners run, does not change the result.
func FuzzReader(f *testing.F) {
	var names []string
	for _, description := range listFormats() {
		if description.IsInput {
			names = append(names, description.Name)
		}
	}
	allFields := listAllFields(f)
	var schemas [][]column.Field
	addSeed := func(name string, input []byte) {
		f.Add(uint8(slices.Index(names, name)), uint8(len(schemas)-1), uint8(len(input)/2), input)
	}
	for _, c := range slices.Concat(acceptedCases, rejectedCases) {
		schemas = append(schemas, parseFields(f, c.fields))
		addSeed(c.format, []byte(c.input))
	}
	for fields := range slices.Chunk(allFields, 4) {
		schemas = append(schemas, fields)
		block := generateBlock(rand.New(rand.NewPCG(1, 1)), fields, 2, true)
		for _, name := range []string{"Native", "RowBinaryWithNamesAndTypes", "CSV", "TSV", "JSONEachRow", "Values", "Parquet"} {
			addSeed(name, encodeBlocks(f, name, fields, block))
		}
	}
	f.Fuzz(func(t *testing.T, nameIndex, schemaIndex, windowSize uint8, input []byte) {
		name := names[int(nameIndex)%len(names)]
		options := ReaderOptions{Fields: schemas[int(schemaIndex)%len(schemas)], SkipUnknownFields: true}
		expected, expectedErr := describeRows(name, input, options, windowBytes)
		if expectedErr != nil && !errcode.Is(expectedErr, errcode.IncorrectData) {
			t.Fatalf("%s: error %v has code %d", name, expectedErr, errcode.Get(expectedErr))
		}
		actual, err := describeRows(name, input, options, 1+int(windowSize))
		if (err == nil) != (expectedErr == nil) || err == nil && actual != expected {
			t.Fatalf("%s %v %q: a small window gives %s, error %v, expected %s, error %v", name, options.Fields, input, actual, err, expected, expectedErr)
		}
	})
}

// FuzzScanner checks that a scanner stores the value that the general parser gives for the same text.
func FuzzScanner(f *testing.F) {
	fields := listAllFields(f)
	for index := range fields {
		for _, text := range []string{"-128", "0012.50", "true", "1706695200", "2024-01-31", "2024-03-31T02:30:00.25Z", "1970-01-01 00:30:00"} {
			f.Add(uint8(index), text)
		}
	}
	f.Fuzz(func(t *testing.T, fieldIndex uint8, text string) {
		var builder batchBuilder
		builder.setFields(fields[int(fieldIndex)%len(fields):][:1])
		builder.growRowCapacity()
		c := &builder.columns[0]
		length := c.scanText([]byte(text), 0)
		if builder.rowCount++; length == 0 {
			return
		}
		if err := c.parseText([]byte(text[:length])); err != nil || !bytes.Equal(c.slots[:c.width], c.slots[c.width:2*c.width]) {
			t.Fatalf("%s %q: scanned and parsed values %x, error %v", c.baseType, text[:length], c.slots[:2*c.width], err)
		}
	})
}
