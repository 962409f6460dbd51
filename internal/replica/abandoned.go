package replica

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// reasonAbandonedColumn marks a detached file with the values of a column whose ADD COLUMN an operator has given up.
const reasonAbandonedColumn = "abandoned-column"

// keepAbandonedColumns precedes a rewrite of sources with the columns of table. It durably links those into the detached
// directory that would lose values which no statement has dropped.
func (s *fileSet) keepAbandonedColumns(table *schema.Table, sources ...*part.File) error {
	for _, source := range sources {
		hasAbandonedColumn, err := source.HasAbandonedColumn(table)
		if hasAbandonedColumn {
			name := reasonAbandonedColumn + "_" + strings.TrimPrefix(s.fs.PathBase(source.Path()), recovery.SalvagePrefix)
			if err = s.fs.Link(source.Path(), s.getPath(detachedDirectory, name)); err == nil || errors.Is(err, fs.ErrExist) {
				err = durable.SyncDirectory(s.fs, s.getPath(detachedDirectory))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListAbandonedFiles returns a path pattern for each table with saved values that only abandoned DDL describes.
// isKnown reports whether the catalog has, or has dropped, a table.
func (h *Host) ListAbandonedFiles(isKnown func(tableUUID string) bool) (patterns []string) {
	hasFile := func(tableUUID, directory, prefix string) bool {
		names, _ := h.config.FS.List(h.getPath(tablesDirectory, tableUUID, directory)) // A concurrent drop removes it.
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	}
	tableUUIDs, err := h.config.FS.List(h.getPath(tablesDirectory))
	if err != nil {
		h.config.Logger.Warn("cannot list the directories of tables", "error", err)
	}
	for _, tableUUID := range slices.Sorted(slices.Values(tableUUIDs)) {
		if !isKnown(tableUUID) && (hasFile(tableUUID, partsDirectory, "") || hasFile(tableUUID, salvageDirectory, "")) {
			patterns = append(patterns, h.getPath(tablesDirectory, tableUUID))
		} else if hasFile(tableUUID, detachedDirectory, reasonAbandonedColumn) {
			patterns = append(patterns, h.getPath(tablesDirectory, tableUUID, detachedDirectory, reasonAbandonedColumn+"_*"))
		}
	}
	return patterns
}
