package partstore

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/partpack"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

const (
	// defaultMinPackedParts is the number of small parts from which a ticket has a pack.
	defaultMinPackedParts = 16
	// compactionDelay is how long the bytes of a removed part stay in its pack. Merges usually empty a pack sooner.
	compactionDelay = 30 * time.Second
)

// ReceiveStaged is Receive for all files of one ticket, whose parts source has in order, and then Finish.
func (r *Receiver) ReceiveStaged(source io.Reader, files []inventory.StagedFile, parts []manifest.NewPart, reservation *diskbudget.Reservation) error {
	pack, err := r.Store.createPack(files, parts, reservation)
	var buffer []byte
	for index := 0; index < len(files) && err == nil; index++ {
		if sizeBytes := parts[index].SizeBytes; pack == nil || sizeBytes > partpack.MaxPartBytes {
			err = r.Receive(source, r.Store.GetPartPath(files[index].FileName()), parts[index], reservation)
		} else {
			buffer = column.Resize(buffer, int(sizeBytes))
			err = receivePacked(pack, source, parts[index], buffer)
		}
	}
	if pack != nil {
		r.syncLastFile()
		err = pack.Finish(err)
	}
	return r.Finish(err)
}

// countPackedParts returns how many of the parts of one ticket go into a pack.
func (s *Store) countPackedParts(parts []manifest.NewPart) (partCount int) {
	for _, newPart := range parts {
		if newPart.SizeBytes <= partpack.MaxPartBytes {
			partCount++
		}
	}
	if partCount < cmp.Or(s.MinPackedParts, defaultMinPackedParts) || s.FormatVersion.Get() < clusterformat.Version4 {
		return 0
	}
	return partCount
}

// CountCreatedFiles returns the number of files that ReceiveStaged creates for parts.
func (s *Store) CountCreatedFiles(parts []manifest.NewPart) int {
	return len(parts) - max(s.countPackedParts(parts)-1, 0)
}

// createPack returns nil if files are not to be packed.
func (s *Store) createPack(files []inventory.StagedFile, parts []manifest.NewPart, reservation *diskbudget.Reservation) (*partpack.Writer, error) {
	if s.countPackedParts(parts) == 0 {
		return nil, nil
	}
	entries, sizeBytes := make([]partpack.Entry, 0, len(files)), uint64(0)
	for index, newPart := range parts {
		if newPart.SizeBytes <= partpack.MaxPartBytes {
			entries = append(entries, partpack.Entry{Staged: files[index], SizeBytes: int64(newPart.SizeBytes)})
			sizeBytes += newPart.SizeBytes
		}
	}
	return s.packs.CreatePack(files[0].Ticket, entries, func(path string) (vfs.File, error) {
		return s.CreateFile(path, sizeBytes, writecache.Uncached, reservation)
	})
}

func receivePacked(pack io.Writer, source io.Reader, expected manifest.NewPart, buffer []byte) error {
	if _, err := io.ReadFull(source, buffer); err != nil {
		return InterruptedError{err}
	}
	summary, err := part.VerifyBytes(buffer)
	if err == nil {
		err = CheckSummary(summary, expected.RowCount, expected.AttemptIDSum)
	}
	if err == nil {
		_, err = pack.Write(buffer)
	}
	return err
}

// GetStoredPath returns the path of the file that has the bytes of the part at path. It can wait for the disk.
func (s *Store) GetStoredPath(path string) string { return s.packs.GetStoredPath(path) }

// CompactPacks deletes the bytes of the parts that have been removed from packs so far.
func (s *Store) CompactPacks(ctx context.Context) error {
	_, err := s.packs.Compact(ctx, time.Now())
	return err
}

// RepairPacks verifies the table of contents of each pack, and rewrites the damaged ones after a call of report.
func (s *Store) RepairPacks(ctx context.Context, throttle func() error, report func(path string, cause error)) error {
	return s.packs.RepairContents(ctx, throttle, report)
}

func (s *Store) checkFreeSpace(sizeBytes uint64, fileCount int) error {
	reservation, err := s.Budget.ReserveFiles(sizeBytes, fileCount, false)
	if err == nil {
		reservation.Release()
	}
	return err
}

// compactDuePacks returns a channel that receives when it has to run again, or nil.
func (s *Store) compactDuePacks(ctx context.Context) (<-chan time.Time, error) {
	firstRemaining, err := s.packs.Compact(ctx, time.Now().Add(-compactionDelay))
	if ctx.Err() == nil {
		s.LogFailure("compact a pack", err)
	}
	if firstRemaining.IsZero() {
		return nil, nil
	}
	return time.After(cmp.Or(max(time.Until(firstRemaining.Add(compactionDelay)), 0), compactionDelay) + time.Second), err
}
