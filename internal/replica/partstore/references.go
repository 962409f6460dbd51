package partstore

import (
	"context"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// fileReferences decides when the files of a Store are deleted: a file that the inventory has retired is deleted
// when its reference count is 0.
type fileReferences struct {
	// removalMutex is held from the rename of a retired file until its unlink or recycling. It precedes renameMutex.
	removalMutex sync.Mutex
	// renameMutex is held during each rename that frees or reuses the name of a retired file. It precedes mutex.
	renameMutex sync.Mutex
	// mutex guards the maps and their values. It is taken under the group's mutex, so no disk call runs under it.
	mutex      sync.Mutex
	parts      map[inventory.File]*referencedPart
	partitions map[string]*PartitionVersion // The latest version by partition ID, which has a reference for this map.
	// retired has the names that wait for their deletion. The value is zero for a staged file.
	retired       map[string]inventory.File
	removalWakeup chan struct{}
}

type referencedPart struct {
	file           inventory.File
	handle         *part.File // Nil after the file has left the parts directory.
	referenceCount int        // One for each pin and each PartitionVersion.
}

// CreateHandle returns a handle whose reads fail unless path has the content of file. The zero file matches any.
func (s *Store) CreateHandle(path string, file inventory.File) *part.File {
	handle := s.Cache.NewIdentifiedFile(path, file.RowCount, file.Partition, file.AttemptIDSum)
	handle.SetOverlay(s.packs)
	handle.SetDeleteVersion(file.DeleteVersion)
	return handle
}

func (s *Store) openPartLocked(file inventory.File) *referencedPart {
	entry := s.parts[file]
	if entry == nil {
		entry = &referencedPart{file: file}
		s.parts[file] = entry
	}
	if entry.handle == nil {
		entry.handle = s.CreateHandle(s.GetPartPath(file.FileName()), file)
	}
	return entry
}

func (s *Store) releasePartLocked(entry *referencedPart) {
	entry.referenceCount--
	if entry.referenceCount > 0 {
		return
	}
	if entry.handle == nil {
		delete(s.parts, entry.file)
	}
	if len(s.retired) > 0 {
		wait.Wake(s.removalWakeup)
	}
}

func (s *Store) isReferencedLocked(file inventory.File) bool {
	entry := s.parts[file]
	return entry != nil && entry.referenceCount > 0
}

// GetHandle takes no reference, so the file can be deleted at any time.
func (s *Store) GetHandle(file inventory.File) *part.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.openPartLocked(file).handle
}

// IsCurrentHandle reports false if file has been moved or replaced since handle was created.
func (s *Store) IsCurrentHandle(file inventory.File, handle *part.File) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.parts[file]
	return entry != nil && entry.handle == handle
}

// takeHandle ends the use of the handle of a file that leaves the parts directory, and returns that or nil. It makes no disk call.
func (s *Store) takeHandle(name string) *part.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.takeHandleLocked(name)
}

func (s *Store) takeHandleLocked(name string) (handle *part.File) {
	file, isPart := inventory.ParseFileName(name)
	entry := s.parts[file]
	if !isPart || entry == nil {
		return nil
	}
	handle, entry.handle = entry.handle, nil
	if entry.referenceCount == 0 {
		delete(s.parts, file)
	}
	return handle
}

// closeHandles ignores those that are nil.
func (s *Store) closeHandles(handles ...*part.File) {
	for _, handle := range handles {
		if handle != nil {
			s.LogFailure("close a part", handle.Retire())
		}
	}
}

// Close closes all handles.
func (s *Store) Close() {
	s.RemoveRecycledFiles()
	var handles []*part.File
	s.mutex.Lock()
	for _, entry := range s.parts {
		handles = append(handles, entry.handle)
	}
	s.mutex.Unlock()
	s.closeHandles(handles...)
	s.LogFailure("close the packs", s.packs.Close())
}

// Pin keeps files from being deleted until Unpin, and returns their handles. The caller holds the group's mutex
// from its selection of files until Pin returns.
func (s *Store) Pin(files []inventory.File) []*part.File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, handles := s.pinLocked(files, nil)
	return handles
}

