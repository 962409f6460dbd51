package ddl

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// ListTablesNeedingGeneration returns the UUIDs of the tables whose groups must have logged the present generation before change
// is committed. A group that comes from an abandoned generation skips every earlier drop, detach and attach.
func (s *State) ListTablesNeedingGeneration(change *Change) (tableUUIDs []string) {
	affectsRows := func(operation manifest.PartitionOperation) bool { return operation.ChangesRows(operation.Partition) }
	for uuid, operations := range change.Operations {
		if table := s.FindTableByUUID(uuid); table != nil && len(table.GenerationIDs) > 0 && slices.ContainsFunc(operations, affectsRows) {
			tableUUIDs = append(tableUUIDs, uuid)
		}
	}
	slices.Sort(tableUUIDs)
	return tableUUIDs
}
