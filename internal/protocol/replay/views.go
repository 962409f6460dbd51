package replay

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// A replay adds a share to the views of its table unless they have counted it. It is held if they must not miss it, or if that is unknown.

// SetViews takes the views of the table from the manifest, which is at h.Table.
func (h *History) SetViews(state *manifest.Manifest) {
	h.Views, h.ClockSeconds = state.Views, state.InsertClock.Seconds
}

// isCovered reports whether a view has to count insert, and no earlier replay has found that it had.
func (h History) isCovered(insert Insert) bool {
	return h.Views.FirstVersion != 0 && insert.GetOriginalVersion() >= h.Views.FirstVersion && !insert.IsCounted
}

// IsObsolete reports whether salvage can set file aside unread: DDL has dropped its rows, and no view can lack them.
func (h History) IsObsolete(file *File) bool {
	return h.IsDropped(file) && (h.Views.FirstVersion == 0 || file.GetVersion() < h.Views.FirstVersion)
}

// isSettled reports whether DDL has dropped share, and no view lacks it.
func (h History) isSettled(share Share, verdict manifest.Verdict) bool {
	return h.IsDropped(share.File) && (!h.isCovered(share.Insert) || slices.Contains(verdict.CountedPartitions, share.File.Partition))
}

// ListSettledPartitions returns the partitions of candidate that no replay writes, because DDL has dropped them and no view lacks them.
func (h History) ListSettledPartitions(candidate Candidate) (ids []string) {
	for _, share := range candidate.Shares {
		if h.isSettled(share, candidate.Verdict) {
			ids = append(ids, share.File.Partition)
		}
	}
	return ids
}

// findViewDoubt returns why a replay of share could leave a view wrong, or the empty reason.
func (h History) findViewDoubt(share Share, verdict manifest.Verdict) Reason {
	if !h.isCovered(share.Insert) || slices.Contains(verdict.CountedPartitions, share.File.Partition) {
		return ""
	}
	version := share.GetOriginalVersion()
	// The clocks of two branches differ by less than the other half of the window.
	mayBeForgotten := version < h.Views.ArchiveVersion && h.ClockSeconds > uint64(share.ClockSeconds)+manifest.CountedWindow.Seconds/2
	switch {
	case verdict.MayBeCounted || version < h.Views.UnknownBelow || mayBeForgotten:
		return Counted
	case h.IsDropped(share.File) || h.Table.HasDeleteAfter(share.File.Partition, share.TableVersion):
		return Uncounted
	}
	return ""
}
