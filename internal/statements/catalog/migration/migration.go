// Package migration converts the catalog of format 1, which release 7db1556 stored, as pure functions.
//
// That format has one file of records on each node, and a replication group of its own. The newest file becomes the first
// entry of the history, once for the cluster. Until a node has that entry, it serves reads from its own file.
// docs/catalog.md describes the steps, and migration.go of package catalog does their I/O.
package migration

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// FileName is the file of a data directory that holds Records.
const FileName = "catalog"

// Copy is the catalog of format 1 of one node. The zero value says that the node has none.
type Copy struct {
	Change  *ddl.Change // Creates the same catalog from nothing.
	Version uint64
}

// ListDDLMissingFrom describes what a node gives up if it replaces c by other.
func (c Copy) ListDDLMissingFrom(other *ddl.State) []string {
	if c.Change == nil {
		return nil
	}
	summaries := []string{fmt.Sprintf("(version %d of the catalog of format 1)", c.Version)}
	for _, table := range ddl.NewState().Apply(c.Change).ListTables() {
		if known := other.FindTableByUUID(table.Definition.UUID); known == nil || known.Definition.Version != table.Definition.Version {
			summaries = append(summaries, fmt.Sprintf("version %d of table %s", table.Definition.Version, ddl.GetName(table.Definition)))
		}
	}
	return summaries
}

// IsObsoleteGroup reports whether tableUUID names the group of the catalog of format 1, and history has replaced that.
func IsObsoleteGroup(history consensus.History, tableUUID string) bool {
	return tableUUID == manifest.LegacyCatalogUUID && len(history) > 0 && history[0].LegacyVersion > 0
}
