package inventory

import (
	"cmp"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/identity"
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
	// isInexact says that an insert is known only by the range of a file that extends beyond source. Source can then
	// hold another attempt, such as one that was voided and repeated.
	isInexact bool
}

// NewExtraction returns an extraction without inserts, or false if source can hold no rows of requested.
func NewExtraction(source File, requested RequestedRange) (*Extraction, bool) {
	return &Extraction{source: source, requested: requested, target: File{Partition: source.Partition, Min: math.MaxUint64}},
		requested.Range.Overlaps(source.Partition, source.Min, source.Max)
}

// AddInsert takes one insert of the source if state expects it in the missing part, and reports whether it did.
// indexed holds the records about its block ID.
func (e *Extraction) AddInsert(state *manifest.Manifest, indexed []manifest.BlockWrite, insert manifest.BlockIdentity, rowCount, attemptIDSum uint64) bool {
	_, existing := identity.Decide(state, manifest.Block{BlockIdentity: insert}, indexed)
	existing = slices.DeleteFunc(existing, func(rows manifest.Range) bool { return rows.Partition != e.source.Partition })
	if len(existing) == 0 {
		return false
	}
	rows := slices.MinFunc(existing, func(a, b manifest.Range) int { return cmp.Compare(a.Max-a.Min, b.Max-b.Min) })
	// An epoch after that of the source has logged another attempt under the same block ID.
	index, epoch := rows.Min, state.GetEpoch(rows.Min)
	if epoch > e.source.Epoch || !rows.Overlaps(e.source.Partition, e.source.Min, e.source.Max) || !e.requested.Range.Overlaps(rows.Partition, index, index) {
		return false
	}
	partition := state.Partitions[rows.Partition]
	start, _ := partition.FindParts(index, index) // Existing rows lie within one part.
	e.expected = partition.Parts[start]
	e.isForeign = !slices.ContainsFunc(state.Epochs, func(first manifest.Position) bool { return first.Epoch == e.source.Epoch })
	if lastEpoch := state.GetEpoch(rows.Max); e.source.Min <= rows.Min && rows.Max <= e.source.Max && lastEpoch <= e.source.Epoch {
		index, epoch = rows.Max, lastEpoch
	} else {
		e.isInexact = true
	}
	target := &e.target
	target.RowCount, target.AttemptIDSum, target.Min = target.RowCount+rowCount, target.AttemptIDSum+attemptIDSum, min(target.Min, rows.Min)
	if index > target.Max {
		target.Max, target.Epoch = index, epoch
	}
	return true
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
	// The range of several inserts can span one that the source lacks, and only the complete sum excludes that.
	mustComplete := target.Min < target.Max || e.isForeign || e.isInexact || target.GetRange() == e.requested.Range
	return target, target.Max != 0 && !e.requested.isHeld(target) && (!mustComplete || sum == e.expected.AttemptIDSum)
}

func (w RequestedRange) isHeld(file File) bool {
	return slices.ContainsFunc(w.Held, func(held File) bool { return held.Min <= file.Min && file.Max <= held.Max })
}
