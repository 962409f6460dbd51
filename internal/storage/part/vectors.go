package part

import (
	"reflect"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// VectorCache keeps the vectors in which a build or a merge collects one column at a time. Columns with the same
// layout share a vector, which so stays in the processor's cache. The zero value is ready for use.
type VectorCache struct {
	vectors map[vectorKey]column.Vector
	// smallVectors has the results for up to smallRowCount rows since the last larger one. A search of vectors would cost more than those rows.
	smallVectors map[typedRole]column.Vector
}

// ValueRole is the role of the column that is being written. The other roles are positions in the sort key.
const ValueRole = -1

const smallRowCount, maximumSmallVectors = 1024, 1024

type typedRole struct {
	role      int
	valueType *column.Type
}

type vectorKey struct {
	role       int
	layout     reflect.Type
	nestedType string
}

// GetVector returns an empty vector like codec.NewVector, for about rowCount rows. It stays valid until the next
// call with that role.
func (c *VectorCache) GetVector(role int, t *column.Type, rowCount int) column.Vector {
	if rowCount > smallRowCount {
		c.smallVectors = nil
		return c.findVector(role, t, rowCount)
	}
	if vector := c.smallVectors[typedRole{role, t}]; vector != nil {
		return codec.ResetVector(vector)
	}
	if c.smallVectors == nil || len(c.smallVectors) >= maximumSmallVectors {
		c.smallVectors = map[typedRole]column.Vector{}
	}
	vector := c.findVector(role, t, rowCount)
	c.smallVectors[typedRole{role, t}] = vector
	return vector
}

func (c *VectorCache) findVector(role int, t *column.Type, rowCount int) column.Vector {
	// Tables with many distinct types must not keep a segment of each.
	const maximumRetainedBytes = 2 * MaximumSegmentBytes
	vector, retainedBytes := codec.NewVector(t), 0
	key := vectorKey{role: role, layout: reflect.TypeOf(vector)}
	if t.Nullable || len(t.Elements) > 0 {
		key.nestedType = t.String()
	}
	for otherKey, other := range c.vectors {
		if retainedBytes += other.SizeBytes(); otherKey == key {
			vector = codec.ResetVector(other)
		}
	}
	if c.vectors == nil || retainedBytes > maximumRetainedBytes {
		c.vectors = map[vectorKey]column.Vector{}
		clear(c.smallVectors)
	}
	c.vectors[key] = vector
	switch v := vector.(type) {
	case column.FixedWidth:
		v.Extend(rowCount)
		v.Truncate(0)
	case *column.Dictionary:
		v.Codes = column.Grow(v.Codes, rowCount)
	}
	return vector
}

// concatenate returns column index of blocks, which have rowCount rows, as one vector.
func (c *VectorCache) concatenate(role int, t *column.Type, blocks []*column.Block, index, rowCount int) column.Vector {
	if len(blocks) == 1 {
		return blocks[0].Vectors[index]
	}
	vector := c.GetVector(role, t, rowCount)
	if _, isPlain := blocks[0].Vectors[index].(*column.Strings); isPlain {
		values, sizeBytes := vector.(*column.Dictionary).Values, 0
		for _, block := range blocks {
			sizeBytes += block.Vectors[index].SizeBytes()
		}
		values.Offsets, values.Data, vector = column.Grow(values.Offsets, rowCount), column.Grow(values.Data, sizeBytes), values
	}
	for _, block := range blocks {
		vector.AppendRange(block.Vectors[index], 0, block.RowCount)
	}
	return vector
}
