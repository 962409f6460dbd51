package deletion

import (
	"fmt"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// RestoreDroppedColumns returns table with the columns of d that it has dropped since d finished, and their IDs. A file from before d
// still stores them. The result is nil unless the table's records determine the name and the type of each.
func RestoreDroppedColumns(table *schema.Table, d schema.Delete) (restored *schema.Table, droppedIDs []schema.ColumnID) {
	restored = table
	for _, id := range d.ColumnIDs {
		if table.FindColumnByID(id) != nil {
			continue
		}
		var dropped schema.Column
		for _, record := range table.Deduplication.DroppedColumns {
			if record.ID == id {
				dropped = record
			}
		}
		// A column that was widened has a record for each type, without their versions.
		if dropped.Type == nil || slices.ContainsFunc(table.Deduplication.DroppedColumns, func(record schema.Column) bool {
			return (record.ID == id || record.Name == dropped.Name) && !record.Type.Equal(dropped.Type)
		}) {
			return nil, nil
		}
		restored, droppedIDs = new(*restored), append(droppedIDs, id)
		// A later column can have taken its name.
		restored.Columns = append(slices.Clip(restored.Columns), schema.Column{ID: id, Name: fmt.Sprintf("dropped column %d", id), Type: dropped.Type})
		restored.FormerNames = append(slices.Clip(restored.FormerNames), schema.FormerName{Name: dropped.Name, ID: id, EndVersion: math.MaxUint64})
	}
	return restored, droppedIDs
}
