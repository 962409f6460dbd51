package part

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
)

// Verify checks every checksum of the part in r. Together they cover every byte.
func Verify(r io.ReaderAt, size int64) (Summary, error) {
	verified, err := source{reader: r}.verify(size, nil)
	if err != nil {
		return Summary{}, err
	}
	return verified.summary, nil
}

// VerifyBytes is Verify for a part in memory.
func VerifyBytes(data []byte) (Summary, error) {
	verified, err := source{reader: bytes.NewReader(data), content: data}.verify(int64(len(data)), nil)
	if err != nil {
		return Summary{}, err
	}
	return verified.summary, nil
}

// verifier checks the blocks of a part in file order.
type verifier struct {
	source
	throttle func(bytes int) error
	buffer   []byte
	offset   int64 // The end of the checked bytes.
	chain    uint64
	segments []segmentEntry // Those that have been checked.
	// boundaries is the start of Segment.boundaries of the next segment, as far as its writer has checked the blocks.
	boundaries []int64
}

// memoryFile is a reader that can show its content without a copy.
type memoryFile interface {
	// ViewAt returns some of the bytes from offset, or none. They are valid until the next call of any method.
	ViewAt(offset int64) []byte
}

var verifierPool = sync.Pool{New: func() any { return new(verifier) }}

// reset keeps only the buffers.
func (v *verifier) reset() {
	*v = verifier{buffer: v.buffer, segments: v.segments[:0], boundaries: v.boundaries[:0]}
}

func (s source) verify(sizeBytes int64, throttle func(bytes int) error) (*footer, error) {
	v := verifierPool.Get().(*verifier)
	defer verifierPool.Put(v)
	defer v.reset()
	v.source, v.throttle = s, throttle
	v.skipsRanges = true
	return v.checkRest(sizeBytes)
}

// checkRest checks the footer, and all that checkSegments has not.
func (v *verifier) checkRest(sizeBytes int64) (*footer, error) {
	f, err := v.readFooter(sizeBytes)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(v.segments, f.segments[:min(len(v.segments), len(f.segments))]) {
		return nil, NewCorruptionError(v.path, "the footer does not list the %d segments that were written", len(v.segments))
	}
	if err := v.checkSegments(f); err != nil {
		return nil, err
	}
	if v.chain != f.blocksChecksum {
		return nil, NewCorruptionError(v.path, "blocks have checksum %016x, expected %016x", v.chain, f.blocksChecksum)
	}
	return f, nil
}

// checkSegments continues to the end of the last segment of f.
func (v *verifier) checkSegments(f *footer) error {
	if v.offset == 0 {
		if err := v.checkInserts(f); err != nil {
			return err
		}
	}
	if f.isInline() {
		return nil
	}
	for _, entry := range f.segments[len(v.segments):] {
		segment, err := v.readSegment(f, len(v.segments))
		if err != nil {
			return err
		}
		checkedCount := min(len(v.boundaries), len(segment.boundaries))
		if !slices.Equal(v.boundaries, segment.boundaries[:checkedCount]) {
			return NewCorruptionError(v.path, "the index of segment %d does not list the blocks that were written", len(v.segments))
		}
		if err := v.checkBlocks(append(segment.boundaries[checkedCount:], entry.indexExtent.getEnd()), segment.salt); err != nil {
			return err
		}
		v.segments, v.boundaries = append(v.segments, entry), v.boundaries[:0]
	}
	return nil
}

func (v *verifier) checkInserts(f *footer) (err error) {
	v.offset = int64(len(magic))
	if v.buffer, err = v.readBytes(v.buffer, extent{0, v.offset}); err != nil {
		return err
	}
	if !bytes.Equal(v.buffer, []byte(magic)) {
		return NewCorruptionError(v.path, "file starts with %q, expected %q", v.buffer, magic)
	}
	for first := int64(0); first < int64(f.summary.InsertCount) && err == nil; first += insertsPerBlock {
		err = v.checkBlocks([]int64{f.locateInserts(first).getEnd()}, 0)
	}
	return err
}

// SetReadBack follows Begin. The writer then reads its output back from r, unless that is nil, and checks it as Verify does.
// VerifyWritten must follow each segment but the last, and Finish.
func (w *Writer) SetReadBack(r io.ReaderAt) { w.verifier.reader = r }

// verifyColumnBlocks checks the unchecked blocks of the current segment, all of which have been flushed. So neither
// the processor's cache nor that of the file has to hold a whole segment.
func (w *Writer) verifyColumnBlocks() error {
	v := &w.verifier
	if v.reader == nil {
		return nil
	}
	if v.offset == 0 {
		if err := v.checkInserts(&w.footer); err != nil {
			return err
		}
	}
	checkedCount := len(v.boundaries)
	if checkedCount == 0 {
		v.boundaries = append(v.boundaries, w.dataOffset)
	}
	for _, sizeBytes := range w.blockSizes[len(v.boundaries)-1:] {
		v.boundaries = append(v.boundaries, v.boundaries[len(v.boundaries)-1]+int64(sizeBytes))
	}
	return v.checkBlocks(v.boundaries[checkedCount:], w.footer.summary.AttemptIDSum)
}

