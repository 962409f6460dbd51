package aggregate

import (
	"context"
	"math"
	"slices"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// moments holds the sums of two variables x and y, indexed by the constants below. For a function of one
// argument, y is x.
type moments [6]float64

const (
	momentCount = iota
	momentX
	momentY
	momentXX
	momentXY
	momentYY
)

func computeCovariance(lostDegrees float64) func(*moments) float64 {
	return func(m *moments) float64 {
		if m[momentCount] <= lostDegrees {
			return math.NaN()
		}
		covariance := (m[momentXY] - m[momentX]*m[momentY]/m[momentCount]) / (m[momentCount] - lostDegrees)
		if covariance < 0 && m[momentXX] == m[momentXY] && m[momentX] == m[momentY] {
			return 0 // Rounding made a variance negative.
		}
		return covariance
	}
}

func computeDeviation(lostDegrees float64) func(*moments) float64 {
	computeVariance := computeCovariance(lostDegrees)
	return func(m *moments) float64 { return math.Sqrt(computeVariance(m)) }
}

func computeCorrelation(m *moments) float64 {
	count, x, y := m[momentCount], m[momentX], m[momentY]
	return (count*m[momentXY] - x*y) / math.Sqrt((count*m[momentXX]-x*x)*(count*m[momentYY]-y*y))
}

func resolveWeightedAverage(c call) (*Function, error) {
	function, err := resolveMoments(func(m *moments) float64 { return m[momentXY] / m[momentY] })(c)
	if err == nil {
		function.ResultType = column.Float64
	}
	return function, err
}

func resolveMoments(compute func(*moments) float64) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		function := &Function{
			ResultType: column.Float32,
			StateType:  column.TupleOf(slices.Repeat([]*column.Type{column.Float64}, len(moments{}))...),
		}
		for index, t := range c.types {
			if !isNumber(t) {
				return nil, c.rejectType(index)
			}
			if t.Kind != column.KindFloat32 {
				function.ResultType = column.Float64
			}
		}
		function.NewAccumulator = func() Accumulator {
			return &momentAccumulator{types: c.types, resultType: function.ResultType, compute: compute}
		}
		return function, nil
	}
}

type momentAccumulator struct {
	types      []*column.Type
	resultType *column.Type
	compute    func(*moments) float64
	states     []moments
	x, y       []float64
}

func (a *momentAccumulator) Grow(groupCount int) { a.states = hashtable.Grow(a.states, groupCount) }

func (a *momentAccumulator) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	last := len(arguments) - 1
	a.x = appendFloats(a.x[:0], arguments[0], a.types[0].Scale)
	yValues := a.x
	if last > 0 {
		a.y = appendFloats(a.y[:0], arguments[last], a.types[last].Scale)
		yValues = a.y
	}
	if groups.RunEnds != nil {
		start := uint32(0)
		for run, end := range groups.RunEnds {
			a.states[groups.IDs[run]].addRun(a.x[start:end], yValues[start:end])
			start = end
		}
		return
	}
	for row, id := range groups.IDs {
		m, x, y := &a.states[id], a.x[row], yValues[row]
		m[momentCount]++
		m[momentX] += x
		m[momentY] += y
		m[momentXX] += x * x
		m[momentXY] += x * y
		m[momentYY] += y * y
	}
}

// addRun keeps the sums in registers. It adds in the order of the rows, so it rounds as Add does for single rows.
func (m *moments) addRun(xValues, yValues []float64) {
	sumX, sumY, sumXX, sumXY, sumYY := m[momentX], m[momentY], m[momentXX], m[momentXY], m[momentYY]
	for row, x := range xValues {
		y := yValues[row]
		sumX, sumY, sumXX, sumXY, sumYY = sumX+x, sumY+y, sumXX+x*x, sumXY+x*y, sumYY+y*y
	}
	*m = moments{m[momentCount] + float64(len(xValues)), sumX, sumY, sumXX, sumXY, sumYY}
}

func (a *momentAccumulator) GatherStates(ids []uint32) column.Vector {
	states := &column.Tuple{}
	for moment := range len(moments{}) {
		values := make([]float64, len(ids))
		for row, id := range ids {
			values[row] = a.states[id][moment]
		}
		states.Fields = append(states.Fields, column.NewFixed(values...))
	}
	return states
}

func (a *momentAccumulator) MergeStates(ids []uint32, states column.Vector) error {
	for moment, field := range states.(*column.Tuple).Fields {
		for row, value := range column.GetValues[float64](field) {
			a.states[ids[row]][moment] += value
		}
	}
	return nil
}

func (a *momentAccumulator) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	results := make([]float64, len(ids))
	for row, id := range ids {
		results[row] = a.compute(&a.states[id])
	}
	return convertFloats(results, a.resultType)
}

func (a *momentAccumulator) SizeBytes() int { return cap(a.states) * int(unsafe.Sizeof(moments{})) }
