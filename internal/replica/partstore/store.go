// Package partstore owns the files of one replica of one group: its directories, the handles of its parts, their
// references, and the staged files of inserts.
//
// The inventory decides which files are served, and the Store carries that out. It has its own lock. Readers share
// immutable versions of a partition, and a retired file is deleted when its last reference ends.
package partstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/partpack"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// The subdirectories of a Store. Staged and active parts share one, so that the rename from one to the other is atomic.
const (
	PartsDirectory     = "parts"
	temporaryDirectory = "tmp"
	DetachedDirectory  = "detached"
	SalvageDirectory   = "salvage"
)

// ProbeFile is the name of the file that tests whether a directory is writable.
const ProbeFile = "write-probe"

// Config configures a Store.
type Config struct {
	FS         vfs.FS
	Cache      *part.Cache
	WriteCache *writecache.FS // Nil, or one that FS and Cache use.
	Logger     *slog.Logger
	Directory  string
	// OnFatalError must stop the process. It reports a failed sync of the parts directory.
	OnFatalError func(error)
	// OnCleanup gets the result of each round of repeated moves and deletions, and nil once none is left.
	OnCleanup func(error)
	// OnLostParts reports that a pack was detached with parts that can be in use. It must not block.
	OnLostParts    func()
	Budget         *diskbudget.Budget
	FormatVersion  clusterformat.Source
	MinPackedParts int // If not 0, it replaces defaultMinPackedParts.
}

// Store is a group's directories and open parts. It is safe for concurrent use.
type Store struct {
	Config
	packs *partpack.FS // Config.FS, which shows the packed parts as files.
	// damagedStagedNames lists the staged files that failed their verification at the start.
	damagedStagedNames []string
	// incompleteTickets has the path of each stagingMarker whose ticket lacked a whole file at the start.
	incompleteTickets map[manifest.Ticket]string
	ticketLocks       sync.Map // See lockTicket.

	temporaryCount atomic.Uint64
	recycled       recycledFiles
	cleanups       failedCleanups
	fileReferences
}

// New returns a store without any I/O. Open also prepares its directories.
func New(config Config) *Store {
	s := &Store{
		Config: config, cleanups: failedCleanups{byPath: map[string]*cleanup{}},
		fileReferences: fileReferences{
			parts: map[inventory.File]*referencedPart{}, partitions: map[string]*PartitionVersion{},
			retained: map[*referencedPart]bool{}, retiredNames: map[string]bool{}, removalWakeup: make(chan struct{}, 1),
		},
	}
	s.packs = partpack.New(temporaryFS{FS: config.FS, store: s}, partpack.Config{
		Directory: s.GetPath(PartsDirectory), Cache: s.Cache, SyncDirectory: s.SyncParts, CreateTemporaryPath: s.CreateTemporaryPath,
		ScheduleCompaction: func() { wait.Wake(s.removalWakeup) }, DetachPack: s.detachPack, ReportLostParts: s.OnLostParts, CheckFreeSpace: s.checkFreeSpace,
	})
	s.FS = s.packs
	return s
}

// Open lists the group's files into disk. It reads only the staged files, and the table of contents of each pack.
func Open(config Config, disk *replication.Disk) (*Store, error) {
	s := New(config)
	err := s.FS.RemoveAll(s.GetPath(temporaryDirectory))
	for _, name := range []string{temporaryDirectory, DetachedDirectory, SalvageDirectory} {
		err = errors.Join(err, s.FS.MkdirAll(s.GetPath(name), durable.DirectoryMode))
	}
	// The syncs also make durable what an earlier process created or renamed just before it died.
	if err := errors.Join(err, durable.CreateDirectory(s.FS, s.GetPath(PartsDirectory)), durable.SyncParent(s.FS, s.Directory), s.SyncParts()); err != nil {
		return nil, err
	}
	names, err := s.FS.List(s.GetPath(PartsDirectory))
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
		} else if isPack, isStaged := partpack.ParseName(name); isStaged { // List shows a pack only if it is damaged.
			s.Logger.Warn("a staged pack is incomplete or damaged", "path", s.GetPartPath(name))
			s.damagedStagedNames = append(s.damagedStagedNames, name)
		} else if isPack {
			s.PrepareDetach(name, ReasonBroken)()
		} else if name == ProbeFile {
			s.recordRemoval(s.GetPartPath(name), s.FS.Remove(s.GetPartPath(name)))
		} else {
			s.PrepareDetach(name, ReasonUnexpected)()
		}
	}
	var stagedError error
	disk.Staged, stagedError = s.recoverStagedFiles(stagedFiles)
	err = s.recoverStagingMarkers(markers, disk.Staged)
	salvaged, listError := s.FS.List(s.GetPath(SalvageDirectory))
	for _, name := range salvaged {
		disk.SalvageNames = append(disk.SalvageNames, trimSalvagePrefix(name))
	}
	return s, errors.Join(err, stagedError, listError)
}

