package diskbudget

import "lodestone.example/lodestone.git/internal/foundation/errcode"

// Temporary files and a RESTORE leave inserts one in spareDivisor bytes of the disk, and at most maxInsertHeadroomBytes.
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
	keptBytes := getReserveWithHeadroom(usage.TotalBytes) + b.reservedBytes
	return int64(usage.AvailBytes - min(usage.AvailBytes, keptBytes))
}

func getReserveWithHeadroom(totalBytes uint64) uint64 {
	return GetReservedBytes(totalBytes) + min(totalBytes/spareDivisor, maxInsertHeadroomBytes)
}

// CheckSpaceForRestore fails with errcode.NotEnoughSpace if a restored part of sizeBytes would take the headroom of inserts for good.
// It ignores the space that running merges and transfers use, and deletes temporary files first.
func (b *Budget) CheckSpaceForRestore(sizeBytes uint64) error {
	for reclaimSpace := b.reclaimSpace.Load(); ; reclaimSpace = nil {
		b.mutex.Lock()
		unfinishedBytes := b.unfinishedBytes
		b.mutex.Unlock()
		usage, err := b.fs.GetDiskUsage(b.directory)
		keptBytes := getReserveWithHeadroom(usage.TotalBytes)
		if err != nil || usage.AvailBytes+unfinishedBytes >= keptBytes+sizeBytes {
			return err
		}
		if reclaimSpace == nil {
			return errcode.New(errcode.NotEnoughSpace, "the backup does not fit on the disk of node %s: %d bytes are free, %d are kept for inserts and merges, "+
				"and the next part has %d", b.nodeName, usage.AvailBytes, keptBytes, sizeBytes)
		}
		(*reclaimSpace)()
	}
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
