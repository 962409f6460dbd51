package partstore

import (
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// PartitionVersion is an immutable list of the files of one partition. Snapshots share it, so the cost of a snapshot
// follows the partition count and not the file count.
type PartitionVersion struct {
	Partition        *part.Partition
	inventoryVersion uint64
	RowDigest        uint64 // Its term of part.Snapshot.RowDigest.
	parts            []*referencedPart
	referenceCount   int
	isCached         bool
}

// AcquireCachedPartition returns a reference to the cached version of a partition, or nil unless that has inventoryVersion.
func (s *Store) AcquireCachedPartition(partitionID string, inventoryVersion uint64) *PartitionVersion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cached := s.partitions[partitionID]
	if cached == nil || cached.inventoryVersion != inventoryVersion {
		return nil
	}
	cached.referenceCount++
	return cached
}

// ReacquirePartitions returns a reference to each of previous that is still cached and has the inventory version of its
// index, and nil for the other indexes of inventoryVersions. It needs no lookup.
func (s *Store) ReacquirePartitions(previous []*PartitionVersion, inventoryVersions []uint64) []*PartitionVersion {
	versions := make([]*PartitionVersion, len(inventoryVersions))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, version := range previous[:min(len(previous), len(versions))] {
		if version != nil && version.isCached && version.inventoryVersion == inventoryVersions[index] {
			versions[index] = version
			version.referenceCount++
		}
	}
	return versions
}

// CreatePartition returns the only reference to a new version, which pins files.
func (s *Store) CreatePartition(partitionID string, files []inventory.File) *PartitionVersion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var known []*referencedPart // Inserts only append, so most files are those of the cached version.
	if cached := s.partitions[partitionID]; cached != nil {
		known = cached.parts
	}
	entries, handles := s.pinLocked(files, known)
	return &PartitionVersion{Partition: part.NewPartition(partitionID, handles), RowDigest: computeRowDigest(files), parts: entries, referenceCount: 1}
}

// computeRowDigest hashes the identity that a merge of files would have. files is sorted, not empty, and of one partition.
func computeRowDigest(files []inventory.File) uint64 {
	merged := files[len(files)-1]
	merged.Min, merged.Level, merged.DeleteVersion = files[0].Min, 0, 0
	for _, file := range files[:len(files)-1] {
		merged.RowCount += file.RowCount
		merged.AttemptIDSum += file.AttemptIDSum
	}
	return xxh3.HashString(merged.FileName())
}

// CachePartition makes version the one that AcquireCachedPartition returns at inventoryVersion.
func (s *Store) CachePartition(version *PartitionVersion, inventoryVersion uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictPartitionLocked(version.Partition.ID)
	version.inventoryVersion, version.isCached = inventoryVersion, true
	version.referenceCount++
	s.partitions[version.Partition.ID] = version
}

func (s *Store) evictPartitionLocked(partitionID string) {
	if cached := s.partitions[partitionID]; cached != nil {
		delete(s.partitions, partitionID)
		cached.isCached = false
		s.releasePartitionLocked(cached)
	}
}

// ReleasePartitions releases the references in versions that are not nil, and sets them to nil.
func (s *Store) ReleasePartitions(versions []*PartitionVersion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, version := range versions {
		if version != nil {
			s.releasePartitionLocked(version)
		}
	}
	clear(versions)
}

func (s *Store) releasePartitionLocked(version *PartitionVersion) {
	version.referenceCount--
	if version.referenceCount == 0 {
		for _, entry := range version.parts {
			s.releasePartLocked(entry)
		}
	}
}
