package replica

import (
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// fileReferences decides when the files of a fileSet are deleted: a file that the inventory has retired is deleted
// when its reference count is 0.
type fileReferences struct {
	// mutex guards the maps, their values, and each rename that frees or reuses the name of a retired file.
	// It can be taken under the group's mutex, never the reverse.
	mutex      sync.Mutex
	parts      map[inventory.File]*referencedPart
	partitions map[string]*partitionVersion // The latest version by partition ID, which has a reference for this map.
	// retired has the names that wait for their deletion. The value is zero for a staged file.
	retired       map[string]inventory.File
	removalWakeup chan struct{}
}

type referencedPart struct {
	file           inventory.File
	handle         *part.File // Nil after the file has left the parts directory.
	referenceCount int        // One for each pin and each partitionVersion.
}

// partitionVersion is an immutable list of the files of one partition. Snapshots share it, so the cost of a snapshot
// follows the partition count and not the file count.
type partitionVersion struct {
	partition        *part.Partition
	inventoryVersion uint64
	rowDigest        uint64 // Its term of part.Snapshot.RowDigest.
	parts            []*referencedPart
	referenceCount   int
}

// createHandle returns a handle whose reads fail unless path has the content of file. The zero file matches any.
func (s *fileSet) createHandle(path string, file inventory.File) *part.File {
	return s.cache.NewIdentifiedFile(path, file.RowCount, file.Partition, file.AttemptIDSum)
}

func (s *fileSet) openPartLocked(file inventory.File) *referencedPart {
	entry := s.parts[file]
	if entry == nil {
		entry = &referencedPart{file: file}
		s.parts[file] = entry
	}
	if entry.handle == nil {
		entry.handle = s.createHandle(s.getPartPath(file.FileName()), file)
	}
	return entry
}

func (s *fileSet) releasePartLocked(entry *referencedPart) {
	entry.referenceCount--
	if entry.referenceCount > 0 {
		return
	}
	if entry.handle == nil {
		delete(s.parts, entry.file)
	}
	if len(s.retired) > 0 {
		wake(s.removalWakeup)
	}
}

func (s *fileSet) isReferencedLocked(file inventory.File) bool {
	entry := s.parts[file]
	return entry != nil && entry.referenceCount > 0
}

// getHandle takes no reference, so the file can be deleted at any time.
func (s *fileSet) getHandle(file inventory.File) *part.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.openPartLocked(file).handle
}

// isCurrentHandle reports false if file has been moved or replaced since handle was created.
func (s *fileSet) isCurrentHandle(file inventory.File, handle *part.File) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.parts[file]
	return entry != nil && entry.handle == handle
}

func (s *fileSet) closeHandle(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeHandleLocked(name)
}

func (s *fileSet) closeHandleLocked(name string) {
	file, isPart := inventory.ParseFileName(name)
	entry := s.parts[file]
	if !isPart || entry == nil || entry.handle == nil {
		return
	}
	s.logFailure("close a part", entry.handle.Retire())
	entry.handle = nil
	if entry.referenceCount == 0 {
		delete(s.parts, file)
	}
}

func (s *fileSet) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.parts {
		if entry.handle != nil {
			s.logFailure("close a part", entry.handle.Retire())
		}
	}
}

// pin keeps files from being deleted until unpin, and returns their handles. The caller holds the group's mutex
// from its selection of files until pin returns.
func (s *fileSet) pin(files []inventory.File) []*part.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, handles := s.pinLocked(files)
	return handles
}

func (s *fileSet) pinLocked(files []inventory.File) ([]*referencedPart, []*part.File) {
	entries, handles := make([]*referencedPart, len(files)), make([]*part.File, len(files))
	for index, file := range files {
		entry := s.openPartLocked(file)
		entry.referenceCount++
		entries[index], handles[index] = entry, entry.handle
	}
	return entries, handles
}

func (s *fileSet) unpin(files []inventory.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		s.releasePartLocked(s.parts[file])
	}
}

// acquireCachedPartition returns a reference to the cached version of a partition, or nil unless that has inventoryVersion.
func (s *fileSet) acquireCachedPartition(partitionID string, inventoryVersion uint64) *partitionVersion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cached := s.partitions[partitionID]
	if cached == nil || cached.inventoryVersion != inventoryVersion {
		return nil
	}
	cached.referenceCount++
	return cached
}

// createPartition returns the only reference to a new version, which pins files.
func (s *fileSet) createPartition(partitionID string, files []inventory.File) *partitionVersion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, handles := s.pinLocked(files)
	return &partitionVersion{partition: part.NewPartition(partitionID, handles), rowDigest: computeRowDigest(files), parts: entries, referenceCount: 1}
}

