package aggregate

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// appendFloats appends the numbers of vector, divided by 10^scale, to buffer.
func appendFloats(buffer []float64, vector column.Vector, scale int) []float64 {
	start := len(buffer)
	if wide, ok := vector.(*column.Fixed[column.Int128]); ok {
		for _, value := range wide.Values {
			buffer = append(buffer, value.Float64())
		}
	} else {
		buffer = floatAppenders[findNumberKind(vector)-column.KindUInt8](buffer, vector)
	}
	if scale > 0 {
		divisor := math.Pow10(scale)
		for index := start; index < len(buffer); index++ {
			buffer[index] /= divisor
		}
	}
	return buffer
}

var floatAppenders = numberConstructors[func([]float64, column.Vector) []float64]{
	appendAsFloats[uint8], appendAsFloats[uint16], appendAsFloats[uint32], appendAsFloats[uint64], appendAsFloats[int8],
	appendAsFloats[int16], appendAsFloats[int32], appendAsFloats[int64], appendAsFloats[float32], appendAsFloats[float64],
}

func appendAsFloats[T column.Number](buffer []float64, vector column.Vector) []float64 {
	return appendConverted(buffer, column.GetValues[T](vector))
}

func appendConverted[From, To column.Number](buffer []To, values []From) []To {
	start := len(buffer)
	buffer = slices.Grow(buffer, len(values))[:start+len(values)]
	added := buffer[start:][:len(values)]
	for index, value := range values {
		added[index] = To(value)
	}
	return buffer
}

// convertFloats returns values in the representation of t. An integer is truncated, and NaN becomes 0.
func convertFloats(values []float64, t *column.Type) column.Vector {
	return floatConverters.get(t)(values)
}

var floatConverters = numberConstructors[func([]float64) column.Vector]{
	truncateFloats[uint8], truncateFloats[uint16], truncateFloats[uint32], truncateFloats[uint64],
	truncateFloats[int8], truncateFloats[int16], truncateFloats[int32], truncateFloats[int64],
	func(values []float64) column.Vector {
		return column.NewFixed(appendConverted[float64, float32](nil, values)...)
	},
	func(values []float64) column.Vector { return column.NewFixed(values...) },
}

func truncateFloats[T column.Integer](values []float64) column.Vector {
	integers := make([]T, len(values))
	for row, value := range values {
		if !math.IsNaN(value) {
			integers[row] = T(value)
		}
	}
	return column.NewFixed(integers...)
}
