//go:build !linux

package writecache

import "github.com/cockroachdb/pebble/v2/vfs"

// SystemFS is the file system of the machine.
var SystemFS = vfs.Default
