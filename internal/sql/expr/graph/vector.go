package graph

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// positionPairs holds the positions of the set bits of each byte, two in a word.
var positionPairs = func() (table [256][4]uint64) {
	for pattern := range table {
		for rest, index := uint8(pattern), 0; rest != 0; rest, index = rest&(rest-1), index+1 {
			table[pattern][index/2] |= uint64(bits.TrailingZeros8(rest)) << (index % 2 * 32)
		}
	}
	return table
}()

// storePair compiles to one store.
func storePair(target []uint32, pair uint64) { target[0], target[1] = uint32(pair), uint32(pair>>32) }

// SelectRows returns the indexes of the ones in mask, whose values are 0 or 1. It reuses the capacity of buffer.
func SelectRows(buffer []uint32, mask []uint8) []uint32 {
	rows := slices.Grow(buffer[:0], len(mask))[:len(mask)]
	count, row := 0, 0
	for ; row+8 <= len(mask); row += 8 {
		word := binary.LittleEndian.Uint64(mask[row:])
		if word == 0 {
			continue
		}
		// The product gathers the 8 low bits in its top byte. All 8 results are stored, and the valid ones counted.
		pattern, base := uint8(word*0x0102040810204080>>56), uint64(row)*(1<<32|1)
		source, target := &positionPairs[pattern], (*[8]uint32)(rows[count:])
		storePair(target[0:2], source[0]+base)
		storePair(target[2:4], source[1]+base)
		storePair(target[4:6], source[2]+base)
		storePair(target[6:8], source[3]+base)
		count += int(word * 0x0101010101010101 >> 56)
	}
	for ; row < len(mask); row++ {
		rows[count] = uint32(row)
		count += int(mask[row])
	}
	return rows[:count]
}

// NewDefaults returns rowCount default values of t.
func NewDefaults(t *column.Type, rowCount int) column.Vector {
	vector := column.NewVector(t)
	column.AppendDefaults(vector, t, rowCount)
	return vector
}
