package function

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// scalarTextBytes covers the text of a number, a time or an address.
const scalarTextBytes = 48

// withEstimate sets the EstimateBytes of an operation whose result or working memory can far exceed its operands.
func withEstimate(operation graph.Operation, estimate func(operands []column.Vector) int) graph.Operation {
	operation.EstimateBytes = estimate
	return operation
}

// markBounded sets the IsBoundedByOperands of operation.
func markBounded(operation graph.Operation) graph.Operation {
	operation.IsBoundedByOperands = true
	return operation
}

// withGrowth states that operation needs at most factor bytes for each byte of its first operand.
func withGrowth(operation graph.Operation, factor int) graph.Operation {
	return withEstimate(operation, func(operands []column.Vector) int { return factor * column.MeasureExpanded(operands[0]) })
}

// withElementCost states that operation needs a copy of its first operand, an array, and elementBytes for each element.
func withElementCost(operation graph.Operation, elementBytes int) graph.Operation {
	return withEstimate(operation, func(operands []column.Vector) int {
		array := operands[0].(*column.Array)
		return column.MeasureExpanded(array) + elementBytes*int(array.Offsets[array.Len()]-array.Offsets[0])
	})
}

// visitTypes calls visit for t and the types in it, until visit returns false.
func visitTypes(t *column.Type, visit func(*column.Type) bool) bool {
	for _, element := range t.Elements {
		if !visitTypes(element, visit) {
			return false
		}
	}
	return visit(t)
}

// CountTypes returns the number of types that t consists of, up to limit.
func CountTypes(t *column.Type, limit int) (count int) {
	visitTypes(t, func(*column.Type) bool { count++; return count < limit })
	return count
}

// countScalars returns the number of values in vector, at all levels.
func countScalars(vector column.Vector) (count int) {
	switch v := vector.(type) {
	case *column.Array:
		return v.Len() + countScalars(v.UsedElements())
	case *column.Tuple:
		for _, field := range v.Fields {
			count += countScalars(field)
		}
		return count
	}
	return vector.Len()
}

// newConversionEstimate returns the EstimateBytes of a conversion.
func newConversionEstimate(from, to *column.Type) func(operands []column.Vector) int {
	if _, isFixed := column.MeasureDefault(to); isFixed {
		return nil
	}
	textBytes, scalarBytes := scalarTextBytes, 0
	visitTypes(from, func(t *column.Type) bool {
		for _, member := range t.EnumValues {
			textBytes = max(textBytes, len(member.Name))
		}
		return true
	})
	visitTypes(to, func(t *column.Type) bool {
		if t.Kind == column.KindString {
			scalarBytes = max(scalarBytes, textBytes)
		} else if t.Kind != column.KindTuple {
			defaultBytes, _ := column.MeasureDefault(t)
			scalarBytes = max(scalarBytes, defaultBytes)
		}
		return true
	})
	hasStrings := !visitTypes(from, func(t *column.Type) bool { return !t.Kind.IsString() })
	return func(operands []column.Vector) int {
		switch {
		case !hasStrings:
			return countScalars(operands[0]) * scalarBytes
		case from.Kind.IsString() && to.Elements != nil: // The text has at least two bytes for each element.
			return column.MeasureExpanded(operands[0]) / 2 * scalarBytes
		}
		return countScalars(operands[0])*scalarBytes + column.MeasureExpanded(operands[0])
	}
}
