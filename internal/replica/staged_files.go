package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// A history from part files replays staged files, because they can hold saved rows. This file excludes those that cannot:
// the files of a refused attempt, and those that a crash has left without the rest of their ticket.

const stagingMarkerFormat = "%x_%d.%d.staging"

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

// runWithStagingMarker calls changeFiles, which writes or deletes all files of request.
func (s *fileSet) runWithStagingMarker(request *shard.StageRequest, changeFiles func() error) error {
	if len(request.Parts) < 2 {
		return changeFiles()
	}
	path := s.getPartPath(stagingMarker{request.Ticket, len(request.Parts)}.formatName())
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = file.Close(); err == nil {
		err = changeFiles()
	}
	s.logFailure("remove a staging marker", s.fs.Remove(path))
	return err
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
	s := g.files
	err = s.runWithStagingMarker(request, func() (err error) {
		for _, staged := range files {
			if removeError := s.fs.Remove(s.getPartPath(staged.FileName())); !errors.Is(removeError, fs.ErrNotExist) {
				err = errors.Join(err, removeError)
			}
		}
		return err
	})
	return errors.Join(err, s.syncParts())
}
