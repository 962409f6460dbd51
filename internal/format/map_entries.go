package format

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// matchMapEntries keeps the conversion of a Parquet batch, which is by position for a map, from exchanging keys and values.
func matchMapEntries(batch *Batch, options ReaderOptions) error {
	targets := options.newFieldIndex(slices.Concat(options.Fields, options.DroppedFields))
	for position, field := range batch.Fields {
		index, _ := targets.find([]byte(field.Name), position)
		named, ok := nameMapEntries(field.Type, targets.fields[index].Type)
		if !ok {
			return errcode.New(errcode.IncorrectData, "Parquet: row 1, column %s: %s has the value before the key, and %s would exchange them",
				field.Name, field.Type, targets.fields[index].Type)
		}
		batch.Fields[position].Type = named
	}
	return nil
}

// nameMapEntries returns t with an array of Tuple(key, value), which has the same vector, for each map whose target has
// the value first. It fails for the reverse: a list with the value first whose target is a map.
func nameMapEntries(t, target *column.Type) (_ *column.Type, ok bool) {
	if len(t.Elements) == 0 || len(target.Elements) == 0 || (t.Kind == column.KindTuple) != (target.Kind == column.KindTuple) {
		return t, true
	}
	result := *t
	if t.Kind != column.KindTuple {
		entry, targetEntry := t.ElementType(), target.ElementType()
		if target.Kind == column.KindMap && hasValueBeforeKey(entry) {
			return nil, false
		}
		if t.Kind == column.KindMap && hasValueBeforeKey(targetEntry) {
			result.Kind, entry.FieldNames = column.KindArray, []string{targetEntry.FieldNames[1], targetEntry.FieldNames[0]}
		}
		entry, ok = nameMapEntries(entry, targetEntry)
		if result.Elements = []*column.Type{entry}; ok && result.Kind == column.KindMap {
			result.Elements = entry.Elements
		}
		return &result, ok
	}
	result.Elements = slices.Clone(t.Elements)
	for index, element := range t.Elements {
		if targetElement := findTargetField(t, index, target); targetElement != nil {
			if result.Elements[index], ok = nameMapEntries(element, targetElement); !ok {
				return nil, false
			}
		}
	}
	return &result, true
}

func hasValueBeforeKey(entry *column.Type) bool {
	hasName := func(index int, name string) bool {
		return strings.TrimSuffix(foldName(entry.FieldNames[index]), "s") == name
	}
	return len(entry.FieldNames) == 2 && hasName(0, "value") && hasName(1, "key")
}
