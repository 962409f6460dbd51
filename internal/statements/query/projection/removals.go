package projection

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// Invariant: each file of a cache belongs to a span, to the build that holds buildSlot, or to Store.unremovedPaths.

// removeFile deletes a file that is out of use, or leaves it to repeatRemovals. No path is used twice.
func (s *Store) removeFile(path string) error {
	if err := s.config.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.unremovedPaths.Store(path, true)
		return fmt.Errorf("remove the unused file %s: %w", path, err)
	}
	s.unremovedPaths.Delete(path)
	return nil
}

// repeatRemovals repeats the failed removals in the caches whose names start with namePrefix, and returns the first error.
func (s *Store) repeatRemovals(namePrefix string) (err error) {
	for key := range s.unremovedPaths.Range {
		if path, _ := key.(string); strings.HasPrefix(path, s.config.FS.PathJoin(s.config.Directory, namePrefix)) {
			err = cmp.Or(err, s.removeFile(path))
		}
	}
	return err
}
