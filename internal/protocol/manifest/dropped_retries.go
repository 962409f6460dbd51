package manifest

import "slices"

// A drop spares detached rows, and so can remove a retry while the first attempt survives in a file that awaits salvage.
// Every other drop of the retry also drops that file.

// IsDetachedAtLastDrop reports whether partition was dropped, and was detached when that last happened.
func (t *Table) IsDetachedAtLastDrop(partition string) bool {
	hasDrop := false
	for _, operation := range slices.Backward(t.Operations) {
		switch {
		case !operation.AffectsRows(partition):
		case operation.Kind == DropPartition:
			hasDrop = true
		case hasDrop:
			return operation.Kind == DetachPartition
		}
	}
	return false
}
