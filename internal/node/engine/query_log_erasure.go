package engine

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/node/querylog"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// hideLoggedValues removes the literals and the error texts from the logged statements of a table that has an unfinished DELETE up to
// version. A search for a person has that person's values, and which literals those are is unknown.
func (e *Engine) hideLoggedValues(tableUUID string, version uint64) error {
	state := e.config.Catalog.GetState()
	table := state.FindTableByUUID(tableUUID)
	if table == nil {
		return nil
	}
	var deleteVersion uint64
	for _, d := range table.Definition.Deletes.Pending {
		if d.Expiry == nil && d.Version <= version {
			deleteVersion = d.Version
		}
	}
	if previous, _ := e.loggedDeleteVersions.Load(tableUUID); deleteVersion == 0 || previous == deleteVersion {
		return nil
	}
	isAlias := map[string]bool{}
	for _, other := range state.ListTables() {
		name := ddl.GetName(other.Definition)
		resolved, err := state.Resolve(name)
		isAlias[name.String()] = err == nil && resolved.UUID == tableUUID
	}
	err := e.config.QueryLog.Rewrite(func(record *querylog.Record) bool {
		if !slices.ContainsFunc(record.Tables, func(name string) bool { return isAlias[name] }) {
			return false
		}
		text, message := record.Text, record.Error
		if record.Text = sql.HideLiterals(text); message != "" {
			record.Error = errcode.Code(record.ErrorCode).String()
		}
		return record.Text != text || record.Error != message
	})
	if err == nil {
		e.loggedDeleteVersions.Store(tableUUID, deleteVersion)
	}
	return err
}
