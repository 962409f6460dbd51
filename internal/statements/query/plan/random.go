package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/sql"
)

// conditionalFunctions evaluate some of their arguments for some rows only.
var conditionalFunctions = []string{"if", "multiIf", "caseWithExpression", "and", "or", "ifNull", "coalesce"}

// addRandomColumns makes a column of each random value in expressions, so that all its uses in a row agree. For a value that
// differs between the elements of an array, that is the call with the lambda, or the conditional function that guards it.
func (s *selectAnalyzer) addRandomColumns(expressions []sql.Expression, clause string) error {
	if findCalls(isRandomCall, expressions...) == nil {
		return nil
	}
	for _, needsColumn := range []func(*sql.Function) bool{s.isRandomForRow, s.enclosesRandomElements} {
		var missing []sql.Expression
		for _, call := range findCalls(func(call *sql.Function) bool { return s.computed[call] != "" || needsColumn(call) }, expressions...) {
			if err := s.omitFallibleArgument(call, clause); err != nil {
				return err
			}
			missing = append(missing, call)
		}
		if _, err := s.addMissingColumns(missing, clause); err != nil {
			return err
		}
	}
	return nil
}

// omitFallibleArgument computes a random call without its argument if that can fail, because the column precedes the conditional
// functions that guard the call. The argument only distinguishes calls, as a separate step does.
func (s *selectAnalyzer) omitFallibleArgument(call *sql.Function, clause string) error {
	if s.computed[call] != "" || !isRandomCall(call) {
		return nil
	}
	rewritten, err := s.rewrite(call, clause)
	if err != nil || !s.canFail(rewritten) {
		return err
	}
	if _, err := s.getTypes(rewritten); err != nil {
		return err
	}
	names, err := s.addColumns(s.pipeline, sql.NewCall(call.Name))
	if err == nil {
		s.computed[call] = names[0]
	}
	return err
}

func (a *analyzer) isRandomForRow(call *sql.Function) bool {
	return isRandomCall(call) && !a.isRandomForElement(call)
}

// isRandomForElement reports whether call is a random function of a lambda parameter.
func (a *analyzer) isRandomForElement(call *sql.Function) bool {
	return isRandomCall(call) && slices.ContainsFunc(listNames(call), func(name string) bool {
		_, isColumnOrData := a.types[name]
		return !isColumnOrData
	})
}

func (a *analyzer) enclosesRandomElements(call *sql.Function) bool {
	hasLambda := slices.ContainsFunc(call.Arguments, func(argument sql.Expression) bool {
		_, ok := argument.(*sql.Lambda)
		return ok
	})
	return (hasLambda || slices.Contains(conditionalFunctions, getCanonicalName(call.Name))) && findCalls(a.isRandomForElement, call) != nil
}
