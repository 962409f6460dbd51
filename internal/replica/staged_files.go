package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A history from part files replays staged files, because they can hold saved rows. This file excludes those that cannot:
// the files of a refused attempt, and those that a crash has left without the rest of their ticket.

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
func (s *fileSet) runWithStagingMarker(marker stagingMarker, changeFiles func() error) error {
	steps := []func() error{changeFiles}
	if marker.fileCount > 1 {
		path := s.getPartPath(marker.formatName())
		steps = []func() error{func() error { return s.ensureStagingMarker(path) }, changeFiles, func() error { return s.fs.Remove(path) }}
	}
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
		if err := s.syncParts(); err != nil {
			return err
		}
	}
	return nil
}

// ensureStagingMarker keeps an existing file at path, which vfs.FS.Create would unlink first.
func (s *fileSet) ensureStagingMarker(path string) error {
	if _, err := s.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// lockTicket serializes the handlers of one ticket, which share its marker. That of a canceled transfer can outlive its caller.
func (s *fileSet) lockTicket(ticket manifest.Ticket) (unlock func()) {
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
func (s *fileSet) recoverStagingMarkers(markers []stagingMarker, files []inventory.StagedFile) (err error) {
	fileCounts := map[manifest.Ticket]int{}
	for _, staged := range files {
		fileCounts[staged.Ticket]++
	}
	s.incompleteTickets = map[manifest.Ticket]string{}
	for _, marker := range markers {
		if path := s.getPartPath(marker.formatName()); fileCounts[marker.ticket] < marker.fileCount {
			s.incompleteTickets[marker.ticket] = path
		} else {
			err = errors.Join(err, s.fs.Remove(path), s.syncParts())
		}
	}
	return err
}

// removeStagingMarkers removes the marker of each of incompleteTickets once no staged or salvaged file has that ticket.
func (s *fileSet) removeStagingMarkers(ctx context.Context) {
	for remaining := maps.Clone(s.incompleteTickets); ; {
		usedTickets, err := s.findDurableTickets()
		s.logFailure("list the staged files", err)
		for ticket, path := range remaining {
			if err == nil && !usedTickets[ticket] {
				s.logFailure("remove a staging marker", s.fs.Remove(path))
				delete(remaining, ticket)
			}
		}
		if len(remaining) == 0 || !wait.Sleep(ctx, markerCheckInterval) {
			return
		}
	}
}

// findDurableTickets returns the tickets of the staged and salvaged files. A power loss cannot bring back a file of another.
func (s *fileSet) findDurableTickets() (map[manifest.Ticket]bool, error) {
	tickets := map[manifest.Ticket]bool{}
	for _, directory := range []string{partsDirectory, salvageDirectory} { // In the order in which files move.
		names, err := s.fs.List(s.getPath(directory))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if staged, isStaged := inventory.ParseStagedFileName(strings.TrimPrefix(name, recovery.SalvagePrefix)); isStaged {
				tickets[staged.Ticket] = true
			}
		}
	}
	return tickets, errors.Join(s.syncParts(), durable.SyncDirectory(s.fs, s.getPath(salvageDirectory)))
}

// listIncompleteTickets returns the tickets of which this replica may never have had all files: those with a marker, and those
// of files whose format is older than the markers.
func (s *fileSet) listIncompleteTickets(files []inventory.StagedFile) ([]manifest.Ticket, error) {
	tickets := slices.Collect(maps.Keys(s.incompleteTickets))
	for _, staged := range files {
		precedesMarkers, err := part.IsFileVersion1Or2(s.fs, s.getPartPath(staged.FileName()))
		if err != nil {
			return nil, err
		}
		if precedesMarkers {
			tickets = append(tickets, staged.Ticket)
		}
	}
	return tickets, nil
}

// listStagedFiles validates request, and returns its files.
func listStagedFiles(request *shard.StageRequest) ([]inventory.StagedFile, error) {
	if insert := (manifest.Insert{Parts: request.Parts}); !insert.IsValid() || len(request.BlockIDs) != len(request.Parts) {
		return nil, errcode.New(errcode.BadArguments, "the %d parts to stage need distinct, valid partition IDs and one block ID each", len(request.Parts))
	}
	files := make([]inventory.StagedFile, len(request.Parts))
	for index, newPart := range request.Parts {
		files[index] = inventory.StagedFile{
			Ticket: request.Ticket, Partition: newPart.Partition, RowCount: newPart.RowCount, AttemptIDSum: newPart.AttemptIDSum, BlockID: request.BlockIDs[index],
		}
	}
	return files, nil
}

// handleUnstage durably deletes the files of request, which no entry names.
func (g *group) handleUnstage(ctx context.Context, request *shard.StageRequest, _ *peer.Stream) error {
	files, err := listStagedFiles(request)
	if err != nil {
		return err
	}
	releaseSlot, err := g.host.budget.acquireStageSlot(ctx)
	if err != nil {
		return err
	}
	defer releaseSlot()
	if err := g.postAndWait(ctx, func() { g.machine.RemoveStagedFiles(files) }); err != nil {
		return err
	}
	defer g.files.lockTicket(request.Ticket)()
	return g.files.removeStagedFiles(request, files)
}

// removeStagedFiles durably deletes those of files that exist, and then the marker of request.
func (s *fileSet) removeStagedFiles(request *shard.StageRequest, files []inventory.StagedFile) error {
	return s.runWithStagingMarker(stagingMarker{request.Ticket, len(files)}, func() (err error) {
		for _, staged := range files {
			if removeError := s.fs.Remove(s.getPartPath(staged.FileName())); !errors.Is(removeError, fs.ErrNotExist) {
				err = errors.Join(err, removeError)
			}
		}
		return err
	})
}

// removeRetiredTicket deletes the named staged files of ticket.
func (s *fileSet) removeRetiredTicket(ticket manifest.Ticket, names []string) {
	defer s.lockTicket(ticket)()
	removeFiles := func() (err error) {
		for _, name := range names {
			s.removeRetiredFile(name)
			if _, statError := s.fs.Stat(s.getPartPath(name)); !errors.Is(statError, fs.ErrNotExist) {
				err = fmt.Errorf("file %s remains", name)
			}
		}
		return err
	}
	err := s.runWithStagingMarker(stagingMarker{ticket, len(names)}, removeFiles)
	if errors.Is(err, syscall.ENOSPC) { // Only the deletion can free the space for a marker.
		err = removeFiles()
	}
	s.logFailure("remove staged files", err)
}