// computeRowDigest hashes the identity that a merge of files would have. files is sorted, not empty, and of one partition.
func computeRowDigest(files []inventory.File) uint64 {
	merged := files[len(files)-1]
	merged.Min, merged.Level = files[0].Min, 0
	for _, file := range files[:len(files)-1] {
		merged.RowCount += file.RowCount
		merged.AttemptIDSum += file.AttemptIDSum
	}
	return xxh3.HashString(merged.FileName())
}

func (s *fileSet) cachePartition(version *partitionVersion, inventoryVersion uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictPartitionLocked(version.partition.ID)
	version.inventoryVersion = inventoryVersion
	version.referenceCount++
	s.partitions[version.partition.ID] = version
}

func (s *fileSet) evictPartitionLocked(partitionID string) {
	if cached := s.partitions[partitionID]; cached != nil {
		delete(s.partitions, partitionID)
		s.releasePartitionLocked(cached)
	}
}

// releasePartitions releases the references in versions that are not nil, and sets them to nil.
func (s *fileSet) releasePartitions(versions []*partitionVersion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, version := range versions {
		if version != nil {
			s.releasePartitionLocked(version)
		}
	}
	clear(versions)
}

func (s *fileSet) releasePartitionLocked(version *partitionVersion) {
	version.referenceCount--
	if version.referenceCount == 0 {
		for _, entry := range version.parts {
			s.releasePartLocked(entry)
		}
	}
}

// retireFiles schedules the deletion of names from the parts directory.
func (s *fileSet) retireFiles(names []string) {
	if len(names) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		file, isPart := inventory.ParseFileName(name)
		if !isPart {
			file = inventory.File{}
		} else if s.isReferencedLocked(file) {
			s.evictPartitionLocked(file.Partition)
		}
		s.retired[name] = file
	}
	wake(s.removalWakeup)
}

// cancelRetirement keeps runRemovals away from name. The file may have been deleted already.
func (s *fileSet) cancelRetirement(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.retired, name)
}

func (s *fileSet) isRetired(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isRetired := s.retired[name]
	return isRetired
}

// pinRetained pins and returns the retired files that still have references.
func (s *fileSet) pinRetained() (files []inventory.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.retired {
		if s.isReferencedLocked(file) {
			files = append(files, file)
		}
	}
	s.pinLocked(files)
	return files
}

// runRemovals deletes the retired files that have no references.
func (s *fileSet) runRemovals(ctx context.Context) {
	for {
		select {
		case <-s.removalWakeup:
		case <-ctx.Done():
			return
		}
		s.removeRetiredFiles(ctx)
	}
}

func (s *fileSet) removeRetiredFiles(ctx context.Context) {
	stagedNames := map[manifest.Ticket][]string{}
	for _, name := range s.listRemovable() {
		if staged, isStaged := inventory.ParseStagedFileName(name); isStaged {
			stagedNames[staged.Ticket] = append(stagedNames[staged.Ticket], name)
		} else if ctx.Err() == nil {
			s.removeRetiredFile(name)
		}
	}
	for ticket, names := range stagedNames {
		if ctx.Err() == nil {
			s.removeRetiredTicket(ticket, names)
		}
	}
}

func (s *fileSet) removeRetiredFile(name string) {
	if path := s.moveRemovable(name); path != "" {
		s.logFailure("remove a part", s.fs.Remove(path))
	}
}

func (s *fileSet) listRemovable() (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, file := range s.retired {
		if !s.isReferencedLocked(file) {
			names = append(names, name)
		}
	}
	return names
}

// moveRemovable frees name by a rename, so that the slow unlink needs no mutex. It returns the new path, or "" if
// the file is in use again.
func (s *fileSet) moveRemovable(name string) (path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file, isRetired := s.retired[name]; !isRetired || s.isReferencedLocked(file) {
		return ""
	}
	s.closeHandleLocked(name)
	delete(s.retired, name)
	path = s.createTemporaryPath()
	s.logFailure("remove a part", s.fs.Rename(s.getPartPath(name), path))
	return path
}

// installFile renames temporaryPath to name in the parts directory. An existing file of that name has the same
// rows, and is kept instead if queries can have it open. One without a handle can be corrupt, after a failed detach.
func (s *fileSet) installFile(temporaryPath, name string) error {
	s.mutex.Lock()
	delete(s.retired, name)
	file, _ := inventory.ParseFileName(name)
	hasHandle := s.parts[file] != nil && s.parts[file].handle != nil
	if _, err := s.fs.Stat(s.getPartPath(name)); err == nil && hasHandle {
		s.mutex.Unlock()
		s.logFailure("remove a temporary file", s.fs.Remove(temporaryPath))
		return nil
	}
	defer s.mutex.Unlock()
	s.closeHandleLocked(name)
	return s.fs.Rename(temporaryPath, s.getPartPath(name))
}
