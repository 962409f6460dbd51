package journal

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

// orderedFS syncs the directory before Pebble creates or removes a marker, the file that names its current
// MANIFEST. Pebble syncs only afterwards, so on a file system that reorders the changes of a directory, a
// power loss could leave a marker without its MANIFEST, or no marker. The journal would then be discarded.
type orderedFS struct {
	vfs.FS
	logger pebbleLogger
}

// syncedDirectory reports a failed sync as a fatal error. Pebble would panic if the sync follows a new marker.
type syncedDirectory struct {
	vfs.File
	logger pebbleLogger
}

func (o orderedFS) OpenDir(path string) (vfs.File, error) {
	directory, err := o.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return syncedDirectory{directory, o.logger}, nil
}

func (d syncedDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.logger.Fatalf("a directory sync failed: %v", err)
	}
	return nil
}

func (o orderedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.syncBeforeMarker(path); err != nil {
		return nil, err
	}
	return o.FS.Create(path, category)
}

func (o orderedFS) Remove(path string) error {
	if err := o.syncBeforeMarker(path); err != nil {
		return err
	}
	return o.FS.Remove(path)
}

func (o orderedFS) Unwrap() vfs.FS { return o.FS }

func (o orderedFS) syncBeforeMarker(path string) error {
	if !strings.HasPrefix(o.PathBase(path), "marker.") {
		return nil
	}
	return durable.SyncParent(o.FS, path)
}
