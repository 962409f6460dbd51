package replica

import (
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partstore"
)

// MeasureParts returns the bytes of the parts that this replica's journal expects in a partition, or in all if partitionID is empty. A part
// that it lacks counts with its size at its insert. It needs no leader, and fails while the replica recovers its journal.
func (h *Host) MeasureParts(tableUUID, partitionID string, includesDetached bool) (sizeBytes uint64, _ error) {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return 0, err
	}
	var versions []*partstore.PartitionVersion
	g.readState(func() {
		if g.machine.IsRecovering() {
			err = errcode.New(errcode.TableIsReadOnly, "replica %s is recovering its journal", h.config.NodeName)
			return
		}
		state := g.machine.Manifest()
		for id, partition := range state.Partitions {
			if !manifest.CoversPartition(partitionID, id) {
				continue
			}
			if version := g.acquirePartition(partition, state.Index(), includesDetached); version != nil {
				versions = append(versions, version)
			}
		}
		for part := range g.machine.Inventory().IterateMissing {
			if manifest.CoversPartition(partitionID, part.Partition) && (includesDetached || part.Min > state.Partitions[part.Partition].DetachedThrough) {
				sizeBytes += part.SizeBytes
			}
		}
		for _, entry := range g.machine.ListUnappliedEntries() {
			for index := 0; entry.Insert != nil && index < len(entry.Insert.Parts); index++ {
				if part := entry.Insert.Parts[index]; manifest.CoversPartition(partitionID, part.Partition) {
					sizeBytes += part.SizeBytes
				}
			}
		}
	})
	defer g.files.ReleasePartitions(versions)
	for _, version := range versions {
		for _, file := range version.Partition.Files {
			sizeBytes += file.GetSize()
		}
	}
	return sizeBytes, err
}
