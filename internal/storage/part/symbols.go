package part

import (
	"io"

	"lodestone.example/lodestone.git/internal/storage/codec"
)

// minimumOfferingBytes is the size of a part below which OfferSymbolTables costs more than it can save.
const minimumOfferingBytes = 128 << 10

// OfferSymbolTables lets this process build with the symbol tables of a verified part from another node. A merge
// keeps strings compressed only for the sources that have one table. An error is ignored: it affects only that.
func OfferSymbolTables(r io.ReaderAt, sizeBytes int64) {
	if sizeBytes < minimumOfferingBytes {
		return
	}
	s := source{reader: r}
	f, err := s.readFooter(sizeBytes)
	if err != nil || len(f.segments) == 0 {
		return
	}
	segment, err := s.readSegment(f, 0)
	if err != nil {
		return
	}
	var data []byte
	for index, stored := range f.schema.columns {
		if !stored.Type.Kind.IsString() {
			continue
		}
		if data, err = s.readSymbolTable(data, segment, index); err == nil {
			codec.OfferSymbolTable(codec.ModelKey{Table: f.summary.TableUUID, Column: uint32(stored.ID)}, data)
		}
	}
}

// readSymbolTable reads the start of a column's dictionary into the capacity of buffer, or nothing if it is too small
// for a useful symbol table. The bytes are not checked, so they may serve only to choose a table for encoding.
func (s source) readSymbolTable(buffer []byte, segment *Segment, storedIndex int) ([]byte, error) {
	location := segment.locateBlock(storedIndex, dictionaryGranule)
	if location.sizeBytes < codec.MinimumSymbolDictionaryBytes {
		return buffer[:0], nil
	}
	return s.readBytes(buffer, extent{location.offset, min(location.sizeBytes, codec.MaximumSymbolTableBytes)})
}
