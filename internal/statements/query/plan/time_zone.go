package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// applyTimeZone replaces each of the resolved expressions by one that uses the zone of the session. It skips an absent one.
func (a *analyzer) applyTimeZone(targets ...*sql.Expression) error {
	if a.timeZone == "" {
		return nil
	}
	var expressions []sql.Expression
	targets = slices.DeleteFunc(targets, func(target *sql.Expression) bool { return *target == nil })
	for _, target := range targets {
		expressions = append(expressions, *target)
	}
	expressions, err := expr.ApplyTimeZone(expressions, a.timeZone, a.listInputs(expressions), a.host.GetExpressionOptions())
	for index, e := range expressions {
		*targets[index] = e
	}
	return err
}

// suspendTimeZone makes the analyzer use UTC, as stored expressions do, until resume is called.
func (a *analyzer) suspendTimeZone() (resume func()) {
	zoneName := a.timeZone
	a.timeZone = ""
	return func() { a.timeZone = zoneName }
}
