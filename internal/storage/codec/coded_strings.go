package codec

import (
	"encoding/binary"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// CodedStrings is a string vector whose values stay compressed with one symbol table. It carries a column from a
// Decoder to an Encoder during a merge, which then hashes and copies a third of the bytes and compresses nothing.
// Only those two can interpret its values.
type CodedStrings struct {
	*column.Dictionary
	model *stringModel
}

const (
	// MinimumSymbolDictionaryBytes is the size below which a dictionary is not worth reading for its symbol table.
	MinimumSymbolDictionaryBytes = 256
	// MaximumSymbolTableBytes bounds the symbol table at the start of a dictionary.
	MaximumSymbolTableBytes = 1 + escapeCode*(1+maximumSymbolBytes) + binary.MaxVarintLen64
)

// SymbolCensus counts the rows that each symbol table covers among the sources of one column.
type SymbolCensus struct {
	rowsByTable map[string]*int
	rowCount    int
}

// Add counts rowCount rows of a String column whose encoded dictionary is dictionaryData, or nil if it was not read.
func (c *SymbolCensus) Add(dictionaryData []byte, rowCount int) {
	if c.rowCount += rowCount; len(dictionaryData) == 0 {
		return
	}
	cursor := NewCursor(dictionaryData)
	tableData := readSymbolTable(&cursor)
	if tableData == nil {
		return
	}
	if c.rowsByTable == nil {
		c.rowsByTable = map[string]*int{}
	}
	if c.rowsByTable[string(tableData)] == nil {
		c.rowsByTable[string(tableData)] = new(int)
	}
	*c.rowsByTable[string(tableData)] += rowCount
}

// WrapVector returns the empty vector as *CodedStrings with the symbol table that covers the most rows, or unchanged
// if most rows have no table. It also offers every table to the encoders of this process.
func (c *SymbolCensus) WrapVector(vector *column.Dictionary, key ModelKey) column.Vector {
	commonData, commonRows, codedRows := "", 0, 0
	for tableData, rowCount := range c.rowsByTable {
		offerSymbols(leafKey{key, 1}, []byte(tableData))
		if codedRows += *rowCount; *rowCount > commonRows {
			commonData, commonRows = tableData, *rowCount
		}
	}
	if codedRows > c.rowCount/2 {
		if model := loadSymbolModel(leafKey{key, 1}, []byte(commonData)); model != nil {
			return &CodedStrings{vector, model}
		}
	}
	return vector
}

// OfferSymbolTable offers the symbol table of a String column to the encoders of this process. dictionaryData is the
// encoded dictionary, or at least its first MaximumSymbolTableBytes.
func OfferSymbolTable(key ModelKey, dictionaryData []byte) {
	cursor := NewCursor(dictionaryData)
	if tableData := readSymbolTable(&cursor); tableData != nil {
		offerSymbols(leafKey{key, 1}, tableData)
	}
}

// estimateExpansion returns the size of the decoded values divided by the size of the codes, at least 1.
func (v *CodedStrings) estimateExpansion() float64 {
	const sampleCodes = 4096
	codes, codeCount, sizeBytes := v.Values.Data, 1, 1
	for index := 0; index < len(codes); index += len(codes)/sampleCodes + 1 {
		codeCount, sizeBytes = codeCount+1, sizeBytes+int(v.model.matcher.table.lengths[codes[index]])
	}
	return max(float64(sizeBytes)/float64(codeCount), 1)
}
