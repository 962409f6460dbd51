package replica

import (
	"path"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

// PostponeRepair delays each fetch of the part at filePath by an hour.
func (h *Host) PostponeRepair(tableUUID, filePath string) {
	file, _ := inventory.ParseFileName(path.Base(filePath))
	overlapping := inventory.File{Partition: file.Partition, Min: file.Min, Max: file.Max} // The loss of file keeps this record.
	g := h.findGroup(tableUUID)
	g.runLocked(func() { g.repairBackoff.recordLoss(overlapping, time.Now().Add(time.Hour)) })
}