// recoverStagedFiles returns those of files that are whole. A replica that was behind can have thousands.
func (s *Store) recoverStagedFiles(files []inventory.StagedFile) (wholeFiles []inventory.StagedFile, err error) {
	isWhole := make([]bool, len(files))
	var recoveries errgroup.Group
	recoveries.SetLimit(MaxParallelSyncs)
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
			err = errors.Join(err, s.packs.Unpack(s.GetPartPath(staged.FileName()))) // It must not be activated with the others of its pack.
		}
	}
	return wholeFiles, err
}

// recoverStaged verifies a staged file, and makes it durable if it is whole.
func (s *Store) recoverStaged(staged inventory.StagedFile) (isWhole bool, err error) {
	path := s.GetPartPath(staged.FileName())
	file, err := s.FS.Open(path)
	if err != nil {
		return false, err
	}
	info, err := file.Stat()
	if err == nil {
		err = verifyPart(file, info.Size(), staged.RowCount, staged.AttemptIDSum)
	}
	if part.IsDamagedContent(err) {
		s.Logger.Warn("a staged part is incomplete or damaged", "path", path, "error", err)
		return false, file.Close()
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return false, fmt.Errorf("recover %s: %w", path, err)
	}
	return true, nil
}

// GetPath joins elements to the directory of the store.
func (s *Store) GetPath(elements ...string) string {
	return s.FS.PathJoin(append([]string{s.Directory}, elements...)...)
}

// GetPartPath returns the path of name in the parts directory.
func (s *Store) GetPartPath(name string) string { return s.packs.GetPath(name) }

// CreateTemporaryPath returns an unused path, whose file the next start deletes.
func (s *Store) CreateTemporaryPath() string {
	return s.GetPath(temporaryDirectory, strconv.FormatUint(s.temporaryCount.Add(1), 10))
}

// SyncParts stops the node after an I/O error. The kernel reports a failed write-back only once, so a later
// fsync could succeed without the names that this one lost.
func (s *Store) SyncParts() error {
	finishSync := s.recycled.beginSync()
	err := durable.SyncDirectory(s.FS, s.GetPath(PartsDirectory))
	if err == nil {
		finishSync()
	} else if errors.Is(err, syscall.EIO) {
		s.OnFatalError(fmt.Errorf("fsync %s: %w", s.GetPath(PartsDirectory), err))
	}
	return err
}

// LogFailure logs err unless it is nil or says that a file is absent.
func (s *Store) LogFailure(operation string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Error(operation, "error", err)
	}
}

// ListDirectory returns the sorted names in a subdirectory, and logs a failure.
func (s *Store) ListDirectory(name string) []string {
	names, err := s.FS.List(s.GetPath(name))
	s.LogFailure("list a directory", err)
	slices.Sort(names)
	return names
}

// SelectExisting returns those of files that the parts directory has. It overwrites files.
func (s *Store) SelectExisting(files []inventory.File) ([]inventory.File, error) {
	names, err := s.FS.List(s.GetPath(PartsDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	return slices.DeleteFunc(files, func(file inventory.File) bool {
		_, exists := slices.BinarySearch(names, file.FileName())
		return !exists
	}), nil
}

// CreateFile returns a file for about sizeBytes, whose writes consume reservation. With writecache.ReadSoon the size must be exact,
// because the file can have other bytes until they are overwritten.
func (s *Store) CreateFile(path string, sizeBytes uint64, usage writecache.Usage, reservation *diskbudget.Reservation) (vfs.File, error) {
	return s.CreateFileWithDiskWait(path, sizeBytes, usage, reservation, nil)
}

// CreateFileWithDiskWait is CreateFile with writecache.SetDiskWait.
func (s *Store) CreateFileWithDiskWait(
	path string, sizeBytes uint64, usage writecache.Usage, reservation *diskbudget.Reservation, wait writecache.DiskWait,
) (file vfs.File, err error) {
	if usage == writecache.ReadSoon && s.WriteCache != nil {
		file = s.reuseFile(path, int64(sizeBytes))
	}
	if file == nil {
		if file, err = s.FS.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
	}
	file, isCached := s.WriteCache.WrapFile(file, path, sizeBytes, usage)
	writecache.SetDiskWait(file, wait)
	if isCached && usage == writecache.ReadSoon { // It stays a writecache.Filler. Its reservation ends with its transfer.
		return file, nil
	}
	if !isCached && sizeBytes > writebackBytes {
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true})
	}
	return reservation.WrapFile(file), nil
}
