//go:build !linux

package partstore

import "github.com/cockroachdb/pebble/v2/vfs"

// truncateUnshared reports false, because only Linux tells whether a file is open elsewhere.
func truncateUnshared(vfs.File, int64) bool { return false }
