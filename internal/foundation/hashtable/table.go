// Package hashtable numbers distinct keys: it maps rows of key vectors to dense IDs, for GROUP BY,
// DISTINCT, LIMIT BY and joins.
//
// A block of keys takes the cheapest of these paths:
//
//  1. Keys that repeat in long runs, as a prefix of the sort key does, are looked up once for each run.
//     Two 32-bit keys with few distinct values are looked up once for each pair of values.
//  2. Each key is packed into 64-bit words. A string or a nested value is first interned to 32 bits, and
//     a dictionary is interned once for each code in use.
//  3. A small packed key indexes an array. Any other probes an open-addressing table.
//
// Floats are equal if their bits are. NULL is a key like any other.
package hashtable

import (
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// NotFound is the ID that Finder.Find gives to an absent key.
const NotFound = math.MaxUint32

// Table assigns IDs from 0 to distinct keys, in the order of their first occurrence.
type Table struct {
	layout keyLayout
	words  wordTable
	// singleString is set if the key is one interned column. Its interned IDs are then the IDs of the table.
	singleString *stringTable

	scratch      packScratch
	runs         runFinder
	pairs        pairCache
	gatheredKeys []column.Vector
	assignment   Assignment
}

// New returns an empty table for keys of the given types. Without types, all rows have ID 0.
func New(types []*column.Type) *Table {
	t := &Table{layout: newKeyLayout(types)}
	t.words.width = t.layout.wordCount
	if len(types) == 1 && !types[0].Nullable {
		t.singleString = t.layout.columns[0].strings
	}
	return t
}

// Len returns the number of distinct keys. A table without key columns always has one.
func (t *Table) Len() int {
	switch {
	case len(t.layout.columns) == 0:
		return 1
	case t.singleString != nil:
		return t.singleString.count
	}
	return t.words.count
}

// SizeBytes returns the memory that the keys and slots occupy.
func (t *Table) SizeBytes() int {
	sizeBytes := t.words.getSizeBytes()
	for _, key := range t.layout.columns {
		if key.strings != nil {
			sizeBytes += key.strings.getSizeBytes()
		}
	}
	return sizeBytes
}

// Reset removes all keys and keeps the capacity.
func (t *Table) Reset() {
	t.words.reset()
	for _, key := range t.layout.columns {
		if key.strings != nil {
			key.strings.reset()
		}
	}
}

// Insert adds the absent keys and returns the ID of each row. The result is valid until the next call.
func (t *Table) Insert(keys []column.Vector, rowCount int) *Assignment {
	result := &t.assignment
	result.reset(rowCount)
	result.IDs = column.Resize(result.IDs, rowCount)
	if t.insertPairs(result.IDs, keys) {
		return result
	}
	if starts := t.runs.findStarts(keys, rowCount); starts != nil {
		result.RunEnds = append(starts[1:], uint32(rowCount))
		keys, result.IDs = t.gatherRows(keys, starts), result.IDs[:len(starts)]
	}
	t.assignIDs(result.IDs, keys, &t.scratch, true)
	return result
}

// gatherRows returns some rows of keys. The result is valid until the next call.
func (t *Table) gatherRows(keys []column.Vector, rows []uint32) []column.Vector {
	t.gatheredKeys = t.gatheredKeys[:0]
	for _, key := range keys {
		t.gatheredKeys = append(t.gatheredKeys, key.Gather(rows))
	}
	return t.gatheredKeys
}

func (t *Table) assignIDs(ids []uint32, keys []column.Vector, scratch *packScratch, insert bool) {
	switch {
	case len(keys) == 0:
		clear(ids)
	case t.singleString != nil:
		t.singleString.assignIDs(ids, keys[0], scratch, insert)
	case insert:
		if small, ok := keys[0].(*column.Fixed[uint32]); ok && len(keys) == 1 && insertDirect(&t.words, ids, small.Values) {
			return
		}
		t.words.insert(ids, t.layout.pack(keys, len(ids), scratch, true))
	default:
		t.words.find(ids, t.layout.pack(keys, len(ids), scratch, false))
	}
}

// GatherKeys returns new vectors with the keys that have the given IDs.
func (t *Table) GatherKeys(ids []uint32) []column.Vector {
	if t.singleString != nil {
		return []column.Vector{t.singleString.gather(ids)}
	}
	return t.layout.unpack(t.words.keys, ids)
}

// Finder looks up keys in a table that no longer changes. Each goroutine needs its own.
type Finder struct {
	table   *Table
	scratch packScratch
	ids     []uint32
}

// NewFinder returns a finder for t.
func (t *Table) NewFinder() *Finder { return &Finder{table: t} }

// Find returns the ID of each row, or NotFound. The result is valid until the next call.
func (f *Finder) Find(keys []column.Vector, rowCount int) []uint32 {
	f.ids = column.Resize(f.ids, rowCount)
	f.table.assignIDs(f.ids, keys, &f.scratch, false)
	return f.ids
}
