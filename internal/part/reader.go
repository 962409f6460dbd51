package part

import (
	"slices"

	"lodestone.example/lodestone/internal/codec"
	"lodestone.example/lodestone/internal/column"
	"lodestone.example/lodestone/internal/errcode"
	"lodestone.example/lodestone/internal/schema"
)

// Reader decodes granules of any part of one table. It is not safe for concurrent use: each worker has one.
type Reader struct {
	table    *schema.Table
	defaults schema.Defaults
	columns  map[schema.ColumnID]*columnReader
	// inputs reads the columns that a default expression needs, so that this reader's results stay valid.
	inputs *Reader

	decoder          codec.Decoder
	blockBuffer      []byte
	dictionaryBuffer []byte
}

// columnReader is a Reader's state for one column.
type columnReader struct {
	schema.Column
	buffer column.Vector

	// The position of the column in storedSchema.columns, or -1.
	storedSchema *storedSchema
	storedIndex  int

	// The dictionary of the column in dictionarySegment.
	dictionarySegment *Segment
	dictionary        *codec.Dictionary

	// The latest result of Read, if resultSegment is not nil.
	resultSegment *Segment
	resultGranule int
	result        column.Vector
}

// NewReader returns a reader. defaults computes the columns that a part lacks; nil gives the type's default.
func NewReader(table *schema.Table, defaults schema.Defaults) *Reader {
	return &Reader{table: table, defaults: defaults, columns: map[schema.ColumnID]*columnReader{}}
}

// getColumn returns the state for id, with storedIndex set for segment.
func (r *Reader) getColumn(segment *Segment, id schema.ColumnID) (*columnReader, error) {
	c := r.columns[id]
	if c == nil {
		definition := &insertColumn
		if id != InsertColumnID {
			if definition = r.table.FindColumnByID(id); definition == nil {
				return nil, errcode.New(errcode.LogicalError, "table %s has no column with ID %d", r.table.Name, id)
			}
		}
		c = &columnReader{Column: *definition, buffer: codec.NewVector(definition.Type)}
		r.columns[id] = c
	}
	if c.storedSchema != segment.schema {
		index, isStored := segment.schema.indexByID[id]
		if !isStored {
			index = -1
		} else if storedType := segment.schema.columns[index].Type; !haveSameLayout(column.NewVector(storedType), c.buffer) {
			return nil, errcode.New(errcode.TypeMismatch, "part %s stores column %s as %s, expected %s", segment.path, c.Name, storedType, c.Type)
		}
		c.storedSchema, c.storedIndex = segment.schema, index
	}
	return c, nil
}

// Read returns one column of one granule. The vector is read-only, and valid until the reader is asked for other
// rows of the same id. A string column is a *column.Strings or a *column.Dictionary.
func (r *Reader) Read(segment *Segment, granule int, id schema.ColumnID) (column.Vector, error) {
	return r.ReadRows(segment, granule, id, nil)
}

// ReadRows is like Read, but unless rows is nil it returns only those rows of the granule, in that order, and
// decompresses only their strings.
func (r *Reader) ReadRows(segment *Segment, granule int, id schema.ColumnID, rows []uint32) (column.Vector, error) {
	c, err := r.getColumn(segment, id)
	if err != nil {
		return nil, err
	}
	if rows == nil && c.resultSegment == segment && c.resultGranule == granule {
		return c.result, nil
	}
	if c.storedIndex >= 0 && c.dictionarySegment != segment {
		if c.dictionary, err = r.loadDictionary(segment, c.storedIndex); err != nil {
			c.dictionarySegment = nil
			return nil, err
		}
		c.dictionarySegment = segment
	}
	c.resultSegment, c.buffer = nil, codec.ResetVector(c.buffer)
	r.decoder.BeginColumn(c.dictionary)
	if err := r.appendGranule(c.buffer, c, segment, granule, codec.Selection{End: segment.GetRowCount(granule), Rows: rows}); err != nil {
		return nil, err
	}
	if c.result = simplifyDictionary(c.buffer); rows == nil {
		c.resultSegment, c.resultGranule = segment, granule
	}
	return c.result, nil
}

