package replication

import (
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The registry's checkpoint and the names of part files have no block IDs. A replica that takes its history from them,
// or from a leader that did, reads the IDs from the files once it holds them all. Until then it deduplicates nothing.

// IndexRange is the log indexes in (After, Through].
type IndexRange struct {
	_              struct{} `cbor:",toarray"`
	After, Through uint64
}

func (r IndexRange) isEmpty() bool { return r.After >= r.Through }

func (r IndexRange) overlaps(blocks manifest.Range) bool {
	return !r.isEmpty() && blocks.Min <= r.Through && r.After < blocks.Max
}

// join returns the smallest range that contains both.
func (r IndexRange) join(other IndexRange) IndexRange {
	switch {
	case r.isEmpty():
		return other
	case other.isEmpty():
		return r
	}
	return IndexRange{After: min(r.After, other.After), Through: max(r.Through, other.Through)}
}

type indexingState struct {
	task
	request    *IndexRequest         // The running one, unless the history has changed under it.
	inspection *inventory.Inspection // Of the present parts, while the manifest needs one.
}

// markUnindexed records that the block ID index can lack the inserts of indexes, and discards the work in progress.
func (g *Group) markUnindexed(indexes IndexRange) {
	g.state.Unindexed, g.journal.isDirty = g.state.Unindexed.join(indexes), true
	g.indexing.request, g.indexing.inspection = nil, nil
}

// getRangeToIndex returns the indexes whose files have to be read.
func (g *Group) getRangeToIndex() IndexRange {
	if g.manifest.NeedsInspection() && g.indexing.inspection == nil {
		return IndexRange{Through: g.manifest.Index()}
	}
	return g.state.Unindexed
}

// countMissing counts the parts within indexes that the replica lacks.
func (g *Group) countMissing(indexes IndexRange) (partCount int) {
	for part := range g.inventory.IterateMissing {
		if indexes.overlaps(part.GetRange()) {
			partCount++
		}
	}
	return partCount
}

func (g *Group) startIndexing() {
	indexes := g.getRangeToIndex()
	if indexes.isEmpty() || !g.isCaughtUp() || g.countMissing(indexes) > 0 || !g.indexing.start(g.clock.Elapsed) {
		return
	}
	request := &IndexRequest{
		Clock: g.manifest.InsertClock, Epoch: max(g.manifest.Head.Position.Epoch, g.manifest.RebuiltIn), NeedsRepeated: g.manifest.NeedsInspection(),
	}
	for _, id := range g.inventory.ListPartitions() {
		served, _ := g.inventory.GetServed(id)
		for _, file := range served {
			if indexes.overlaps(file.GetRange()) {
				request.Files = append(request.Files, file)
			}
		}
	}
	g.indexing.request, g.actions.IndexFiles = request, request
}

// HandleFilesIndexed ends Actions.IndexFiles.
func (g *Group) HandleFilesIndexed(request *IndexRequest, inspection *inventory.Inspection, err error) {
	g.indexing.finish(g.clock.Elapsed, err)
	if err != nil || g.indexing.request != request {
		return
	}
	g.state.Unindexed, g.journal.isDirty, g.indexing.request = IndexRange{}, true, nil
	g.inventory.InvalidateStaged()
	if request.NeedsRepeated {
		g.indexing.inspection = inspection
	}
}

func (g *Group) refuseUnindexed() Reply {
	if partCount := g.countMissing(g.state.Unindexed); partCount > 0 {
		return refuseTransiently(errcode.TableIsReadOnly, "a retry could be counted twice, because the block IDs of %d parts are only in files "+
			"that the leader lacks; if no replica supplies them, `lodestone restore --dry-run` lists the rows that --void-missing would give up", partCount)
	}
	if err := g.indexing.lastError; err != nil {
		return refuse(errcode.TableIsReadOnly, "the block IDs could not be read from the part files: %v", err)
	}
	return refuseTransiently(errcode.TableIsReadOnly, "the leader is reading the block IDs from the part files")
}

// getSurvivorRange returns the indexes of the survivors. A record that was read from the voided part's file counts no
// longer, so theirs are read again.
func getSurvivorRange(void manifest.Void) IndexRange {
	if len(void.Survivors) == 0 {
		return IndexRange{}
	}
	return IndexRange{After: void.Survivors[0].Min - 1, Through: void.Survivors[len(void.Survivors)-1].Max}
}

// IsIndexedThrough reports whether position is applied, and the block ID index has every insert up to it.
func (g *Group) IsIndexedThrough(position manifest.Position) bool {
	return g.manifest.Contains(position) && g.state.Unindexed.isEmpty()
}
