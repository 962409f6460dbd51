package replica

import (
	"errors"
	"io/fs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

// olderInsertsFile marks a data directory that 76083bc has not run before this build. It is empty.
const olderInsertsFile = "older-inserts"

// markOlderInserts precedes the creation of identity.json, and its conversion from 7db1556 or 9e569eb.
func markOlderInserts(config Config) error {
	return durable.WriteFile(config.FS, config.FS.PathJoin(config.DataDirectory, olderInsertsFile), nil)
}

// MayHaveOlderInserts reports whether the cluster can have come directly from 7db1556 or 9e569eb. A new disk cannot tell.
func (h *Host) MayHaveOlderInserts() bool {
	_, err := h.config.FS.Stat(h.config.FS.PathJoin(h.config.DataDirectory, olderInsertsFile))
	return !errors.Is(err, fs.ErrNotExist)
}
