package journal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

const (
	// stallReportLifetime exceeds the 2 s after which Pebble repeats its report of an operation that has taken over 5 s.
	stallReportLifetime = 5 * time.Second
	// A write stall is logged after minLoggedWriteStall, and counts as a stalled disk after writeStallTimeout.
	minLoggedWriteStall = time.Second
	writeStallTimeout   = 5 * time.Second
)

// checkCompatibility returns an error if the database has a format version, comparer or merger that this build lacks.
// pebble.Open reports these with the same plain errors as some damage, for which the database would be replaced.
func (s *Store) checkCompatibility() error {
	description, err := pebble.Peek(s.config.Directory, s.config.FS)
	if err != nil || description.OptionsFilename == "" {
		return ignoreNotExist(err)
	}
	file, err := s.config.FS.Open(description.OptionsFilename)
	if err != nil {
		return err
	}
	storedOptions, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	options := pebble.Options{Comparer: pebble.DefaultComparer, Merger: merger}
	if err := options.CheckCompatibility(s.config.Directory, string(storedOptions)); !pebble.IsCorruptionError(err) {
		return err
	}
	return nil
}

// isDamage reports whether an error from a compatible database is due to its files, and not to the system.
func isDamage(err error) bool {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return errno == syscall.ENOENT
	}
	return !errors.Is(err, fs.ErrPermission)
}

// handleBackgroundError stops the process after an I/O error, because Pebble repeats a failed flush or compaction
// without a delay or an end, while writes and pebble.Open wait for it.
func (s *Store) handleBackgroundError(err error) {
	if isDamage(err) {
		pebbleLogger{s}.Errorf("background error: %v", err) // Pebble reports corruption to markCorrupt too.
		return
	}
	pebbleLogger{s}.Fatalf("a flush or compaction failed: %v", err)
}

func (s *Store) recordStall(info pebble.DiskSlowInfo) {
	if !s.IsStalled() {
		s.config.Logger.Error("the disk is stalled", "operation", info.OpType.String(), "path", info.Path, "seconds", info.Duration.Seconds())
	}
	s.stalledAt.Store(new(time.Now()))
}

// writeStall is a period in which Pebble takes no write, because its flushes or compactions are behind.
type writeStall struct {
	startedAt time.Time
	reason    string
}

func (s *Store) beginWriteStall(info pebble.WriteStallBeginInfo) {
	s.writeStall.Store(&writeStall{startedAt: time.Now(), reason: info.Reason})
}

func (s *Store) finishWriteStall() {
	if stall := s.writeStall.Swap(nil); stall != nil && time.Since(stall.startedAt) > minLoggedWriteStall {
		s.config.Logger.Warn("the journal stopped all writes", "reason", stall.reason, "seconds", time.Since(stall.startedAt).Seconds())
	}
}

// IsStalled reports whether a write or an fsync has been running for more than 5 s, now or a moment ago.
func (s *Store) IsStalled() bool {
	stalledAt, stall := s.stalledAt.Load(), s.writeStall.Load()
	return stalledAt != nil && time.Since(*stalledAt) < stallReportLifetime || stall != nil && time.Since(stall.startedAt) > writeStallTimeout
}

// markCorrupt stops the process, and makes its next start replace the database.
func (s *Store) markCorrupt(cause error) {
	if s.db == nil {
		return // Open handles the error.
	}
	marker, err := s.config.FS.Create(s.config.Directory+corruptMarker, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(marker.Sync(), marker.Close(), durable.SyncParent(s.config.FS, s.config.Directory))
	}
	s.config.OnFatalError(fmt.Errorf("the journal is corrupt, and the next start will recover it from the other replicas: %w", errors.Join(cause, err)))
}

type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.store.config.Logger.Debug("journal: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.config.Logger.Error("journal: " + fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the write had succeeded.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.store.config.OnFatalError(fmt.Errorf("journal: "+format, arguments...))
	select {}
}
