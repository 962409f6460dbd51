//go:build !linux

package replica

import "github.com/cockroachdb/pebble/v2/vfs"

// releasePages does nothing: only Linux has the advice that it needs.
func releasePages(vfs.File) {}
