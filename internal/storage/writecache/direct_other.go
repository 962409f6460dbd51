//go:build !linux

package writecache

import "github.com/cockroachdb/pebble/v2/vfs"

func adviseHugePages([]byte) {}

// writeDirect writes nothing, because O_DIRECT is specific to Linux.
func writeDirect(vfs.File, [][]byte) (writtenBytes int, err error) { return 0, nil }