// pinLocked needs no lookup for a file that known, whose entries are referenced, has at the same index.
func (s *Store) pinLocked(files []inventory.File, known []*referencedPart) ([]*referencedPart, []*part.File) {
	entries, handles := make([]*referencedPart, len(files)), make([]*part.File, len(files))
	for index, file := range files {
		var entry *referencedPart
		if index < len(known) && known[index].handle != nil && known[index].file == file {
			entry = known[index]
		} else {
			entry = s.openPartLocked(file)
		}
		entry.referenceCount++
		entries[index], handles[index] = entry, entry.handle
	}
	return entries, handles
}

// Unpin releases the references of Pin.
func (s *Store) Unpin(files []inventory.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		s.releasePartLocked(s.parts[file])
	}
}

// RetireFiles schedules the deletion of names from the parts directory.
func (s *Store) RetireFiles(names []string) {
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
	wait.Wake(s.removalWakeup)
}

// Activate gives a staged file the name of its part.
func (s *Store) Activate(activation inventory.Activation) error {
	name := activation.File.FileName()
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	s.mutex.Lock()
	delete(s.retired, name)
	s.mutex.Unlock()
	return s.packs.Activate(activation, s.GetPartPath(activation.Staged.FileName()), name)
}

// IsRetired reports whether name waits for its deletion.
func (s *Store) IsRetired(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isRetired := s.retired[name]
	return isRetired
}

// PinRetained pins and returns the retired files that still have references.
func (s *Store) PinRetained() (files []inventory.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.retired {
		if s.isReferencedLocked(file) {
			files = append(files, file)
		}
	}
	s.pinLocked(files, nil)
	return files
}

// RunRemovals deletes the retired files that have no references.
func (s *Store) RunRemovals(ctx context.Context) {
	for compactionDue := s.compactDuePacks(ctx); ; {
		select {
		case <-s.removalWakeup:
			if s.removeRetiredFiles(ctx); compactionDue == nil {
				compactionDue = time.After(compactionDelay)
			}
		case <-compactionDue:
			compactionDue = s.compactDuePacks(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) removeRetiredFiles(ctx context.Context) {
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

func (s *Store) removeRetiredFile(name string) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	if path := s.moveRemovable(name); path != "" {
		s.recycleOrRemove(path)
	}
}

func (s *Store) listRemovable() (names []string) {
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
// the file is in use again or was packed.
func (s *Store) moveRemovable(name string) (path string) {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	s.mutex.Lock()
	if file, isRetired := s.retired[name]; !isRetired || s.isReferencedLocked(file) {
		s.mutex.Unlock()
		return ""
	}
	handle := s.takeHandleLocked(name)
	s.mutex.Unlock()
	s.closeHandles(handle)
	isPacked, err := s.packs.RemovePacked(s.GetPartPath(name))
	if !isPacked {
		path = s.CreateTemporaryPath()
		err = s.FS.Rename(s.GetPartPath(name), path)
	}
	s.LogFailure("remove a part", err)
	s.mutex.Lock()
	delete(s.retired, name)
	s.mutex.Unlock()
	return path
}

// InstallFile renames temporaryPath to name in the parts directory. An existing file of that name has the same
// rows, and is kept instead if queries can have it open. One without a handle can be corrupt, after a failed detach.
func (s *Store) InstallFile(temporaryPath, name string) error {
	s.renameMutex.Lock()
	_, statError := s.FS.Stat(s.GetPartPath(name))
	file, _ := inventory.ParseFileName(name)
	s.mutex.Lock()
	delete(s.retired, name)
	isKept := statError == nil && s.parts[file] != nil && s.parts[file].handle != nil
	s.mutex.Unlock()
	if isKept {
		s.renameMutex.Unlock()
		s.LogFailure("remove a temporary file", s.FS.Remove(temporaryPath))
		return nil
	}
	defer s.renameMutex.Unlock()
	// A handle that is created until the rename can read the earlier file, so it must not outlive that.
	defer func() { s.closeHandles(s.takeHandle(name)) }()
	return s.FS.Rename(temporaryPath, s.GetPartPath(name))
}