// simplifyDictionary returns the values of a dictionary whose codes are 0, 1, 2 and so on.
func simplifyDictionary(vector column.Vector) column.Vector {
	dictionary, ok := vector.(*column.Dictionary)
	if !ok || dictionary.Values.Len() != dictionary.Len() {
		return vector
	}
	for row, code := range dictionary.Codes {
		if int(code) != row {
			return vector
		}
	}
	return dictionary.Values
}

// loadDictionary returns the cached dictionary of a stored column, or nil if the column has no strings.
func (r *Reader) loadDictionary(segment *Segment, storedIndex int) (*codec.Dictionary, error) {
	location := segment.locateBlock(storedIndex, dictionaryGranule)
	if location.sizeBytes == 0 {
		return nil, nil
	}
	return loadCached(cacheKey{segment.file, location.offset}, func() (*codec.Dictionary, int, error) {
		var buffer []byte
		dictionary, err := r.readDictionary(&buffer, segment, storedIndex)
		if err != nil {
			return nil, 0, err
		}
		return dictionary, cap(buffer) + dictionary.SizeBytes(), nil
	})
}

// readDictionary is loadDictionary without the cache. The result refers to buffer.
func (r *Reader) readDictionary(buffer *[]byte, segment *Segment, storedIndex int) (*codec.Dictionary, error) {
	location := segment.locateBlock(storedIndex, dictionaryGranule)
	if location.sizeBytes == 0 {
		return nil, nil
	}
	var err error
	if *buffer, err = segment.file.getSource().readBlock(*buffer, location, segment.salt); err != nil {
		return nil, err
	}
	dictionary, err := r.decoder.ParseDictionary(*buffer, segment.schema.columns[storedIndex].Type)
	if err != nil {
		return nil, NewCorruptionError(segment.path, "dictionary at offset %d: %w", location.offset, err)
	}
	return dictionary, nil
}

// appendGranule appends the selected rows to output. The decoder must have the column's dictionary.
func (r *Reader) appendGranule(output column.Vector, c *columnReader, segment *Segment, granule int, selection codec.Selection) error {
	if c.storedIndex < 0 {
		return r.appendDefaults(output, c, segment, granule, selection)
	}
	location := segment.locateBlock(c.storedIndex, granule)
	var err error
	if r.blockBuffer, err = segment.file.getSource().readBlock(r.blockBuffer, location, segment.salt); err != nil {
		return err
	}
	block := codec.Block{Data: r.blockBuffer, RowCount: segment.GetRowCount(granule), MaximumBytes: segment.granules[granule].SizeBytes}
	if err := r.decoder.AppendBlock(output, block, selection); err != nil {
		return NewCorruptionError(segment.path, "block at offset %d: %w", location.offset, err)
	}
	return nil
}

// appendDefaults appends the selected rows of a column that the part lacks.
func (r *Reader) appendDefaults(output column.Vector, c *columnReader, segment *Segment, granule int, selection codec.Selection) error {
	values, err := r.computeDefaults(c, segment, granule)
	if err != nil {
		return err
	}
	if selection.Rows != nil {
		values, selection.Start, selection.End = values.Gather(selection.Rows), 0, len(selection.Rows)
	}
	output.AppendRange(values, selection.Start, selection.End)
	return nil
}

