package format

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// unknownField is the index of a name that no field has.
const unknownField = -1

// fieldIndex finds fields by name. It builds its maps only when a lookup needs them, because most inserts
// name their columns exactly and in order.
type fieldIndex struct {
	fields       []column.Field
	otherNames   map[string]string // See ReaderOptions.OtherNames.
	byName       map[string]int
	byFoldedName map[string]int
}

func (o *ReaderOptions) newFieldIndex(fields []column.Field) fieldIndex {
	return fieldIndex{fields: fields, otherNames: o.OtherNames}
}

var separatorReplacer = strings.NewReplacer(" ", "_", "-", "_", "\u00a0", "_")

func foldName(name string) string {
	return separatorReplacer.Replace(strings.ToLower(strings.TrimSpace(name)))
}

// find returns the index of the field with name, trying expectedIndex first. Failing an exact match, it
// ignores letter case, surrounding spaces, and the difference between a space, a hyphen and an underscore.
func (x *fieldIndex) find(name []byte, expectedIndex int) (index int, isExact bool) {
	if expectedIndex < len(x.fields) && x.fields[expectedIndex].Name == string(name) {
		return expectedIndex, true
	}
	if x.byName == nil {
		x.byName, x.byFoldedName = make(map[string]int, len(x.fields)), make(map[string]int, len(x.fields))
		for index, field := range x.fields {
			x.byName[field.Name] = index
			foldedName := foldName(field.Name)
			if _, isAmbiguous := x.byFoldedName[foldedName]; isAmbiguous {
				index = unknownField
			}
			x.byFoldedName[foldedName] = index
		}
	}
	if index, ok := x.byName[string(name)]; ok {
		return index, true
	}
	if index, ok := x.byName[x.otherNames[string(name)]]; ok && x.otherNames != nil {
		return index, false
	}
	if index, ok := x.byFoldedName[foldName(string(name))]; ok {
		return index, false
	}
	return x.findByOtherName(string(name)), false
}

// findByOtherName is the inexact search for otherNames, which can also precede the name of a tuple field.
func (x *fieldIndex) findByOtherName(name string) int {
	foundName := ""
	for otherName, fieldName := range x.otherNames {
		suffix, hasPrefix := strings.CutPrefix(foldName(name), foldName(otherName))
		if candidate := foldName(fieldName) + suffix; hasPrefix && (suffix == "" || suffix[0] == '.') {
			if foundName != "" && foundName != candidate {
				return unknownField
			}
			foundName = candidate
		}
	}
	if index, ok := x.byFoldedName[foundName]; ok && foundName != "" {
		return index
	}
	return unknownField
}

var errNoKnownColumn = errors.New("no column name of the input is a column of the insert")

// resolveHeader returns the index of the field for each name of a header, or unknownField for one to skip.
func (o *ReaderOptions) resolveHeader(names []string) ([]int, error) {
	x, skipsUnknown := new(o.newFieldIndex(o.Fields)), o.SkipUnknownFields
	if len(names) > nativeblock.MaxColumnCount {
		return nil, fmt.Errorf("the header has more than %d columns", nativeblock.MaxColumnCount)
	}
	indexes := make([]int, len(names))
	positions := make([]int, len(x.fields)) // From 1, in names.
	knownCount := 0
	for position, name := range names {
		index, isExact := x.find([]byte(name), position)
		if index != unknownField && positions[index] != 0 {
			// An exact name takes precedence over one that differs in letter case.
			previousPosition := positions[index] - 1
			if !skipsUnknown || isExact == (names[previousPosition] == x.fields[index].Name) {
				return nil, fmt.Errorf("the header has column %s twice", x.fields[index].Name)
			} else if isExact {
				indexes[previousPosition] = unknownField
			} else {
				index = unknownField
			}
		}
		if indexes[position] = index; index != unknownField {
			positions[index], knownCount = position+1, knownCount+1
		} else if !skipsUnknown && name != "" {
			return nil, fmt.Errorf("unknown column %.64q at position %d of the header", name, position+1)
		}
	}
	if knownCount == 0 {
		return nil, fmt.Errorf("%w: the header starts with %.64q", errNoKnownColumn, names[:min(len(names), 3)])
	}
	o.noteColumnNames()
	o.resolveDroppedFields(names, indexes)
	if o.StrictHeader && (len(names) == 1 || slices.Contains(indexes, unknownField)) {
		return nil, errors.New("the header can be the end of a row, because it has a single name or one that is not a column of the insert")
	}
	if !slices.Contains(indexes, unknownField) {
		return indexes, nil
	}
	o.noteSkippedField()
	omitted := o.newFieldIndex(nil)
	for index, position := range positions {
		if position == 0 {
			omitted.fields = appendTupleFields(omitted.fields, o.Fields[index:index+1])
		}
	}
	return indexes, omitted.checkSkippedNames(names, indexes)
}

func (x *fieldIndex) checkSkippedNames(names []string, indexes []int) (err error) {
	for position := 0; position < len(names) && err == nil; position++ {
		if indexes[position] == unknownField {
			err = x.checkSkippedName([]byte(names[position]))
		}
	}
	return err
}

func (o *ReaderOptions) noteColumnNames() {
	if o.RecordColumnNames != nil {
		o.RecordColumnNames()
	}
}

func (o *ReaderOptions) noteSkippedField() {
	if o.RecordSkippedField != nil {
		o.RecordSkippedField()
	}
}
