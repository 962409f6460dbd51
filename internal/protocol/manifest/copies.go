package manifest

import (
	"strconv"
	"strings"
)

// copyPrefix begins the ID of the partition into which REPLACE PARTITION copies rows. See schema.Replacements. No partition key gives such an ID.
const copyPrefix = "copy-"

// MakeCopyPartition returns the ID under which the replacement at a table version stores its rows of the partition targetID.
func MakeCopyPartition(version uint64, targetID string) string {
	return copyPrefix + strconv.FormatUint(version, 10) + "-" + targetID
}

// GetCopyVersion returns the version in an ID from MakeCopyPartition, or 0 for any other ID.
func GetCopyVersion(id string) uint64 {
	rest, isCopy := strings.CutPrefix(id, copyPrefix)
	if !isCopy {
		return 0
	}
	number, _, _ := strings.Cut(rest, "-")
	version, _ := strconv.ParseUint(number, 10, 64)
	return version
}

// TrimCopyPrefix returns the target of an ID from MakeCopyPartition, and any other ID unchanged.
func TrimCopyPrefix(id string) string {
	if rest, isCopy := strings.CutPrefix(id, copyPrefix); isCopy {
		_, id, _ = strings.Cut(rest, "-")
	}
	return id
}

// SelectsPartition reports whether a statement for the partition selectedID, or for all if that is empty, concerns the partition id.
func SelectsPartition(selectedID, id string) bool {
	return selectedID == "" || selectedID == id || selectedID == TrimCopyPrefix(id)
}
