package replica

import (
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partstore"
)

// MeasureParts returns the bytes of the attached parts that this replica has in a partition, or in all if partitionID is empty. It needs no
// leader, and fails if the replica answers no reads.
func (h *Host) MeasureParts(tableUUID, partitionID string) (sizeBytes uint64, _ error) {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return 0, err
	}
	var versions []*partstore.PartitionVersion
	g.readState(func() {
		if _, err = g.machine.GetReadableIndex(); err == nil {
			versions = g.acquirePartitions(g.machine.Manifest().Index(), false)
		}
	})
	defer g.files.ReleasePartitions(versions)
	for _, version := range versions {
		for index := 0; manifest.CoversPartition(partitionID, version.Partition.ID) && index < len(version.Partition.Files); index++ {
			sizeBytes += version.Partition.Files[index].GetSize()
		}
	}
	return sizeBytes, err
}
