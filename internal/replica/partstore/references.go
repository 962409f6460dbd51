package partstore

import (
	"cmp"
	"context"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partpack"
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
	// Each retired part is in retained while it has references, and otherwise in removable, which can also have others.
	retained  map[*referencedPart]bool
	removable []*referencedPart
	// retiredNames has the other files that wait for their deletion, such as staged ones.
	retiredNames  map[string]bool
	removalWakeup chan struct{}
}

type referencedPart struct {
	file           inventory.File
	handle         *part.File // Nil after the file has left the parts directory.
	referenceCount int        // One for each pin and each PartitionVersion.
	isRetired      bool       // It waits for its deletion.
	packHint       partpack.Hint
	*partpack.FS
}

// ReadPacked implements part.Overlay.
func (p *referencedPart) ReadPacked() (data []byte, isPacked bool, err error) {
	return p.FS.ReadPacked(p.file, &p.packHint)
}

// CreateHandle returns a handle whose reads fail unless path has the content of file. The zero file matches any.
func (s *Store) CreateHandle(path string, file inventory.File) *part.File {
	return s.createHandle(path, file, pathOverlay{s.packs})
}

// pathOverlay finds a packed part only by the path of its handle.
type pathOverlay struct{ *partpack.FS }

func (pathOverlay) ReadPacked() (data []byte, isPacked bool, err error) { return nil, false, nil }

func (s *Store) createHandle(path string, file inventory.File, overlay part.Overlay) *part.File {
	handle := s.Cache.NewIdentifiedFile(path, file.RowCount, file.Partition, file.AttemptIDSum)
	handle.SetOverlay(overlay)
	handle.SetDeleteVersion(file.DeleteVersion)
	return handle
}

func (s *Store) ensurePartLocked(file inventory.File) *referencedPart {
	entry := s.parts[file]
	if entry == nil {
		entry = &referencedPart{file: file, FS: s.packs}
		s.parts[file] = entry
	}
	return entry
}

func (s *Store) openPartLocked(file inventory.File) *referencedPart {
	entry := s.ensurePartLocked(file)
	if entry.handle == nil {
		entry.handle = s.createHandle(s.GetPartPath(file.FileName()), file, entry)
	}
	return entry
}

func (s *Store) forgetIfUnusedLocked(entry *referencedPart) {
	if entry.referenceCount == 0 && entry.handle == nil && !entry.isRetired {
		delete(s.parts, entry.file)
	}
}

func (s *Store) releasePartLocked(entry *referencedPart) {
	if entry.referenceCount--; entry.referenceCount == 0 && entry.isRetired {
		s.scheduleRemovalLocked(entry)
	}
	s.forgetIfUnusedLocked(entry)
}

// scheduleRemovalLocked takes a retired part.
func (s *Store) scheduleRemovalLocked(entry *referencedPart) {
	if entry.referenceCount > 0 {
		s.retained[entry] = true
		return
	}
	delete(s.retained, entry)
	if s.removable = append(s.removable, entry); len(s.removable) == 1 {
		wait.Wake(s.removalWakeup)
	}
}

