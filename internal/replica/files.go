package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// The reasons for which a file is moved to the detached directory. Each is the prefix of the file's name there.
const (
	reasonBroken     = "broken"
	reasonUnexpected = "unexpected"
)

// fileSet is a group's directories and open parts. It is safe for concurrent use.
type fileSet struct {
	fs        vfs.FS
	cache     *part.Cache
	logger    *slog.Logger
	directory string
	fail      func(error)
	// damagedStagedNames lists the staged files that failed their verification at the start.
	damagedStagedNames []string
	// incompleteTickets has the path of each stagingMarker whose ticket lacked a whole file at the start.
	incompleteTickets map[manifest.Ticket]string
	ticketLocks       sync.Map // See lockTicket.

	temporaryCount atomic.Uint64
	fileReferences
}

// openFileSet lists the group's files into disk. It reads the contents of staged files only.
func openFileSet(h *Host, logger *slog.Logger, tableUUID string, disk *replication.Disk) (*fileSet, error) {
	s := &fileSet{
		fs: h.config.FS, cache: h.config.PartCache, logger: logger, directory: h.getPath(tablesDirectory, tableUUID), fail: h.fail,
		fileReferences: fileReferences{
			parts: map[inventory.File]*referencedPart{}, partitions: map[string]*partitionVersion{},
			retired: map[string]inventory.File{}, removalWakeup: make(chan struct{}, 1),
		},
	}
	err := s.fs.RemoveAll(s.getPath(temporaryDirectory))
	for _, name := range []string{temporaryDirectory, detachedDirectory, salvageDirectory} {
		err = errors.Join(err, s.fs.MkdirAll(s.getPath(name), durable.DirectoryMode))
	}
	// The syncs also make durable what an earlier process created or renamed just before it died.
	if err := errors.Join(err, durable.CreateDirectory(s.fs, s.getPath(partsDirectory)), durable.SyncDirectory(s.fs, h.getPath(tablesDirectory)), s.syncParts()); err != nil {
		return nil, err
	}
	names, err := s.fs.List(s.getPath(partsDirectory))
	if err != nil {
		return nil, err
	}
	var stagedFiles []inventory.StagedFile
	var markers []stagingMarker
	for _, name := range names {
		if file, isPart := inventory.ParseFileName(name); isPart {
			disk.Files = append(disk.Files, file)
		} else if staged, isStaged := inventory.ParseStagedFileName(name); isStaged {
			stagedFiles = append(stagedFiles, staged)
		} else if marker, isMarker := parseStagingMarker(name); isMarker {
			markers = append(markers, marker)
		} else if name == probeFile {
			s.logFailure("remove an interrupted probe", s.fs.Remove(s.getPartPath(name)))
		} else {
			err = errors.Join(err, s.detach(s.getPartPath(name), name, reasonUnexpected))
		}
	}
	var stagedError, ticketError error
	disk.Staged, stagedError = s.recoverStagedFiles(stagedFiles)
	err = errors.Join(err, s.recoverStagingMarkers(markers, disk.Staged))
	disk.IncompleteTickets, ticketError = s.listIncompleteTickets(disk.Staged)
	salvaged, listError := s.fs.List(s.getPath(salvageDirectory))
	for _, name := range salvaged {
		disk.SalvageNames = append(disk.SalvageNames, strings.TrimPrefix(name, recovery.SalvagePrefix))
	}
	return s, errors.Join(err, stagedError, ticketError, listError)
}

// recoverStagedFiles returns those of files that are whole. A replica that was behind can have thousands.
func (s *fileSet) recoverStagedFiles(files []inventory.StagedFile) (wholeFiles []inventory.StagedFile, err error) {
	isWhole := make([]bool, len(files))
	var recoveries errgroup.Group
	recoveries.SetLimit(maxParallelSyncs)
	for index, staged := range files {
		recoveries.Go(func() (err error) {
			isWhole[index], err = s.recoverStaged(staged)
			return err
		})
	}
	err = recoveries.Wait()
	for index, staged := range files {
		if isWhole[index] {
			wholeFiles = append(wholeFiles, staged)
		} else {
			s.damagedStagedNames = append(s.damagedStagedNames, staged.FileName())
		}
	}
	return wholeFiles, err
}

// recoverStaged verifies a staged file, and makes it durable if it is whole.
func (s *fileSet) recoverStaged(staged inventory.StagedFile) (isWhole bool, err error) {
	path := s.getPartPath(staged.FileName())
	file, err := s.fs.Open(path)
	if err != nil {
		return false, err
	}
	info, err := file.Stat()
	if err == nil {
		err = verifyPart(file, info.Size(), staged.RowCount, staged.AttemptIDSum)
	}
	if part.IsDamagedContent(err) {
		s.logger.Warn("a staged part is incomplete or damaged", "path", path, "error", err)
		return false, file.Close()
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return false, fmt.Errorf("recover %s: %w", path, err)
	}
	return true, nil
}

func (s *fileSet) getPath(elements ...string) string {
	return s.fs.PathJoin(append([]string{s.directory}, elements...)...)
}

func (s *fileSet) getPartPath(name string) string { return s.getPath(partsDirectory, name) }

func (s *fileSet) createTemporaryPath() string {
	return s.getPath(temporaryDirectory, strconv.FormatUint(s.temporaryCount.Add(1), 10))
}

// syncParts stops the node after an I/O error. The kernel reports a failed write-back only once, so a later
// fsync could succeed without the names that this one lost.
func (s *fileSet) syncParts() error {
	err := durable.SyncDirectory(s.fs, s.getPath(partsDirectory))
	if errors.Is(err, syscall.EIO) {
		s.fail(fmt.Errorf("fsync %s: %w", s.getPath(partsDirectory), err))
	}
	return err
}

func (s *fileSet) logFailure(operation string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Error(operation, "error", err)
	}
}

// detach moves a file that this replica must not serve to where only an operator removes it.
func (s *fileSet) detach(path, name, reason string) error {
	target := s.getPath(detachedDirectory, reason+"_"+name)
	if _, err := s.fs.Stat(target); err == nil {
		target = fmt.Sprintf("%s.%d", target, time.Now().UnixNano())
	}
	// An operator can have deleted the directory together with its files.
	err := cmp.Or(durable.CreateDirectory(s.fs, s.getPath(detachedDirectory)), s.fs.Rename(path, target))
	if err == nil {
		s.logger.Warn("a part file was detached", "reason", reason, "path", target)
		err = durable.SyncDirectory(s.fs, s.getPath(detachedDirectory))
	}
	return err
}

func (s *fileSet) listDirectory(name string) []string {
	names, err := s.fs.List(s.getPath(name))
	s.logFailure("list a directory", err)
	slices.Sort(names)
	return names
}

// createFile returns a new file for about sizeBytes, whose writes consume reservation.
func (s *fileSet) createFile(path string, sizeBytes uint64, reservation *spaceReservation) (vfs.File, error) {
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if sizeBytes > writebackBytes {
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true})
	}
	return reservedFile{File: file, reservation: reservation}, nil
}
