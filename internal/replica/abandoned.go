package replica

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/replica/partstore"
)

// ListAbandonedFiles returns a path pattern for each table with saved values that only abandoned DDL describes.
// isKnown reports whether the catalog has a table in this shard, or has dropped it.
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
		if !isKnown(tableUUID) && (hasFile(tableUUID, partstore.PartsDirectory, "") || hasFile(tableUUID, partstore.SalvageDirectory, "")) {
			patterns = append(patterns, h.getPath(tablesDirectory, tableUUID))
		} else if hasFile(tableUUID, partstore.DetachedDirectory, partstore.ReasonAbandonedColumn) {
			patterns = append(patterns, h.getPath(tablesDirectory, tableUUID, partstore.DetachedDirectory, partstore.ReasonAbandonedColumn+"_*"))
		}
	}
	return patterns
}
