package diskbudget

import "github.com/cockroachdb/pebble/v2/vfs"

// This file has the space for the deliveries of the insert queue. Reads of their table wait for them, and they free the space
// of the queue, so they must work on disks that refuse inserts. So must the archives of views, for which drops wait.

// ReserveForDelivery is ReserveFiles for delivered parts. They stay, so they leave merges half of their tier.
func (b *Budget) ReserveForDelivery(sizeBytes uint64, fileCount int) (*Reservation, error) {
	usage, err := b.fs.GetDiskUsage(b.directory)
	if err != nil {
		return nil, err
	}
	keptBytes := min(mergeReserveBytes, usage.TotalBytes/reserveDivisor) / 2
	reservation, err := b.ReserveFiles(sizeBytes+keptBytes, fileCount, false)
	if err == nil {
		reservation.consumeBytes(keptBytes)
	}
	return reservation, err
}

// deliveryFile is a temporary file whose writes fail once they would use the space that merges may not.
type deliveryFile struct {
	vfs.File
	budget *Budget
}

// WrapDeliveryFile is WrapInsertFile for the temporary file of a delivery.
func (b *Budget) WrapDeliveryFile(file vfs.File) vfs.File { return deliveryFile{File: file, budget: b} }

func (f deliveryFile) Write(data []byte) (int, error) {
	reservation, err := f.budget.Reserve(uint64(len(data)), false)
	if err != nil {
		return 0, err
	}
	defer reservation.Release()
	return f.File.Write(data)
}
