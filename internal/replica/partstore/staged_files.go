package partstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Release 76083bc replays staged files unless a marker shows that a crash has left only some of a ticket. Markers are therefore
// written while a node can be rolled back to it. This release needs none: an insert record has the count of its partitions.

const (
	stagingMarkerFormat = "%x_%d.%d.staging"
	markerCheckInterval = time.Second
)

// stagingMarker is an empty file that exists while the fileCount staged files of ticket are written or deleted.
type stagingMarker struct {
	ticket    manifest.Ticket
	fileCount int
}

func (m stagingMarker) formatName() string {
	return fmt.Sprintf(stagingMarkerFormat, uint64(m.ticket.Epoch), m.ticket.Sequence, m.fileCount)
}

func parseStagingMarker(name string) (marker stagingMarker, isMarker bool) {
	_, err := fmt.Sscanf(name, stagingMarkerFormat, &marker.ticket.Epoch, &marker.ticket.Sequence, &marker.fileCount)
	return marker, err == nil && marker.formatName() == name
}

// runWithStagingMarker calls changeFiles, which writes or deletes all files of marker, and makes that durable. A power loss can
// keep any subset of a directory's unsynced changes, so a sync follows each step. After a failure the marker remains.
func (s *Store) runWithStagingMarker(marker stagingMarker, changeFiles func() error) error {
	steps := []func() error{changeFiles}
	if marker.fileCount > 1 && s.FormatVersion.Get() < clusterformat.Version4 {
		path := s.GetPartPath(marker.formatName())
		steps = []func() error{func() error { return s.ensureStagingMarker(path) }, changeFiles, func() error { return s.FS.Remove(path) }}
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
		if err := s.SyncParts(); err != nil {
			return err
		}
	}
	return nil
}

// ensureStagingMarker keeps an existing file at path, which vfs.FS.Create would unlink first.
func (s *Store) ensureStagingMarker(path string) error {
	if _, err := s.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// lockTicket serializes the handlers of one ticket, which share its marker. That of a canceled transfer can outlive its caller.
func (s *Store) lockTicket(ticket manifest.Ticket) (unlock func()) {
	unlocked := make(chan struct{})
	for {
		previous, isLocked := s.ticketLocks.LoadOrStore(ticket, unlocked)
		if !isLocked {
			return func() {
				s.ticketLocks.Delete(ticket)
				close(unlocked)
			}
		}
		<-previous.(chan struct{})
	}
}

// recoverStagingMarkers takes the markers and the whole staged files that an earlier process has left. It durably removes the
// markers of complete tickets, which the rename of a file would make look incomplete.
func (s *Store) recoverStagingMarkers(markers []stagingMarker, files []inventory.StagedFile) (err error) {
	fileCounts := map[manifest.Ticket]int{}
	for _, staged := range files {
		fileCounts[staged.Ticket]++
	}
	s.incompleteTickets = map[manifest.Ticket]string{}
	for _, marker := range markers {
		if path := s.GetPartPath(marker.formatName()); fileCounts[marker.ticket] < marker.fileCount {
			s.incompleteTickets[marker.ticket] = path
		} else {
			err = errors.Join(err, s.FS.Remove(path), s.SyncParts())
		}
	}
	return err
}

// removeStagingMarkers removes the marker of each of incompleteTickets once no staged or salvaged file has that ticket.
func (s *Store) removeStagingMarkers(ctx context.Context) {
	for remaining := maps.Clone(s.incompleteTickets); ; {
		usedTickets, err := s.findDurableTickets()
		s.LogFailure("list the staged files", err)
		for ticket, path := range remaining {
			if err == nil && !usedTickets[ticket] {
				s.recordRemoval(path, s.FS.Remove(path))
				delete(remaining, ticket)
			}
		}
		if len(remaining) == 0 || !wait.Sleep(ctx, markerCheckInterval) {
			return
		}
	}
}

// findDurableTickets returns the tickets of the staged and salvaged files. A power loss cannot bring back a file of another.
func (s *Store) findDurableTickets() (map[manifest.Ticket]bool, error) {
	tickets := map[manifest.Ticket]bool{}
	for _, directory := range []string{PartsDirectory, SalvageDirectory} { // In the order in which files move.
		names, err := s.FS.List(s.GetPath(directory))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if staged, isStaged := inventory.ParseStagedFileName(trimSalvagePrefix(name)); isStaged {
				tickets[staged.Ticket] = true
			}
		}
	}
	return tickets, errors.Join(s.SyncParts(), durable.SyncDirectory(s.FS, s.GetPath(SalvageDirectory)))
}

