package format

import (
	"bytes"
	"io"
	"slices"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// isFlattened reports whether CSV has a column for each field of t.
func isFlattened(t *column.Type) bool { return t.Kind == column.KindTuple && !t.Nullable }

// listTupleFields returns the fields of a tuple with prefix before their names. Unnamed ones count from 1.
func listTupleFields(prefix string, t *column.Type) []column.Field {
	fields := make([]column.Field, len(t.Elements))
	for index, element := range t.Elements {
		name := strconv.Itoa(index + 1)
		if t.FieldNames != nil {
			name = t.FieldNames[index]
		}
		fields[index] = column.Field{Name: prefix + name, Type: element}
	}
	return fields
}

// flattenTuples appends fields to result, with each tuple replaced by its fields.
func flattenTuples(result, fields []column.Field) []column.Field {
	for _, field := range fields {
		if isFlattened(field.Type) {
			result = flattenTuples(result, listTupleFields(field.Name+".", field.Type))
		} else {
			result = append(result, field)
		}
	}
	return result
}

// tupleAssembler reads CSV with flattened tuples, and puts the tuples together again.
type tupleAssembler struct {
	flatReader Reader
	fields     []column.Field
	nameCounts map[string]int // Of the columns and their tuple fields at any depth, by flattened name.
}

// countFlattenedNames adds the names of fields, and those of the fields of their tuples, to nameCounts.
func countFlattenedNames(nameCounts map[string]int, fields []column.Field) {
	for _, field := range fields {
		if nameCounts[field.Name]++; isFlattened(field.Type) {
			countFlattenedNames(nameCounts, listTupleFields(field.Name+".", field.Type))
		}
	}
}

func defineCSVReader(header headerKind) func(io.Reader, ReaderOptions) Reader {
	return func(source io.Reader, options ReaderOptions) Reader {
		if !slices.ContainsFunc(options.Fields, func(field column.Field) bool { return isFlattened(field.Type) }) {
			return newDelimitedReader(dialectCSV, header, source, options, nil)
		}
		fields, nameCounts := options.Fields, map[string]int{}
		countFlattenedNames(nameCounts, fields)
		options.Fields = flattenTuples(nil, fields)
		if defersCheck := options.DefersTextRangeCheck; defersCheck != nil {
			deferred := flattenTuples(nil, slices.DeleteFunc(slices.Clone(fields), func(field column.Field) bool { return !defersCheck(field) }))
			options.DefersTextRangeCheck = func(field column.Field) bool {
				return slices.ContainsFunc(deferred, func(other column.Field) bool { return other.Name == field.Name && other.Type.Equal(field.Type) })
			}
		}
		return &tupleAssembler{newDelimitedReader(dialectCSV, header, source, options, fields), slices.Concat(fields, options.DroppedFields), nameCounts}
	}
}

func (a *tupleAssembler) Read() (*Batch, error) {
	flat, err := a.flatReader.Read()
	if err != nil {
		return nil, err
	}
	return a.assembleBatch(flat)
}

func (a *tupleAssembler) assembleBatch(flat *Batch) (*Batch, error) {
	indexesByName := make(map[string]int, len(flat.Fields))
	for index, field := range flat.Fields {
		if a.nameCounts[field.Name] > 1 {
			return nil, errcode.New(errcode.IncorrectData, "CSV: row 1, column %s: several columns or tuple fields have that name in CSV; use another format, such as TSV", field.Name)
		}
		indexesByName[field.Name] = index
	}
	batch := &Batch{Block: &column.Block{RowCount: flat.Block.RowCount}, pooledFields: flat.pooledFields, pooledVectors: flat.pooledVectors}
	for _, field := range a.fields {
		t, vector, isPresent := assembleField(field, flat, indexesByName)
		if !isPresent {
			continue
		}
		var missing []uint8
		if flat.Missing != nil {
			missing = bytes.Repeat([]byte{1}, flat.Block.RowCount)
			if unmarkSuppliedRows(missing, field, flat, indexesByName); !slices.Contains(missing, 1) {
				missing = nil
			}
		}
		batch.Fields, batch.Missing = append(batch.Fields, column.Field{Name: field.Name, Type: t}), append(batch.Missing, missing)
		batch.Block.Vectors = append(batch.Block.Vectors, vector)
	}
	return batch, nil
}

// unmarkSuppliedRows clears missing for each row in which flat has a value for field, or for any field of that tuple.
func unmarkSuppliedRows(missing []uint8, field column.Field, flat *Batch, indexesByName map[string]int) {
	if index, ok := indexesByName[field.Name]; ok {
		for row, isMissing := range resizeMask(flat.Missing[index], len(missing)) {
			missing[row] &= isMissing
		}
	} else if isFlattened(field.Type) {
		for _, element := range listTupleFields(field.Name+".", field.Type) {
			unmarkSuppliedRows(missing, element, flat, indexesByName)
		}
	}
}

// assembleField returns defaults for the parts of field that flat lacks. isPresent is false if it lacks all.
func assembleField(field column.Field, flat *Batch, indexesByName map[string]int) (t *column.Type, vector column.Vector, isPresent bool) {
	if index, ok := indexesByName[field.Name]; ok {
		return flat.Fields[index].Type, flat.Block.Vectors[index], true
	}
	if !isFlattened(field.Type) {
		vector = column.NewVector(field.Type)
		column.AppendDefaults(vector, field.Type, flat.Block.RowCount)
		return field.Type, vector, false
	}
	t, tuple := &column.Type{Kind: column.KindTuple, FieldNames: field.Type.FieldNames}, &column.Tuple{}
	for _, element := range listTupleFields(field.Name+".", field.Type) {
		elementType, elementVector, isElementPresent := assembleField(element, flat, indexesByName)
		t.Elements, tuple.Fields = append(t.Elements, elementType), append(tuple.Fields, elementVector)
		isPresent = isPresent || isElementPresent
	}
	return t, tuple, isPresent
}
