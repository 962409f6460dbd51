package aggregate

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// RewriteVersion4Call returns the call that means here what name(parameters) for arguments of types means in release 81409328.
// There -Merge of a quantile without a level has that of the state, and -MergeState always has the type of its argument.
func RewriteVersion4Call(name string, parameters []float64, types []*column.Type) (_ string, _ []float64, isChanged bool) {
	inner, combinators, isMerge := strings.Cut(name, "Merge")
	if !isMerge || !isQuantile(inner) || strings.Contains(combinators, "#") || len(types) == 0 || types[0].State == nil {
		return name, parameters, false
	}
	switch stored := types[0].State; {
	case strings.Contains(combinators, "State"):
		return stored.Function + "Merge" + combinators, stored.Parameters, inner != stored.Function || !slices.Equal(parameters, stored.Parameters)
	case parameters == nil && strings.TrimSuffix(inner, "If") == strings.TrimSuffix(stored.Function, "If"):
		return name, stored.Parameters, len(stored.Parameters) > 0
	}
	return name, parameters, false
}
