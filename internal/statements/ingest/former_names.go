package ingest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/format"
)

// An insert can name a column as it was before RENAME COLUMN, so that a running loader loses no value and its retry has the same ones.

// mapOtherNames returns format.ReaderOptions.OtherNames.
func (i *Insert) mapOtherNames() map[string]string {
	if i.table.FormerNames == nil {
		return nil
	}
	otherNames := map[string]string{}
	for _, field := range i.input.Fields {
		target := i.table.FindInsertedColumn(field.Name)
		if target.Name != field.Name {
			otherNames[target.Name] = field.Name
		}
		for _, former := range i.table.FormerNames {
			if former.ID == target.ID && i.table.FindInsertedColumn(former.Name) == target {
				otherNames[former.Name] = field.Name
			}
		}
	}
	return otherNames
}

// renameFields gives the fields of batch the present names of their columns. Only a column list gives them others.
func (i *Insert) renameFields(batch *format.Batch) {
	if i.table.FormerNames == nil || i.options.Columns == nil {
		return
	}
	batch.Fields = slices.Clone(batch.Fields)
	for index, field := range batch.Fields {
		if target := i.table.FindInsertedColumn(field.Name); target != nil {
			batch.Fields[index].Name = target.Name
		}
	}
}
