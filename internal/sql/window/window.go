// Package window implements the functions that precede OVER.
//
// A function is evaluated for a Batch of whole partitions at once, so that small partitions cost no more than large ones.
// Ranking functions need only the boundaries of partitions and peers, which are rows with equal ORDER BY keys. The others
// get the frame of each row as a range of rows. Both ends of those ranges never decrease.
package window

import (
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
)

// Call is one use of a function.
type Call struct {
	Name       string
	Parameters []float64
	Types      []*column.Type // Of the arguments.
	OrderTypes []*column.Type // Of the ORDER BY keys of the window.
	Frame      Frame
}

// Function is a resolved Call. It is safe for concurrent use.
type Function struct {
	ResultType *column.Type
	Evaluate   func(batch *Batch, arguments []column.Vector) (Result, error)
}

// Result holds the value of a function for each row of a batch.
type Result struct {
	Values  column.Vector
	Indexes []uint32 // For each row, its index into Values. Nil if that is the row itself.
}

// GetRange returns the values of rows [start, end).
func (r Result) GetRange(start, end int) column.Vector {
	if r.Indexes == nil {
		return r.Values.Slice(start, end)
	}
	return r.Values.Gather(r.Indexes[start:end])
}

type definition struct {
	minimumArguments, maximumArguments int
	resolve                            func(Call) (*Function, error)
}

// definitions lists the functions that are not aggregates. A name in lower case matches in any letter case.
var definitions = map[string]definition{
	"row_number":   defineRank(position.getRowNumber),
	"rank":         defineRank(position.getRank),
	"dense_rank":   defineRank(position.getDenseRank),
	"denseRank":    defineRank(position.getDenseRank),
	"percent_rank": defineRelativeRank(position.getPercentRank),
	"percentRank":  defineRelativeRank(position.getPercentRank),
	"cume_dist":    defineRelativeRank(position.getCumulativeShare),
	"ntile":        {1, 1, resolveTiles},
	"lag":          {1, 3, overPartition(resolveShift(-1))},
	"lead":         {1, 3, overPartition(resolveShift(1))},
	"lagInFrame":   {1, 3, resolveShift(-1)},
	"leadInFrame":  {1, 3, resolveShift(1)},
	"nth_value":    {2, 2, resolveNthValue},
}

func findDefinition(name string) (definition, bool) {
	found, ok := definitions[name]
	if !ok {
		found, ok = definitions[strings.ToLower(name)]
	}
	return found, ok
}

// ListNames returns the names for which IsFunction is true, in order.
func ListNames() []string { return slices.Sorted(maps.Keys(definitions)) }

// IsFunction reports whether name is a function that exists only with OVER.
func IsFunction(name string) bool {
	_, ok := findDefinition(name)
	return ok
}

// Resolve returns the window or aggregate function of c.
func Resolve(c Call) (*Function, error) {
	if err := c.Frame.validate(c.OrderTypes); err != nil {
		return nil, err
	}
	found, ok := findDefinition(c.Name)
	if !ok {
		return resolveAggregate(c)
	}
	if len(c.Types) < found.minimumArguments || len(c.Types) > found.maximumArguments || len(c.Parameters) > 0 {
		return nil, errcode.New(errcode.NumberOfArgumentsDoesntMatch,
			"window function %s does not accept %d arguments and %d parameters", c.Name, len(c.Types), len(c.Parameters))
	}
	return found.resolve(c)
}

func resolveAggregate(c Call) (*Function, error) {
	function, err := aggregate.Resolve(c.Name, c.Parameters, c.Types)
	if err != nil {
		return nil, err
	}
	return &Function{ResultType: function.ResultType, Evaluate: func(batch *Batch, arguments []column.Vector) (Result, error) {
		frames, indexes := make([]aggregate.Frame, 0, batch.getRowCount()), make([]uint32, batch.getRowCount())
		err := batch.visitFrames(c.Frame, func(row, start, end int) {
			if frame := (aggregate.Frame{Start: uint32(start), End: uint32(end)}); row == 0 || frame != frames[len(frames)-1] {
				frames = append(frames, frame)
			}
			indexes[row] = uint32(len(frames) - 1)
		})
		if err != nil {
			return Result{}, err
		}
		values, err := function.EvaluateFrames(batch.ctx, frames, arguments, batch.reserve)
		return Result{Values: values, Indexes: indexes}, err
	}}, nil
}
