package format

import (
	"errors"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// getField returns the field with an index from resolveHeader.
func (o *ReaderOptions) getField(index int) column.Field {
	if index < len(o.Fields) {
		return o.Fields[index]
	}
	return o.DroppedFields[index-len(o.Fields)]
}

// resolveDroppedFields sets the indexes of those names of a header that only DroppedFields has.
func (o *ReaderOptions) resolveDroppedFields(names []string, indexes []int) {
	dropped := fieldIndex{fields: o.DroppedFields}
	for position, name := range names {
		if indexes[position] != unknownField {
			continue
		}
		if index, _ := dropped.find([]byte(name), 0); index != unknownField && !slices.Contains(indexes, len(o.Fields)+index) {
			indexes[position] = len(o.Fields) + index
		}
	}
}

// discardValue reports whether the value that caused err is that of a dropped field. The caller then skips it.
func (c *columnBuilder) discardValue(err error) bool {
	if c == nil || !c.isDropped || errors.Is(err, errIncomplete) {
		return false
	}
	c.setMissing()
	c.batch.options.noteSkippedField()
	return true
}

// findDroppedColumn returns the column for a key of DroppedFields, or nil. The batch gets that column when the key first
// occurs, so that input without it costs nothing.
func (d *jsonDecoder) findDroppedColumn(key []byte) *jsonColumn {
	b := d.builder
	index, _ := d.droppedNames.find(key, 0)
	if index == unknownField || !b.options.SkipUnknownFields {
		return nil
	}
	field := b.options.DroppedFields[index]
	for _, c := range d.columns[len(b.options.Fields):] {
		if c.field.Name == field.Name {
			return c
		}
	}
	if getDefaultSizeBytes(field.Type)*b.maxRowCount > maxBatchBytes {
		return nil
	}
	c := &jsonColumn{columnBuilder: b.addColumn(field)}
	c.isDropped, b.fields, d.columns = true, append(slices.Clip(b.fields), field), append(d.columns, c)
	c.growCapacity(true)
	rowCount := b.rowCount
	for b.rowCount = 0; b.rowCount < rowCount; b.rowCount++ {
		c.setMissing()
	}
	return c
}

// CanShadowField reports whether a further field with name could take input that a reader now gives to one of fields.
func CanShadowField(name string, fields []column.Field) bool {
	return slices.ContainsFunc(fields, func(field column.Field) bool {
		return foldName(field.Name) == foldName(name) || strings.HasPrefix(field.Name, name+".") || strings.HasPrefix(name, field.Name+".")
	})
}
