// Package replay decides which inserts of salvaged part files are written, in ClassifyInsert, and how those and the inserts of a
// backup are offered to a group again, under their block IDs. It performs no I/O.
package replay

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// The limits of one batch, which becomes one log entry. A share is the rows of one insert in one partition.
const (
	maxBatchShares = 2000
	maxBatchFiles  = 1000
	maxBatchRows   = 20_000_000
)

// Insert is one insert record of a File.
type Insert struct {
	Block        manifest.Block
	RowCount     uint64
	TableVersion uint64
	AttemptID    uint64
	ClockSeconds uint32 // 0 if the record has no clock.
	// SourceVersion and IsCounted are those of part.Insert.
	SourceVersion uint64
	IsCounted     bool
}

// GetOriginalVersion returns the table version of the insert before any replay.
func (i Insert) GetOriginalVersion() uint64 { return cmp.Or(i.SourceVersion, i.TableVersion) }

// File is a part file. Its inserts were merged while they were visible, so DDL has treated them all alike.
type File struct {
	Name      string
	Partition string
	Inserts   []Insert // The records that are in memory.
	// ScanInserts visits all records, always in the same order. ScannedVersion is their highest table version.
	ScanInserts    func(visit func(Insert) error) error
	ScannedVersion uint64
	MaxIndex       uint64         // The last block number, or 0 if Name has none.
	Epoch          manifest.Epoch // Of the entry at MaxIndex.
	Evidence       Evidence
	IsLateCommit   bool // See the function of that name.
	// LacksDelete says that the file precedes a delete which a replay cannot apply. See deletion.ErrConditionErased.
	LacksDelete bool
	// MayHaveAbandonedDelete says that a replay writes only the rows that such a delete has left. See deletion.ErrAbandoned.
	MayHaveAbandonedDelete bool
	// OffsetCheck, if not nil, lets an operator replay its batches whose offsets no rows have.
	OffsetCheck *stream.OffsetCheck
	HoldReason  Reason // Under which salvage has kept the file before, if it has.
}

// GetVersion returns the highest table version among the inserts.
func (f *File) GetVersion() (version uint64) {
	for _, insert := range f.Inserts {
		version = max(version, insert.TableVersion)
	}
	return max(version, f.ScannedVersion)
}

// GetVisibility returns that of the rows. They count as dropped if format version 1 has not kept every later operation.
func (f *File) GetVisibility(table *manifest.Table) manifest.Visibility {
	if f.GetVersion() < table.OperationsAfter {
		return manifest.Dropped
	}
	return table.GetVisibility(f.Partition, f.GetVersion())
}

// Batch is the client inserts of one log entry. Each stays whole across its partitions.
type Batch struct {
	Blocks []manifest.Block
	// Sources holds, for each block, one file for each of its partitions.
	Sources [][]*File
	// SourceSeconds holds the manifest.Block.SourceSeconds of each of Blocks, unless they are renumbered.
	SourceSeconds map[manifest.Block]uint32
	// MinTableVersions holds the lowest table version among the records of each of Blocks, unless they are renumbered.
	MinTableVersions map[manifest.Block]uint64
	// IsRenumbered says that the generations of Blocks are the window.RenumberGeneration of those in Sources.
	IsRenumbered bool
	records      [][]Insert // Parallel to Sources.
}

// OfferBlock returns b.Blocks[index] as the leader receives it. table has the drops that apply to the files, and is nil for a backup.
func (b *Batch) OfferBlock(index int, table *manifest.Table) manifest.Block {
	block := b.Blocks[index]
	block.IsReplayed = b.IsReplayed(index) || block.HasContentID() && b.precedesDelete(index, table)
	if block.IsFromFile = !block.Stream.IsZero(); block.IsFromFile {
		source := b.Sources[index][0]
		block.SourcePosition = manifest.Position{Epoch: source.Epoch, Index: source.MaxIndex}
		block.CheckedPosition = source.OffsetCheck.GetCheckedPosition(block.Stream)
		block.IsPartial = !b.GetCandidate(index, manifest.Verdict{}).isWhole(table)
	}
	return block
}

// RenumberBlocks returns a batch with every share of the blocks that have the given indexes. Each share has an attempt ID, and
// so a generation, of its own: a load can have any subset of the partitions.
func (b *Batch) RenumberBlocks(blockIndexes []int) Batch {
	renumbered, indexes := Batch{IsRenumbered: true}, map[manifest.Block]int{}
	for _, blockIndex := range blockIndexes {
		for offset, file := range b.Sources[blockIndex] {
			block := b.Blocks[blockIndex]
			block.Generation = window.RenumberGeneration(block.Generation, b.records[blockIndex][offset].AttemptID)
			index, isKnown := indexes[block]
			if !isKnown {
				index, indexes[block] = len(renumbered.Blocks), len(renumbered.Blocks)
				renumbered.Blocks, renumbered.Sources = append(renumbered.Blocks, block), append(renumbered.Sources, nil)
			}
			renumbered.Sources[index] = append(renumbered.Sources[index], file)
		}
	}
	return renumbered
}

