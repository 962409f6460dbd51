package part

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// ListColumns returns the table's columns that the part stores, in order of ID. Only ID, Name and Type are set.
func (f *File) ListColumns() ([]schema.Column, error) {
	stored, err := f.loadFooter()
	if err != nil {
		return nil, err
	}
	columns := slices.DeleteFunc(slices.Clone(stored.schema.columns), func(c schema.Column) bool { return c.ID == InsertColumnID })
	slices.SortFunc(columns, func(a, b schema.Column) int { return cmp.Compare(a.ID, b.ID) })
	return columns, nil
}

// ScanRows calls visit with each granule of columns, which come from ListColumns. It needs no definition of the table.
// A block is valid only during the call.
func (f *File) ScanRows(columns []schema.Column, visit func(*column.Block) error) error {
	segmentCount, err := f.GetSegmentCount()
	reader := NewReader(&schema.Table{Columns: columns}, nil)
	for index := range segmentCount {
		segment, err := f.LoadSegment(index)
		if err != nil {
			return err
		}
		for granule := range segment.GranuleCount() {
			block := &column.Block{RowCount: segment.GetRowCount(granule)}
			for _, stored := range columns {
				vector, err := reader.Read(segment, granule, stored.ID)
				if err != nil {
					return err
				}
				block.Vectors = append(block.Vectors, vector)
			}
			if err := visit(block); err != nil {
				return err
			}
		}
	}
	return err
}
