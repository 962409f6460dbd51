package diskbudget

import (
	"io/fs"
	"syscall"
)

// Free inodes are kept in the same two tiers as bytes. A vote of the catalog, a flush of the journal and a start each create files.
const (
	journalReserveInodes = 4096
	mergeReserveInodes   = 12288
)

// InodeUsage describes the inodes of a file system. TotalCount is 0 if it has no limit, as on Btrfs.
type InodeUsage struct{ FreeCount, TotalCount uint64 }

// GetLocalInodeUsage returns the usage of the operating system's file system at directory.
func GetLocalInodeUsage(directory string) (InodeUsage, error) {
	var status syscall.Statfs_t
	if err := syscall.Statfs(directory, &status); err != nil {
		return InodeUsage{}, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return InodeUsage{FreeCount: status.Ffree, TotalCount: status.Files}, nil
}

// getKeptCount returns the free inodes that an insert, or else a merge or a fetch, may not use.
func (u InodeUsage) getKeptCount(isInsert bool) uint64 {
	keptCount := min(journalReserveInodes, u.TotalCount/reserveDivisor)
	if isInsert {
		keptCount += min(mergeReserveInodes, u.TotalCount/reserveDivisor)
	}
	return keptCount
}

func (b *Budget) getInodeUsage() (InodeUsage, error) {
	if b.GetInodeUsage == nil {
		return InodeUsage{}, nil
	}
	return b.GetInodeUsage(b.directory)
}
