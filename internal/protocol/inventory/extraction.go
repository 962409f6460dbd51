package inventory

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Extraction selects the inserts that a missing part needs from a file that matches no expected part. A merge
// that the adopted history lacks can have joined expected parts with each other or with abandoned rows, and its
// file can then hold the only copy of several.
type Extraction struct {
	source, target File
	requested      RequestedRange
	expected       manifest.Part // The missing part.
	// isForeign says that the history lacks the epoch of source, which can then hold other attempts under the same block IDs.
	isForeign bool
}

// NewExtraction returns an extraction without inserts, or false if source can hold no rows of requested.
func NewExtraction(source File, requested RequestedRange) (*Extraction, bool) {
	return &Extraction{source: source, requested: requested, target: File{Partition: source.Partition, Min: math.MaxUint64}},
		requested.Range.Overlaps(source.Partition, source.Min, source.Max)
}

// AddInsert takes one insert of the source if state expects it in the missing part, and reports whether it did.
// indexed holds the records about its block ID.
func (e *Extraction) AddInsert(state *manifest.Manifest, indexed []manifest.BlockWrite, identity manifest.BlockIdentity, rowCount, attemptIDSum uint64) bool {
	_, existing := state.Deduplicate(manifest.Block{BlockIdentity: identity}, indexed, nil)
	for _, rows := range existing {
		// An epoch after that of the source has logged another attempt under the same block ID.
		index, epoch := rows.Min, state.GetEpoch(rows.Min)
		if epoch > e.source.Epoch || !rows.Overlaps(e.source.Partition, e.source.Min, e.source.Max) || !e.requested.Range.Overlaps(rows.Partition, index, index) {
			continue
		}
		partition := state.Partitions[rows.Partition]
		if partition == nil {
			continue
		}
		start, end := partition.FindParts(index, index)
		if start == end {
			continue // The part has been removed since it was requested.
		}
		e.expected = partition.Parts[start]
		e.isForeign = !slices.ContainsFunc(state.Epochs, func(first manifest.Position) bool { return first.Epoch == e.source.Epoch })
		target := &e.target
		target.RowCount, target.AttemptIDSum, target.Min = target.RowCount+rowCount, target.AttemptIDSum+attemptIDSum, min(target.Min, rows.Min)
		if index > target.Max {
			target.Max, target.Epoch = index, epoch
		}
		return true
	}
	return false
}

// GetTarget returns the file that the selected inserts form, or false if it would add nothing to the replica.
func (e *Extraction) GetTarget() (File, bool) {
	target := e.target
	if target.Min < target.Max {
		target.Level = 1
	}
	sum := target.AttemptIDSum
	for _, held := range e.requested.Held {
		if held.Max < target.Min || target.Max < held.Min {
			sum += held.AttemptIDSum
		}
	}
	mustComplete := e.isForeign || target.GetRange() == e.requested.Range
	return target, target.Max != 0 && !e.requested.isHeld(target) && (!mustComplete || sum == e.expected.AttemptIDSum)
}

func (w RequestedRange) isHeld(file File) bool {
	return slices.ContainsFunc(w.Held, func(held File) bool { return held.Min <= file.Min && file.Max <= held.Max })
}
