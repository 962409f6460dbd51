package aggregate

import "lodestone.example/lodestone.git/internal/foundation/column"

// The planner divides any function f into f#partial, whose results are states, and f#final, which merges those.
const (
	PartialSuffix = "#partial"
	FinalSuffix   = "#final"
)

func resolvePartial(c call) (*Function, error) {
	inner, err := Resolve(c.name, c.parameters, c.types)
	if err != nil {
		return nil, err
	}
	return encodeResults(inner, column.StateOf(column.StateType{Function: c.name, Parameters: c.parameters, Arguments: c.types})), nil
}

func resolveFinal(c call) (*Function, error) {
	if len(c.types) != 1 || c.types[0].State == nil || c.types[0].Nullable {
		return resolveMerge(c)
	}
	return decodeArguments(*c.types[0].State)
}
