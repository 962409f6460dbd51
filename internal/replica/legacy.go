package replica

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// olderInsertsFile marks a data directory that 76083bc has not run before this build. It is empty.
const olderInsertsFile = "older-inserts"

// migrateDirectory runs once, on a directory that is new or from 7db1556 or 9e569eb, before anything else is written to it.
// Those releases then refuse the directory. identity.json is last, so that a start after a crash repeats the migration.
func migrateDirectory(config Config, stored identity) (identity, error) {
	if err := durable.WriteFile(config.FS, config.FS.PathJoin(config.DataDirectory, olderInsertsFile), nil); err != nil {
		return stored, err
	}
	stored.FormatVersion = rollbackDirectoryVersion
	return stored, durable.WriteJSON(config.FS, config.FS.PathJoin(config.DataDirectory, identityFile), stored)
}

// MayHaveOlderInserts reports whether the cluster can have come directly from 7db1556 or 9e569eb. A new disk cannot tell.
func (h *Host) MayHaveOlderInserts() bool {
	_, err := h.config.FS.Stat(h.config.FS.PathJoin(h.config.DataDirectory, olderInsertsFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// isTableUUID reports whether the name of a journal or of a directory belongs to a table, and not to the catalog of format 1.
func isTableUUID(name string) bool {
	return uuid.Validate(name) == nil && name != manifest.LegacyCatalogUUID
}

// RemoveLegacyCatalogGroup removes this node's replica of the group that held the catalog in format 1, if it has one.
func (h *Host) RemoveLegacyCatalogGroup() error {
	directories, listError := h.config.FS.List(h.getPath(tablesDirectory))
	journals, err := h.journal.ListGroups()
	if err := errors.Join(listError, err); err != nil || !slices.Contains(append(directories, journals...), manifest.LegacyCatalogUUID) {
		return err
	}
	return h.RemoveGroup(manifest.LegacyCatalogUUID)
}
