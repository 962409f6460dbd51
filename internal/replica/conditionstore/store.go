// Package conditionstore keeps the conditions of the DELETE statements of one table, each in a file that its SHA-256 names.
// They are outside the catalog and the log, which cannot erase anything.
package conditionstore

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Store is one directory, which exists from the first condition. It is safe for concurrent use.
type Store struct {
	FS        vfs.FS
	Directory string

	writeMutex sync.Mutex
	isAbsent   bool // The directory is known not to exist. Guarded by writeMutex.
}

// ComputeID returns the name of the file with content.
func ComputeID(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// Write makes content durable.
func (s *Store) Write(content []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.isAbsent = false
	if err := durable.CreateDirectory(s.FS, s.Directory); err != nil {
		return err
	}
	return durable.WriteFile(s.FS, s.FS.PathJoin(s.Directory, ComputeID(content)), content)
}

// Read returns nil if the file is absent or damaged.
func (s *Store) Read(id string) ([]byte, error) {
	if _, err := hex.DecodeString(id); err != nil || len(id) != 2*sha256.Size {
		return nil, errcode.New(errcode.BadArguments, "%.100q is not the ID of a condition", id)
	}
	file, err := s.FS.Open(s.FS.PathJoin(s.Directory, id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil || ComputeID(content) != id {
		return nil, err
	}
	return content, nil
}

// MeasureFile returns the size of the file with a valid id, or 0 if that is unknown.
func (s *Store) MeasureFile(id string) (sizeBytes int64) {
	if info, err := s.FS.Stat(s.FS.PathJoin(s.Directory, id)); err == nil {
		return info.Size()
	}
	return 0
}

// ListWriteTimes returns the modification time of each file, by name. It includes the temporary files that a crash has left.
func (s *Store) ListWriteTimes() (map[string]time.Time, error) {
	names, err := s.listNames()
	writeTimes := make(map[string]time.Time, len(names))
	for _, name := range names {
		if info, statError := s.FS.Stat(s.FS.PathJoin(s.Directory, name)); statError == nil {
			writeTimes[name] = info.ModTime()
		}
	}
	return writeTimes, err
}

// RemoveUnneeded deletes each file of ListWriteTimes for which isNeeded is false.
func (s *Store) RemoveUnneeded(isNeeded func(id string, age time.Duration) bool) error {
	writeTimes, err := s.ListWriteTimes()
	hasRemoved := false
	for name, writeTime := range writeTimes {
		if !isNeeded(name, time.Since(writeTime)) {
			err, hasRemoved = errors.Join(err, s.FS.RemoveAll(s.FS.PathJoin(s.Directory, name))), true
		}
	}
	if hasRemoved {
		err = errors.Join(err, durable.SyncDirectory(s.FS, s.Directory))
	}
	return err
}

func (s *Store) listNames() (names []string, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isAbsent {
		names, err = s.FS.List(s.Directory)
	}
	if errors.Is(err, fs.ErrNotExist) {
		s.isAbsent, err = true, nil
	}
	return names, err
}
