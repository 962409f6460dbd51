package sql

import (
	"strings"
	"testing"
)

func TestColumnNameCopiesNestedArrayLiteralOnce(t *testing.T) {
	const depth, elementCount = 100, 1000
	var array Expression = &Literal{Value: uint64(1)}
	elements := make([]Expression, elementCount)
	for index := range elements {
		elements[index] = array
	}
	for range depth {
		array = &Function{Name: "array", Arguments: elements, IsShorthand: true}
		elements = []Expression{array}
	}
	var name string
	if allocationCount := testing.AllocsPerRun(1, func() { name = ColumnName(array) }); allocationCount > 10*elementCount {
		t.Errorf("ColumnName made %.0f allocations for %d elements at depth %d", allocationCount, elementCount, depth)
	}
	if expected := strings.Repeat("[", depth) + strings.Repeat("1, ", elementCount-1) + "1" + strings.Repeat("]", depth); name != expected {
		t.Errorf("ColumnName returned %q, expected %q", name, expected)
	}
}