// PlanBatches groups the inserts of files.
func PlanBatches(files []*File) (batches []Batch) {
	var all Batch
	var rowCounts []uint64
	indexes, sourceSeconds, minTableVersions := map[manifest.Block]int{}, map[manifest.Block]uint32{}, map[manifest.Block]uint64{}
	for _, file := range files {
		for _, insert := range file.Inserts {
			index, isKnown := indexes[insert.Block]
			if !isKnown {
				index, indexes[insert.Block] = len(all.Blocks), len(all.Blocks)
				all.Blocks, all.Sources, rowCounts = append(all.Blocks, insert.Block), append(all.Sources, nil), append(rowCounts, 0)
				all.records = append(all.records, nil)
			}
			sourceSeconds[insert.Block] = max(sourceSeconds[insert.Block], cmp.Or(insert.ClockSeconds, math.MaxUint32))
			if !isKnown || insert.TableVersion < minTableVersions[insert.Block] {
				minTableVersions[insert.Block] = insert.TableVersion
			}
			// A merged part and its source can both be here, and so can two attempts.
			hasPartition := slices.ContainsFunc(all.Sources[index], func(other *File) bool { return other.Partition == file.Partition })
			if !hasPartition && len(all.Sources[index]) < int(insert.Block.PartitionCount) {
				all.Sources[index], all.records[index] = append(all.Sources[index], file), append(all.records[index], insert)
				rowCounts[index] += insert.RowCount
			}
		}
	}
	for start := 0; start < len(all.Blocks); {
		end := start + countFittingBlocks(all.Blocks[start:], all.Sources[start:], rowCounts[start:])
		batches, start = append(batches, Batch{
			Blocks: all.Blocks[start:end], Sources: all.Sources[start:end], SourceSeconds: sourceSeconds, records: all.records[start:end],
			MinTableVersions: minTableVersions,
		}), end
	}
	return batches
}

// countFittingBlocks also ends a batch before a repeated ID or offset, because one reservation decides each once.
func countFittingBlocks(blocks []manifest.Block, sources [][]*File, rowCounts []uint64) int {
	files, hasID := map[*File]bool{}, map[manifest.Block]bool{}
	var rowCount uint64
	shareCount, claims := 0, stream.Claims{}
	for count := range sources {
		for _, file := range sources[count] {
			files[file] = true
		}
		rowCount, shareCount = rowCount+rowCounts[count], shareCount+len(sources[count])
		id := manifest.Block{ID: blocks[count].ID, BlockIdentity: manifest.BlockIdentity{Generation: blocks[count].Generation}}
		if hasID[id] || !blocks[count].Stream.IsZero() && !claims.Take(blocks[count].Stream) || count > 0 && (shareCount > maxBatchShares || len(files) > maxBatchFiles || rowCount > maxBatchRows) {
			return count
		}
		hasID[id] = true
	}
	return len(sources)
}

// Part is the content of one part to build.
type Part struct {
	Partition string
	Blocks    []int // Indexes into Batch.Blocks.
	Sources   []*File
	// unwritten maps each selected insert to the file that supplies it.
	unwritten    map[manifest.Block]*File
	isRenumbered bool
	generations  map[uint64]uint32 // Those that the leader has chosen, by origin ID.
	isCounted    map[manifest.Block]bool
}

// IsCounted reports whether the views of the table have the rows of block in the part already.
func (p *Part) IsCounted(block manifest.Block) bool { return p.isCounted[block] }

// GetGeneration returns the generation that an insert record of a source has in the part.
func (p *Part) GetGeneration(generation uint32, attemptID, originID uint64) uint32 {
	if originID != 0 {
		return p.generations[originID]
	}
	if p.isRenumbered {
		return window.RenumberGeneration(generation, attemptID)
	}
	return generation
}

// PlanParts returns one part for each partition of the selected rows, in order.
func (b *Batch) PlanParts(selections []insertion.Selection) (parts []*Part) {
	partitions := map[string]*Part{}
	for _, selection := range selections {
		for _, file := range b.Sources[selection.Block] {
			if slices.Contains(selection.SavedPartitions, file.Partition) {
				continue
			}
			if partitions[file.Partition] == nil {
				partitions[file.Partition] = &Part{
					Partition: file.Partition, unwritten: map[manifest.Block]*File{}, isRenumbered: b.IsRenumbered, generations: map[uint64]uint32{},
					isCounted: map[manifest.Block]bool{},
				}
			}
			part := partitions[file.Partition]
			part.Blocks, part.unwritten[b.Blocks[selection.Block]] = append(part.Blocks, selection.Block), file
			part.generations[selection.OriginID] = selection.Generation
			part.isCounted[b.Blocks[selection.Block]] = slices.Contains(selection.CountedPartitions, file.Partition)
			if !slices.Contains(part.Sources, file) {
				part.Sources = append(part.Sources, file)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(partitions)) {
		parts = append(parts, partitions[id])
	}
	return parts
}

// TakeInsert reports whether the part gets the rows of block from the source with the given index. It is true at most
// once for a block.
func (p *Part) TakeInsert(sourceIndex int, block manifest.Block) bool {
	isTaken := p.unwritten[block] == p.Sources[sourceIndex]
	if isTaken {
		delete(p.unwritten, block)
	}
	return isTaken
}