// removeStagedFiles durably deletes those of files that exist, and then their marker.
func (s *Store) removeStagedFiles(ticket manifest.Ticket, files []inventory.StagedFile) error {
	return s.runWithStagingMarker(stagingMarker{ticket, len(files)}, func() (err error) {
		for _, staged := range files {
			path := s.GetPartPath(staged.FileName())
			if removeError := s.FS.Remove(path); !errors.Is(removeError, fs.ErrNotExist) {
				s.recordRemoval(path, removeError)
				err = errors.Join(err, removeError)
			}
		}
		return err
	})
}

// removeRetiredTicket deletes the named staged files of ticket.
func (s *Store) removeRetiredTicket(ticket manifest.Ticket, names []string) {
	defer s.lockTicket(ticket)()
	removeFiles := func() (err error) {
		for _, name := range names {
			s.removeRetiredName(name)
			if _, statError := s.FS.Stat(s.GetPartPath(name)); !errors.Is(statError, fs.ErrNotExist) {
				err = fmt.Errorf("file %s remains", name)
			}
		}
		return err
	}
	err := s.runWithStagingMarker(stagingMarker{ticket, len(names)}, removeFiles)
	if errors.Is(err, syscall.ENOSPC) { // Only the deletion can free the space for a marker.
		err = removeFiles()
	}
	s.LogFailure("remove staged files", err)
}

// HasDamagedStagedFiles reports whether DiscardDamagedStagedFiles has work.
func (s *Store) HasDamagedStagedFiles() bool {
	return len(s.damagedStagedNames)+len(s.incompleteTickets) > 0
}

// DiscardDamagedStagedFiles deletes the staged files that failed their verification at the start, or detaches them if
// mayHaveLostRows. It returns once the markers of the incomplete tickets are gone too.
func (s *Store) DiscardDamagedStagedFiles(ctx context.Context, mayHaveLostRows bool) {
	defer s.removeStagingMarkers(ctx)
	if !mayHaveLostRows {
		s.RetireFiles(s.damagedStagedNames)
		return
	}
	for _, name := range s.damagedStagedNames {
		s.PrepareDetach(name, ReasonBroken)()
	}
}

// Stage durably writes files, which are all those of ticket, through receiveFiles. After a failure it removes them.
func (s *Store) Stage(ticket manifest.Ticket, files []inventory.StagedFile, receiveFiles func() error) error {
	defer s.lockTicket(ticket)()
	if !s.cleanups.isEmpty() { // An earlier transfer of ticket can have left files with these names.
		s.renameMutex.Lock()
		for _, staged := range files {
			s.cleanups.cancel(s.GetPartPath(staged.FileName()))
		}
		s.renameMutex.Unlock()
	}
	err := s.runWithStagingMarker(stagingMarker{ticket, len(files)}, receiveFiles)
	if err != nil {
		s.LogFailure("remove the files of a failed transfer", s.removeStagedFiles(ticket, files))
	}
	return err
}

// Unstage durably deletes files, which are all those of ticket.
func (s *Store) Unstage(ticket manifest.Ticket, files []inventory.StagedFile) error {
	defer s.lockTicket(ticket)()
	return s.removeStagedFiles(ticket, files)
}
