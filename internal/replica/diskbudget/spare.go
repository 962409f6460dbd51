package diskbudget

// Temporary files leave inserts one in spareDivisor bytes of the disk, and at most maxInsertHeadroomBytes.
const (
	spareDivisor           = 20
	maxInsertHeadroomBytes = 4 << 30
)

// GetSpareBytes returns the free space that the temporary files of queries may share, or 0 if it is unknown or the inodes are short.
func (b *Budget) GetSpareBytes() int64 {
	usage, err := b.fs.GetDiskUsage(b.directory)
	inodes, inodeError := b.getInodeUsage()
	if err != nil || inodeError != nil || inodes.FreeCount < inodes.getKeptCount(true) {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	keptBytes := GetReservedBytes(usage.TotalBytes) + min(usage.TotalBytes/spareDivisor, maxInsertHeadroomBytes) + b.reservedBytes
	return int64(usage.AvailBytes - min(usage.AvailBytes, keptBytes))
}

// SetSpaceReclaimer sets a function that deletes temporary files. It is called before an insert is refused for lack of space.
func (b *Budget) SetSpaceReclaimer(reclaimSpace func()) { b.reclaimSpace.Store(&reclaimSpace) }

// Reserve is ReserveFiles for one file.
func (b *Budget) Reserve(sizeBytes uint64, isInsert bool) (*Reservation, error) {
	return b.ReserveFiles(sizeBytes, 1, isInsert)
}

// ReserveFiles claims sizeBytes of free space and fileCount inodes, for an insert at the cost of temporary files. The caller must release the reservation.
func (b *Budget) ReserveFiles(sizeBytes uint64, fileCount int, isInsert bool) (*Reservation, error) {
	reservation := &Reservation{budget: b, isInsert: isInsert}
	if err := reservation.extend(sizeBytes, uint64(fileCount)); err != nil {
		return nil, err
	}
	return reservation, nil
}

func (r *Reservation) extend(sizeBytes, inodeCount uint64) error {
	err := r.claimFreeSpace(sizeBytes, inodeCount)
	if reclaimSpace := r.budget.reclaimSpace.Load(); err != nil && r.isInsert && reclaimSpace != nil {
		(*reclaimSpace)()
		return r.claimFreeSpace(sizeBytes, inodeCount)
	}
	return err
}
