package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// downloadCheckInterval is how often a suspended download is compared with the missing parts.
const downloadCheckInterval = time.Second

// download is the temporary file of one fetched part. header.Offset is the count of bytes that it has.
type download struct {
	header      fileHeader
	path        string
	file        vfs.File
	reservation *diskbudget.Reservation
}

// suspendedDownloads holds the downloads whose transfer has failed, until a later fetch resumes them.
type suspendedDownloads struct {
	mutex     sync.Mutex
	downloads []*download
}

func (s *suspendedDownloads) add(suspended *download) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.downloads = append(s.downloads, suspended)
}

func (s *suspendedDownloads) listHeaders() (headers []fileHeader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, suspended := range s.downloads {
		headers = append(headers, suspended.header)
	}
	return headers
}

// take removes and returns a download with header, or returns nil.
func (s *suspendedDownloads) take(header fileHeader) *download {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.downloads, func(suspended *download) bool { return suspended.header == header })
	if index < 0 {
		return nil
	}
	taken := s.downloads[index]
	s.downloads = slices.Delete(s.downloads, index, index+1)
	return taken
}

// openDownload returns the file that takes the bytes after header.
func (g *group) openDownload(header fileHeader) (*download, error) {
	if header.Offset > 0 {
		if resumed := g.downloads.take(header); resumed != nil {
			return resumed, nil
		}
		return nil, fmt.Errorf("no download of %s ends at offset %d", header.File.FileName(), header.Offset)
	}
	reservation, err := g.host.budget.Reserve(header.SizeBytes, false)
	if err != nil {
		// A download from a replica whose copy has other bytes can hold the space.
		for _, other := range g.downloads.listHeaders() {
			if other.File.GetRange().Overlaps(header.File.Partition, header.File.Min, header.File.Max) {
				discardDownload(g.files, g.downloads.take(other))
			}
		}
		return nil, err
	}
	path := g.files.CreateTemporaryPath()
	file, err := g.files.CreateFile(path, header.SizeBytes, writecache.Uncached, reservation)
	if err != nil {
		reservation.Release()
		return nil, err
	}
	return &download{header: header, path: path, file: file, reservation: reservation}, nil
}

// suspendDownload keeps suspended until a fetch resumes it, its rows are no longer missing, or the group stops.
func (g *group) suspendDownload(suspended *download) {
	if !g.tasks.enter() {
		discardDownload(g.files, suspended)
		return
	}
	header, downloads := suspended.header, &g.downloads
	downloads.add(suspended)
	go func() {
		defer g.tasks.running.Done()
		for wait.Sleep(g.tasks.ctx, downloadCheckInterval) && g.hasMissingRows(header.File) {
			if !slices.Contains(downloads.listHeaders(), header) {
				return
			}
		}
		discardDownload(g.files, downloads.take(header))
	}()
}

func (g *group) hasMissingRows(file inventory.File) (isMissing bool) {
	g.readState(func() {
		for missing := range g.machine.Inventory().IterateMissing {
			isMissing = isMissing || missing.GetRange().Overlaps(file.Partition, file.Min, file.Max)
		}
	})
	return isMissing
}

// discardDownload does nothing if discarded is nil.
func discardDownload(s *partstore.Store, discarded *download) {
	if discarded != nil {
		discarded.reservation.Release()
		s.LogFailure("remove an incomplete part", errors.Join(discarded.file.Close(), s.FS.Remove(discarded.path)))
	}
}
