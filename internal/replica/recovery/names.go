package recovery

import (
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

// reasonPrefix precedes a replay.Reason in the name of a file in the detached directory.
const reasonPrefix = "salvage-"

// ReasonPending is the reason that system.detached_parts shows for the files in the salvage directory.
const ReasonPending = reasonPrefix + "pending"

// FormatReason returns the prefix of the names of the detached files that salvage keeps for reason.
func FormatReason(reason replay.Reason) string { return reasonPrefix + string(reason) }

// splitName parses the name of a file in the salvage or detached directory. reason is empty unless salvage has detached the file.
func splitName(name string) (reason replay.Reason, formerName string) {
	prefix, formerName, _ := strings.Cut(name, "_")
	if text, hasPrefix := strings.CutPrefix(prefix, reasonPrefix); hasPrefix {
		reason = replay.Reason(text)
	}
	return reason, strings.TrimRight(formerName, ".0123456789") // A second file of one name has a timestamp.
}

// parseSalvageName returns what the name of a salvaged file says about its content, or zero for another name.
func parseSalvageName(name string) inventory.File {
	_, formerName := splitName(name)
	if file, isPart := inventory.ParseFileName(formerName); isPart {
		return file
	}
	if staged, isStaged := inventory.ParseStagedFileName(formerName); isStaged {
		return inventory.File{Partition: staged.Partition, RowCount: staged.RowCount, AttemptIDSum: staged.AttemptIDSum}
	}
	return inventory.File{}
}
