// Package vectorpool recycles the vectors of decoded input, so that a steady stream of inserts
// allocates, clears and page-faults no column memory.
package vectorpool

import (
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// maxOversizedBytes is the capacity above which a mostly unused vector is dropped, so that small inserts
// do not keep the memory of a large one alive.
const maxOversizedBytes = 4 << 20

var (
	// scalarPools has a pool for each kind. The strings of LowCardinality columns are short, so they have
	// their own pool and do not grow to the size of other strings.
	scalarPools     [column.KindArray]sync.Pool
	shortStringPool sync.Pool
	dictionaryPool  sync.Pool
)

// getPool returns nil for a type whose vectors are not recycled.
func getPool(t *column.Type) *sync.Pool {
	switch {
	case t.Kind >= column.KindArray || t.Kind == column.KindDecimal:
		return nil
	case t.LowCardinality && t.Kind.IsString():
		return &shortStringPool
	}
	return &scalarPools[t.Kind]
}

// Get returns an empty vector like column.NewVector.
func Get(t *column.Type) column.Vector {
	if t.Nullable {
		return &column.Nullable{Values: Get(t.WithNullable(false))}
	}
	if pool := getPool(t); pool != nil {
		if vector, ok := pool.Get().(column.Vector); ok {
			return vector
		}
	}
	return column.NewVector(t)
}

// GetDictionary returns an empty dictionary that owns its values.
func GetDictionary() *column.Dictionary {
	if dictionary, ok := dictionaryPool.Get().(*column.Dictionary); ok {
		return dictionary
	}
	return &column.Dictionary{Values: column.NewStrings()}
}

// Put recycles a vector of type t from Get or GetDictionary. Nothing may refer to its memory afterwards.
func Put(vector column.Vector, t *column.Type) {
	pool, capacityBytes := getPool(t), 0
	switch v := vector.(type) {
	case *column.Nullable:
		Put(v.Values, t)
		return
	case *column.Dictionary:
		if !isOversized(4*cap(v.Codes)+cap(v.Values.Data), v.SizeBytes()) {
			v.Truncate(0)
			v.Values.Truncate(0)
			dictionaryPool.Put(v)
		}
		return
	case *column.Strings:
		capacityBytes = cap(v.Data) + 4*cap(v.Offsets)
	case interface{ CapacityBytes() int }:
		capacityBytes = v.CapacityBytes()
	}
	if pool != nil && !isOversized(capacityBytes, vector.SizeBytes()) {
		vector.Truncate(0)
		pool.Put(vector)
	}
}

func isOversized(capacityBytes, sizeBytes int) bool {
	return capacityBytes > maxOversizedBytes && capacityBytes/16 > sizeBytes
}
