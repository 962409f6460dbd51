package diskbudget

// Temporary files leave inserts one in spareDivisor bytes of the disk, and at most maxInsertHeadroomBytes.
const (
	spareDivisor           = 20
	maxInsertHeadroomBytes = 4 << 30
)

// GetSpareBytes returns the free space that the temporary files of queries may share, or 0 if it is unknown.
func (b *Budget) GetSpareBytes() int64 {
	usage, err := b.fs.GetDiskUsage(b.directory)
	if err != nil {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	keptBytes := GetReservedBytes(usage.TotalBytes) + min(usage.TotalBytes/spareDivisor, maxInsertHeadroomBytes) + b.reservedBytes
	return int64(usage.AvailBytes - min(usage.AvailBytes, keptBytes))
}

// SetSpaceReclaimer sets a function that deletes temporary files. It is called before an insert is refused for lack of space.
func (b *Budget) SetSpaceReclaimer(reclaimSpace func()) { b.reclaimSpace.Store(&reclaimSpace) }

// Reserve claims sizeBytes of free space, for an insert at the cost of temporary files. The caller must release the reservation.
func (b *Budget) Reserve(sizeBytes uint64, isInsert bool) (*Reservation, error) {
	reservation, err := b.reserveFreeSpace(sizeBytes, isInsert)
	if reclaimSpace := b.reclaimSpace.Load(); err != nil && isInsert && reclaimSpace != nil {
		(*reclaimSpace)()
		return b.reserveFreeSpace(sizeBytes, isInsert)
	}
	return reservation, err
}
