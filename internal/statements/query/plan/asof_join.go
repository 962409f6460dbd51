package plan

import (
	"cmp"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// AsOf is the inequality of an ASOF JOIN. Of the right rows with equal keys, a left row matches the closest that satisfies it.
type AsOf struct {
	Inequality
	LeftKey, RightKey string // Of equal types.
}

// Inequality is a comparison of a left key with a right key.
type Inequality struct {
	IsRightLater bool // The right key is the greater one.
	IsStrict     bool // Equal keys do not match.
}

// inequalities maps the function in `left function right` to its meaning.
var inequalities = map[string]Inequality{
	"greaterOrEquals": {}, "greater": {IsStrict: true}, "lessOrEquals": {IsRightLater: true}, "less": {IsRightLater: true, IsStrict: true},
}

// addAsOfInequality adds the last key of join. conditions holds the operands of ON that are not keys yet.
func (s *selectAnalyzer) addAsOfInequality(join *Join, conditions []sql.Expression, rightColumns []scopeColumn) error {
	if len(conditions) == 1 {
		call, _ := conditions[0].(*sql.Function)
		if inequality, ok := inequalities[cmp.Or(call, &sql.Function{}).Name]; ok {
			if left, right := s.splitEquality(sql.NewCall("equals", call.Arguments...), rightColumns); left != nil {
				inequality.IsRightLater = inequality.IsRightLater == (left == call.Arguments[0])
				join.AsOf = &AsOf{Inequality: inequality}
				return s.addComputedJoinKey(join, left, right)
			}
		}
	}
	return errcode.New(errcode.NotImplemented, "ON of an ASOF JOIN must consist of equalities and exactly one inequality between the sides")
}

// completeAsOfJoin makes the last key of join that of its inequality. That of USING means left >= right.
func (s *selectAnalyzer) completeAsOfJoin(join *Join) error {
	join.AsOf = cmp.Or(join.AsOf, &AsOf{})
	last := len(join.LeftKeys) - 1
	join.LeftKeys, join.AsOf.LeftKey = join.LeftKeys[:last], join.LeftKeys[last]
	join.RightKeys, join.AsOf.RightKey = join.RightKeys[:last], join.RightKeys[last]
	if t := s.types[join.AsOf.LeftKey]; cast.GetStorageType(t.Base()) == nil {
		return errcode.New(errcode.IllegalTypeOfArgument, "the inequality of an ASOF JOIN has type %s, expected a number, date or time", t)
	}
	return nil
}
