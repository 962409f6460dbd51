package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/sql"
)

// removeDependentKeys returns keys without the constants and the functions of other keys. Those divide no group, and
// the later clauses compute them once for each group. One key remains, because without keys no rows give one group.
func (a *analyzer) removeDependentKeys(keys []sql.Expression) []sql.Expression {
	isKey := map[sql.Expression]bool{}
	for _, key := range keys {
		isKey[key] = true
	}
	independent := slices.DeleteFunc(slices.Clone(keys), func(key sql.Expression) bool {
		isDependent := isSameOnEveryNode(key) && findCalls(isSpecialCall, key) == nil
		sql.Walk(key, func(e sql.Expression) bool {
			if e != key && isKey[e] {
				return false
			}
			_, isColumn := a.getColumnName(e)
			isDependent = isDependent && !isColumn
			return isDependent
		})
		if !isDependent {
			return false
		}
		_, err := a.getTypes(key) // An invalid key stays, so that its error is reported.
		return err == nil
	})
	if len(independent) == 0 {
		return keys[:min(len(keys), 1)]
	}
	return independent
}