// cancelRemovalLocked takes a part that is in use again or deleted, or nil.
func (s *Store) cancelRemovalLocked(entry *referencedPart) {
	if entry != nil && entry.isRetired {
		entry.isRetired = false
		delete(s.retained, entry)
		s.forgetIfUnusedLocked(entry)
	}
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
	file, isPart := inventory.ParseFileName(name)
	entry := s.parts[file]
	if !isPart || entry == nil {
		return nil
	}
	handle := entry.handle
	entry.handle = nil
	s.forgetIfUnusedLocked(entry)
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

// pinLocked needs no lookup for a file of known, whose entries are referenced and in the order of files.
func (s *Store) pinLocked(files []inventory.File, known []*referencedPart) ([]*referencedPart, []*part.File) {
	entries, handles := make([]*referencedPart, len(files)), make([]*part.File, len(files))
	for index, file := range files {
		var entry *referencedPart
		for len(known) > 0 && known[0].file.Min < file.Min {
			known = known[1:]
		}
		if len(known) > 0 && known[0].handle != nil && known[0].file == file {
			entry = known[0]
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
			s.retiredNames[name] = true
			continue
		}
		entry := s.ensurePartLocked(file)
		entry.isRetired = true
		if s.scheduleRemovalLocked(entry); entry.referenceCount > 0 {
			s.evictPartitionLocked(file.Partition)
		}
	}
	wait.Wake(s.removalWakeup)
}

// Activate gives a staged file the name of its part.
func (s *Store) Activate(activation inventory.Activation) error {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	// Only a rename replaces an earlier file of that name. Beside a packed part it would stay, without an owner.
	isReplacement := s.IsRetired(activation.File)
	if isReplacement {
		activation.IsTicketLogged = false
	}
	// A packed part gets its handle now, and not under the group's mutex from the next snapshot.
	err := s.packs.Activate(activation, func() *partpack.Hint {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return &s.openPartLocked(activation.File).packHint
	})
	if err == nil && isReplacement {
		s.reclaimName(activation.File)
	}
	return err
}

// reclaimName cancels the deletion or the move of file, which is in use again. The caller holds renameMutex.
func (s *Store) reclaimName(file inventory.File) {
	s.cleanups.cancel(s.GetPartPath(file.FileName()))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancelRemovalLocked(s.parts[file])
}

// IsRetired reports whether file waits for its deletion, or for the repeat of its move to the detached directory.
func (s *Store) IsRetired(file inventory.File) bool {
	if !s.cleanups.isEmpty() && s.cleanups.find(s.GetPartPath(file.FileName())) != nil {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.parts[file]
	return entry != nil && entry.isRetired
}

// PinRetained pins and returns the retired files that still have references.
func (s *Store) PinRetained() (files []inventory.File) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for entry := range s.retained {
		files = append(files, entry.file)
	}
	s.pinLocked(files, nil)
	return files
}

// RunRemovals deletes the retired files that have no references, compacts the packs, and repeats the cleanups that have failed.
func (s *Store) RunRemovals(ctx context.Context) {
	var retryDue <-chan time.Time
	var retryError error
	for compactionDue, compactionError := s.compactDuePacks(ctx); ; {
		if retryDue == nil && (retryError != nil || !s.cleanups.isEmpty()) {
			retryDue = time.After(cleanupRetryDelay)
		}
		select {
		case <-s.removalWakeup:
			if s.removeRetiredFiles(ctx); compactionDue == nil {
				compactionDue = time.After(compactionDelay)
			}
			continue
		case <-compactionDue:
			compactionDue, compactionError = s.compactDuePacks(ctx)
		case <-retryDue:
			retryDue, retryError = nil, s.RetryCleanups()
		case <-ctx.Done():
			return
		}
		s.OnCleanup(cmp.Or(retryError, compactionError))
	}
}

func (s *Store) removeRetiredFiles(ctx context.Context) {
	s.mutex.Lock()
	entries, names := s.removable, s.retiredNames
	s.removable, s.retiredNames = nil, map[string]bool{}
	s.mutex.Unlock()
	for _, entry := range entries {
		if ctx.Err() == nil {
			s.removeFile(func() string { return s.moveRetiredPart(entry) })
		}
	}
	stagedNames := map[manifest.Ticket][]string{}
	for name := range names {
		if staged, isStaged := inventory.ParseStagedFileName(name); isStaged {
			stagedNames[staged.Ticket] = append(stagedNames[staged.Ticket], name)
		} else if ctx.Err() == nil {
			s.removeRetiredName(name)
		}
	}
	for ticket, names := range stagedNames {
		if ctx.Err() == nil {
			s.removeRetiredTicket(ticket, names)
		}
	}
}

// removeFile deletes the file at the path that move returns, unless that is empty. move frees a name by a rename, so that the
// slow unlink does not need renameMutex.
func (s *Store) removeFile(move func() string) {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.renameMutex.Lock()
	path := move()
	if s.renameMutex.Unlock(); path != "" {
		s.recycleOrRemove(path)
	}
}

func (s *Store) removeRetiredName(name string) {
	s.removeFile(func() string {
		if isPacked, err := s.packs.RemovePacked(s.GetPartPath(name)); isPacked {
			s.LogFailure("remove a part", err)
			return ""
		}
		return s.moveToTemporaryPath(name)
	})
}

// moveToTemporaryPath returns "" unless it has moved the file.
func (s *Store) moveToTemporaryPath(name string) (path string) {
	path = s.CreateTemporaryPath()
	if err := s.FS.Rename(s.GetPartPath(name), path); err != nil {
		// A rename can need a new block of the directory, and an unlink does not.
		s.recordRemoval(s.GetPartPath(name), s.FS.Remove(s.GetPartPath(name)))
		return ""
	}
	return path
}

// moveRetiredPart returns "" if the file is in use again or was packed.
func (s *Store) moveRetiredPart(entry *referencedPart) (path string) {
	s.mutex.Lock()
	if !entry.isRetired || entry.referenceCount > 0 {
		if entry.isRetired {
			s.scheduleRemovalLocked(entry)
		}
		s.mutex.Unlock()
		return ""
	}
	handle := entry.handle
	entry.handle = nil
	s.mutex.Unlock()
	s.closeHandles(handle)
	isPacked, err := s.packs.RemovePackedFile(entry.file, &entry.packHint)
	if s.LogFailure("remove a part", err); !isPacked {
		path = s.moveToTemporaryPath(entry.file.FileName())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cancelRemovalLocked(entry)
	return path
}

// InstallFile renames temporaryPath to name in the parts directory. An existing file of that name has the same
// rows, and is kept instead if queries can have it open. One without a handle can be corrupt, after a failed detach.
// After an error, both files still have their owners.
func (s *Store) InstallFile(temporaryPath, name string) error {
	s.renameMutex.Lock()
	_, statError := s.FS.Stat(s.GetPartPath(name))
	file, _ := inventory.ParseFileName(name)
	s.mutex.Lock()
	isKept := statError == nil && s.parts[file] != nil && s.parts[file].handle != nil
	s.mutex.Unlock()
	if isKept {
		s.reclaimName(file)
		s.renameMutex.Unlock()
		s.LogFailure("remove a temporary file", s.FS.Remove(temporaryPath))
		return nil
	}
	defer s.renameMutex.Unlock()
	if err := s.FS.Rename(temporaryPath, s.GetPartPath(name)); err != nil {
		return err
	}
	s.reclaimName(file)
	s.closeHandles(s.takeHandle(name)) // A handle that was created until the rename can read the earlier file.
	return nil
}