// VerifyWritten checks all that has been written and not yet read back.
func (w *Writer) VerifyWritten() error {
	if w.verifier.reader == nil || w.footer.schema == nil { // Without a schema, the list of inserts is still open.
		return nil
	}
	if err := w.flush(1); err != nil {
		return err
	}
	if w.footer.summary.SizeBytes == 0 {
		return w.verifier.checkSegments(&w.footer)
	}
	stored, err := w.verifier.checkRest(int64(w.footer.summary.SizeBytes))
	if err == nil && stored.summary != w.footer.summary {
		return NewCorruptionError("", "the footer has summary %+v, expected %+v", stored.summary, w.footer.summary)
	}
	return err
}

// checkBlocks checks the consecutive blocks that end at the given offsets. It combines their reads.
func (v *verifier) checkBlocks(ends []int64, salt uint64) error {
	memory, isInMemory := v.reader.(memoryFile)
	for len(ends) > 0 {
		var data []byte
		count, batchBytes := 1, 256<<10 // Fits into the L2 cache.
		if isInMemory {
			data = memory.ViewAt(v.offset)
			batchBytes = cmp.Or(len(data), batchBytes)
		}
		for count < len(ends) && ends[count]-v.offset <= int64(batchBytes) {
			count++
		}
		batch := extent{v.offset, ends[count-1] - v.offset}
		var err error
		if v.throttle != nil {
			if err = v.throttle(int(batch.sizeBytes)); err != nil {
				return err
			}
		}
		if int64(len(data)) < batch.sizeBytes {
			if v.buffer, err = v.readBytes(v.buffer, batch); err != nil {
				return err
			}
			data = v.buffer
		}
		for _, end := range ends[:count] {
			if block := data[v.offset-batch.offset : end-batch.offset]; len(block) > 0 {
				if _, err := v.checkBlock(block, v.offset, salt); err != nil {
					return err
				}
				v.offset, v.chain = end, chainChecksum(v.chain, getStoredChecksum(block))
			}
		}
		ends = ends[count:]
	}
	return nil
}

// Describe verifies the part in r and writes its summary, columns and inserts as text.
func Describe(w io.Writer, r io.ReaderAt, size int64) error {
	s := source{reader: r}
	f, err := s.verify(size, nil)
	if err != nil {
		return err
	}
	columnBytes, granuleCount := make([]int64, len(f.schema.columns)), 0
	for index := range f.segments {
		segment, err := s.readSegment(f, index)
		if err != nil {
			return err
		}
		granuleCount += segment.GranuleCount()
		for columnIndex := range columnBytes {
			columnBytes[columnIndex] += segment.measureColumn(columnIndex, dictionaryGranule)
		}
	}
	// The table keeps the first write error, and Flush returns it.
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	summary, keyNames := f.summary, make([]string, len(f.schema.sortKey))
	for position, index := range f.schema.sortKey {
		keyNames[position] = f.schema.columns[index].Name
	}
	printLine("format version\t%d", f.version)
	printLine("table\t%s.%s, UUID %s, version %d", f.schema.database, f.schema.table, summary.TableUUID, summary.TableVersion)
	printLine("shard\t%d", summary.Shard)
	printLine("partition\t%q, ID %s", summary.Partition, summary.PartitionID)
	printLine("sort key\t%s", strings.Join(keyNames, ", "))
	printLine("rows\t%d in %d segments and %d granules", summary.GetStoredRowCount(), len(f.segments), granuleCount)
	if summary.DeletedRowCount > 0 {
		printLine("deleted rows\t%d", summary.DeletedRowCount)
	}
	printLine("bytes\t%d, uncompressed %d", summary.SizeBytes, summary.UncompressedBytes)
	printLine("digest\t%016x", summary.AttemptIDSum)
	printLine("checksum\t%016x, all blocks verified", summary.Checksum)
	printLine("\nID\tcolumn\ttype\tbytes\tbytes per row")
	for index, stored := range f.schema.columns {
		printLine("%d\t%s\t%s\t%d\t%.2f", stored.ID, stored.Name, stored.Type, columnBytes[index],
			float64(columnBytes[index])/float64(max(summary.GetStoredRowCount(), 1)))
	}
	printLine("\nblock ID\tcontent hash\tdigest\trows\tpartitions")
	err = s.scanInserts(f, func(insert Insert) error {
		printLine("%x\t%x\t%016x\t%d\t%d", insert.BlockID, insert.ContentHash, insert.AttemptIDSum, insert.RowCount, insert.PartitionCount)
		return nil
	})
	if err != nil {
		return err
	}
	return table.Flush()
}
