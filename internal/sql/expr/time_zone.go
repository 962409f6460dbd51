package expr

import (
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// A time whose type names no zone is in UTC. One plan mixes the expressions of a session with stored ones, such as a partition key or the
// query of a materialized view, so the zone of a session belongs to each call that depends on it: toDate@Asia/Tokyo(time).
const zoneSeparator = "@"

// ApplyTimeZone returns expressions with zoneName in the name of each call whose result can depend on the default zone.
func ApplyTimeZone(expressions []sql.Expression, zoneName string, inputs []column.Field, options Options) ([]sql.Expression, error) {
	c := newCompiler(inputs, options)
	defer c.reservation.Release()
	c.probe = &zoneProbe{zoneName: zoneName, isDependent: map[*sql.Function]bool{}}
	if c.compileList(expressions); c.builder.Err() != nil {
		return nil, c.builder.Err()
	}
	renamed := map[sql.Expression]sql.Expression{}
	var rename func(sql.Expression) (sql.Expression, error)
	rename = func(e sql.Expression) (sql.Expression, error) {
		if renamed[e] == nil {
			renamed[e], _ = sql.MapChildren(e, rename)
			if call, isCall := e.(*sql.Function); isCall && c.probe.isDependent[call] {
				renamed[e].(*sql.Function).Name += zoneSeparator + zoneName
			}
		}
		return renamed[e], nil
	}
	return column.MapSlice(expressions, func(e sql.Expression) sql.Expression { result, _ := rename(e); return result }), nil
}

// zoneProbe finds the calls without a zone that depend on zoneName.
type zoneProbe struct {
	zoneName    string
	isDependent map[*sql.Function]bool
}

func (c *compiler) buildCall(call *sql.Function) *graph.Node {
	arguments := c.compileList(call.Arguments)
	name, zoneName, hasZone := strings.Cut(call.Name, zoneSeparator)
	isCheckOfDDL := c.builder.IsTableExpression && c.options.Resources == nil // Only the planner may write such a name.
	if _, zoneError := textvalue.LoadZone(zoneName); hasZone && (isCheckOfDDL || zoneError != nil) {
		return c.builder.Fail(errcode.New(errcode.UnknownFunction, "function %.100s is unknown or not supported", call.Name))
	}
	if c.probe != nil && !hasZone {
		zoneName = c.probe.zoneName
	}
	outerZone, previousUseCount := c.builder.DefaultZone, c.builder.DefaultZoneUseCount
	c.builder.DefaultZone = zoneName
	outerVersion := c.builder.Version
	if strings.HasSuffix(call.Name, version4Suffix) {
		c.builder.Version = schema.FunctionVersion4
	}
	result := c.builder.Call(name, arguments...)
	c.builder.Version = outerVersion
	if c.builder.DefaultZone = outerZone; c.probe != nil && !hasZone && c.builder.DefaultZoneUseCount != previousUseCount {
		c.probe.isDependent[call] = true
	}
	return result
}
