package ddl

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// SetRestoredDeleteState is a statement that changes schema.Restored.DeleteState. It changes nothing in a table without open deletes.
type SetRestoredDeleteState struct {
	sql.Options
	TableUUID string
	State     schema.RestoredDeleteState
}

func (p *planner) setRestoredDeleteState(statement *SetRestoredDeleteState) error {
	previous := p.state.FindTableByUUID(statement.TableUUID)
	if previous == nil {
		return errcode.New(errcode.UnknownTable, "the table with the UUID %s has been dropped", statement.TableUUID)
	}
	if previous.Definition.ListOpenDeletes() == nil || previous.Definition.Restored.DeleteState == statement.State {
		return nil
	}
	restored := *previous.Definition.Restored
	restored.DeleteState = statement.State
	p.changeTable(statement.TableUUID).Definition.Restored = &restored
	p.describeEffect("(the restored deletes of %s are %s)", GetName(previous.Definition), statement.State)
	return nil
}

func isReadByRestoredDelete(table *schema.Table, id schema.ColumnID) bool {
	return slices.ContainsFunc(table.ListOpenDeletes(), func(d schema.RestoredDeletes) bool { return slices.Contains(d.ColumnIDs, id) })
}