func (r *Reader) computeDefaults(c *columnReader, segment *Segment, granule int) (column.Vector, error) {
	rowCount := segment.GetRowCount(granule)
	if r.defaults == nil || c.ID == InsertColumnID {
		values := column.NewVector(c.Type)
		column.AppendDefaults(values, c.Type, rowCount)
		return values, nil
	}
	if r.inputs == nil {
		r.inputs = NewReader(r.table, r.defaults)
	}
	var inputs []column.Vector
	for _, id := range r.defaults.GetDependencies(c.ID) {
		input, err := r.inputs.Read(segment, granule, id)
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, input)
	}
	values, err := r.defaults.ComputeDefault(c.ID, inputs, rowCount)
	if err != nil {
		return nil, err
	}
	return values, checkVector(c.Column, values, rowCount)
}

// Span is rows [Start, End) of a part.
type Span struct {
	File       *File
	Start, End uint64
}

// visitSegments calls visit with each segment that the span overlaps, and the rows of the overlap.
func (s Span) visitSegments(visit func(segment *Segment, start, end int) error) error {
	loaded, err := s.File.loadFooter()
	if err != nil {
		return err
	}
	if s.Start > s.End || s.End > loaded.summary.RowCount {
		return errcode.New(errcode.LogicalError, "rows %d to %d are outside part %s of %d rows", s.Start, s.End, s.File.path, loaded.summary.RowCount)
	}
	for index := loaded.findSegment(s.Start); s.Start < s.End; index++ {
		segment, err := s.File.loadSegment(loaded, index)
		if err != nil {
			return err
		}
		entry := loaded.segments[index]
		end := min(s.End, entry.firstRow+uint64(entry.rowCount))
		if err := visit(segment, int(s.Start-entry.firstRow), int(end-entry.firstRow)); err != nil {
			return err
		}
		s.Start = end
	}
	return nil
}

// KeepCompressed returns the vector in which a merge collects column id of spans, for AppendSpan and
// Writer.WriteSegment only. That is vector itself, which is empty, or a form of it whose strings stay compressed.
func (r *Reader) KeepCompressed(vector column.Vector, id schema.ColumnID, spans []Span) (column.Vector, error) {
	dictionary, ok := vector.(*column.Dictionary)
	if !ok || slices.Contains(r.table.SortKey, id) {
		return vector, nil
	}
	var census codec.SymbolCensus
	isAlwaysStored := true
	for _, span := range spans {
		err := span.visitSegments(func(segment *Segment, start, end int) error {
			c, err := r.getColumn(segment, id)
			if err != nil || c.storedIndex < 0 {
				isAlwaysStored = false
				return err
			}
			var data []byte
			if location := segment.locateBlock(c.storedIndex, dictionaryGranule); location.sizeBytes >= codec.MinimumSymbolDictionaryBytes {
				r.dictionaryBuffer, err = segment.file.getSource().readBlock(r.dictionaryBuffer, location, segment.salt)
				data = r.dictionaryBuffer
			}
			census.Add(data, end-start)
			return err
		})
		if err != nil || !isAlwaysStored {
			return vector, err
		}
	}
	return census.WrapVector(dictionary, codec.ModelKey{Table: r.table.UUID, Column: uint32(id)}), nil
}

// AppendSpan appends one column of span to output, which comes from codec.NewVector or KeepCompressed. It serves
// merges, which read each row once, and so leaves dictionaries out of the cache.
func (r *Reader) AppendSpan(output column.Vector, id schema.ColumnID, span Span) error {
	return span.visitSegments(func(segment *Segment, start, end int) error {
		c, err := r.getColumn(segment, id)
		if err != nil {
			return err
		}
		if c.storedIndex >= 0 {
			dictionary, err := r.readDictionary(&r.dictionaryBuffer, segment, c.storedIndex)
			if err != nil {
				return err
			}
			r.decoder.BeginColumn(dictionary)
		}
		for granule := 0; end > 0 && err == nil; granule++ {
			rowCount := segment.GetRowCount(granule)
			if start < rowCount {
				err = r.appendGranule(output, c, segment, granule, codec.Selection{Start: max(start, 0), End: min(end, rowCount)})
			}
			start, end = start-rowCount, end-rowCount
		}
		return err
	})
}
