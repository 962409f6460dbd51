package parquetfile

import (
	"errors"
	"fmt"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const maxSchemaDepth = 64

// levels counts the repeated nodes, and the repeated or optional ones, on the path to a node.
type levels struct {
	repetition, definition uint8
}

// node is an element of the schema.
type node struct {
	element   *format.SchemaElement
	levels    levels // Including the node itself.
	children  []*node
	leafIndex int // Of a leaf, among the columns of a row group.
}

func (n *node) isRepeated() bool { return n.element.RepetitionType.V == format.Repeated }

func (n *node) hasConvertedType(convertedType deprecated.ConvertedType) bool {
	return n.element.ConvertedType.Valid && n.element.ConvertedType.V == convertedType
}

// schemaParser builds the tree from the elements, which are in depth-first order.
type schemaParser struct {
	elements  []format.SchemaElement
	leafCount int
}

func (p *schemaParser) parseNode(parentLevels levels, depth int) (*node, error) {
	if len(p.elements) == 0 {
		return nil, errors.New("the schema is truncated")
	}
	if depth > maxSchemaDepth {
		return nil, fmt.Errorf("the nesting of the schema exceeds the limit of %d levels", maxSchemaDepth)
	}
	n := &node{element: &p.elements[0], levels: parentLevels, leafIndex: p.leafCount}
	if p.elements = p.elements[1:]; depth > 0 && n.element.RepetitionType.V != format.Required {
		n.levels.definition++
		n.levels.repetition += column.ToByte(n.isRepeated())
	}
	for range n.element.NumChildren.V {
		child, err := p.parseNode(n.levels, depth+1)
		if err != nil {
			return nil, err
		}
		n.children = append(n.children, child)
	}
	if n.children == nil {
		p.leafCount++
	}
	return n, nil
}

// groupReader decodes one row group.
type groupReader struct {
	data    []byte
	group   *rowGroup
	budget  budget
	scratch []byte        // The decompressed page.
	cursors []chunkCursor // By leafIndex.
	// remainingRowCount counts the rows after the current range.
	rangeRowCount, remainingRowCount int64
	isPhysical                       bool // See File.ReopenPhysical.
}

// assembled is a decoded node.
type assembled struct {
	t      *column.Type
	vector column.Vector
	leaf   *chunk // Any leaf below the node. Its levels describe the lists above.
}

// readNode returns a value of n for each element of the enclosing list, whose repeated node has the levels
// enclosing. Those are zero for a top-level column, which has a value for each row.
func (r *groupReader) readNode(n *node, enclosing levels) (assembled, error) {
	if n.isRepeated() {
		return r.readList(n, enclosing, func() (assembled, error) { return r.readValue(n, n.levels) })
	}
	return r.readValue(n, enclosing)
}

// readValue is readNode without regard to the repetition of n.
func (r *groupReader) readValue(n *node, enclosing levels) (assembled, error) {
	if n.children == nil {
		return r.readLeaf(n, enclosing)
	}
	_, isList := n.element.LogicalType.Value.(*format.ListType)
	_, isMap := n.element.LogicalType.Value.(*format.MapType)
	isList = isList || n.hasConvertedType(deprecated.List)
	isMap = isMap || n.hasConvertedType(deprecated.Map) || n.hasConvertedType(deprecated.MapKeyValue)
	repeated := n.children[0]
	switch {
	case len(n.children) > 1 || !repeated.isRepeated() || !isList && !isMap:
		return r.readStructure(n, enclosing)
	case isList && len(repeated.children) == 1 && repeated.element.Name != "array" && repeated.element.Name != n.element.Name+"_tuple":
		return r.readList(repeated, enclosing, func() (assembled, error) { return r.readNode(repeated.children[0], repeated.levels) })
	}
	// In a map, and in a list of an old writer, the repeated node is itself the element.
	result, err := r.readNode(repeated, enclosing)
	if err == nil && isMap && len(repeated.children) == 2 && result.t.Elements[0].Kind == column.KindTuple {
		result.t = column.MapOf(result.t.Elements[0].Elements[0], result.t.Elements[0].Elements[1])
	}
	return result, err
}

func (r *groupReader) readStructure(n *node, enclosing levels) (assembled, error) {
	tuple := &column.Tuple{}
	result := assembled{t: &column.Type{Kind: column.KindTuple}, vector: tuple}
	for _, child := range n.children {
		field, err := r.readNode(child, enclosing)
		if err != nil {
			return result, err
		}
		if tuple.Fields = append(tuple.Fields, field.vector); field.vector.Len() != tuple.Len() {
			return result, errors.New("the fields of a structure have different counts of values")
		}
		result.t.Elements, result.t.FieldNames = append(result.t.Elements, field.t), append(result.t.FieldNames, child.element.Name)
		result.leaf = field.leaf
	}
	return result, nil
}

func (r *groupReader) readList(repeated *node, enclosing levels, readElements func() (assembled, error)) (assembled, error) {
	elements, err := readElements()
	if err == nil {
		err = r.budget.reserve(int64(len(elements.leaf.repetitions)), 4)
	}
	if err != nil {
		return elements, err
	}
	var offsets []uint32
	elementCount := uint32(0)
	for index, repetition := range elements.leaf.repetitions {
		definition := elements.leaf.definitions[index]
		if repetition <= enclosing.repetition && definition >= enclosing.definition {
			offsets = append(offsets, elementCount)
		}
		if repetition <= repeated.levels.repetition && definition >= repeated.levels.definition {
			elementCount++
		}
	}
	if offsets = append(offsets, elementCount); offsets[0] != 0 || int(elementCount) != elements.vector.Len() {
		return elements, errors.New("the repetition levels are inconsistent")
	}
	return assembled{column.ArrayOf(elements.t), &column.Array{Offsets: offsets, Elements: elements.vector}, elements.leaf}, nil
}

func (r *groupReader) readLeaf(n *node, enclosing levels) (assembled, error) {
	c, err := r.readChunk(n)
	if err != nil {
		return assembled{}, err
	}
	t, values, err := convertToLogical(n, c.values, r.isPhysical)
	if err != nil {
		return assembled{}, err
	}
	codes, nulls := c.codes, []uint8(nil)
	if c.definedCount < len(c.definitions) {
		codes, nulls = c.insertNulls(enclosing, uint32(values.Len()))
	}
	if nulls != nil {
		column.AppendDefaults(values, t, 1)
	}
	if codes != nil {
		if values, err = r.applyCodes(values, codes); err != nil {
			return assembled{}, err
		}
	}
	if nulls != nil {
		t, values = t.WithNullable(true), &column.Nullable{Nulls: nulls, Values: values}
	}
	return assembled{t, values, c}, nil
}

// insertNulls returns a code for each value or NULL. It returns the chunk's codes if there is no NULL.
func (c *chunk) insertNulls(enclosing levels, nullCode uint32) (codes []uint32, nulls []uint8) {
	definedCount := uint32(0)
	for _, definition := range c.definitions {
		switch {
		case definition < enclosing.definition:
		case definition < c.node.levels.definition:
			codes, nulls = append(codes, nullCode), append(nulls, 1)
		case c.codes == nil:
			codes, nulls, definedCount = append(codes, definedCount), append(nulls, 0), definedCount+1
		default:
			codes, nulls, definedCount = append(codes, c.codes[definedCount]), append(nulls, 0), definedCount+1
		}
	}
	if len(nulls) == c.definedCount {
		return c.codes, nil
	}
	return codes, nulls
}

func (r *groupReader) applyCodes(values column.Vector, codes []uint32) (column.Vector, error) {
	if strings, ok := values.(*column.Strings); ok {
		sizeBytes := int64(0)
		for _, code := range codes {
			sizeBytes += int64(len(strings.Get(int(code))))
		}
		return &column.Dictionary{Codes: codes, Values: strings}, r.budget.reserve(sizeBytes, 1)
	}
	if err := r.budget.reserve(int64(len(codes)), values.(column.FixedWidth).Width()); err != nil {
		return nil, err
	}
	return values.Gather(codes), nil
}
