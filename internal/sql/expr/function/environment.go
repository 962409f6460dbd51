package function

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/version"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func listEnvironmentFunctions() []definition {
	defineText := func(name string, dependsOnSession bool, get func(Environment) string) definition {
		return definition{name, 0, 0, caseInsensitive, func(b *Builder, _ []*Node) *Node {
			b.DependsOnEnvironment, b.DependsOnSession = true, b.DependsOnSession || dependsOnSession
			return b.NewLiteral(get(b.environment))
		}}
	}
	const inspectsType = handlesNulls | handlesLowCardinality
	return []definition{
		defineText("version", false, func(Environment) string { return version.ClickHouse }),
		defineText("serverTimezone", false, func(Environment) string { return "UTC" }),
		{"timezone", 0, 0, caseInsensitive, func(b *Builder, _ []*Node) *Node {
			b.DependsOnEnvironment = true
			return b.NewLiteral(cmp.Or(b.localize(column.DateTime).TimeZone, "UTC"))
		}},
		defineText("hostName", true, func(e Environment) string { return e.HostName }),
		defineText("displayName", true, func(e Environment) string { return e.HostName }),
		defineText("currentDatabase current_database database schema", true, func(e Environment) string { return cmp.Or(e.Database, "default") }),
		{"currentUser current_user user", 0, 0, caseInsensitive, func(b *Builder, _ []*Node) *Node {
			b.DependsOnEnvironment, b.DependsOnSession, b.DependsOnUser = true, true, true
			return b.NewLiteral(cmp.Or(b.environment.User, "default"))
		}},
		{"revision", 0, 0, caseInsensitive, func(*Builder, []*Node) *Node { return newInteger(column.UInt32, version.ProtocolRevision) }},
		{"now current_timestamp", 0, 1, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			return b.getTime(resolveDateTime, arguments)
		}},
		{"now64", 0, 2, caseInsensitive, func(b *Builder, arguments []*Node) *Node { return b.getTime(resolveDateTime64, arguments) }},
		{"today current_date curdate", 0, 0, caseInsensitive, func(b *Builder, _ []*Node) *Node { return b.call("toDate", b.call("now")) }},
		{"yesterday", 0, 0, 0, func(b *Builder, _ []*Node) *Node { return b.call("minus", b.call("today"), b.NewLiteral(1)) }},
		defineRandom("rand rand32", column.UInt32, rand.Uint32),
		defineRandom("rand64", column.UInt64, rand.Uint64),
		defineRandom("randCanonical", column.Float64, rand.Float64),
		defineRandom("generateUUIDv4", column.UUID, func() column.Int128 {
			return column.Int128{Low: rand.Uint64()&^0xf000 | 0x4000, High: rand.Uint64()>>2 | 1<<63}
		}),
		{"toTypeName", 1, 1, inspectsType, func(b *Builder, arguments []*Node) *Node {
			name := arguments[0].Type.String()
			if indented := arguments[0].Type.FormatIndented(); indented != name && !b.omitsCorrection(schema.FunctionVersion4) {
				name = indented
			}
			return b.NewLiteral(name)
		}},
		{"timezoneOf timeZoneOf", 1, 1, handlesNulls, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(hasTimeOfDay, arguments...)
			return b.NewLiteral(cmp.Or(b.localize(arguments[0].Type).TimeZone, "UTC"))
		}},
		{"finalizeAggregation", 1, 1, needsFormatVersion4, bindFinalizeAggregation},
		{"identity", 1, 1, inspectsType, func(_ *Builder, arguments []*Node) *Node { return arguments[0] }},
		{"materialize", 1, 1, inspectsType, func(b *Builder, arguments []*Node) *Node {
			operation := newViewOperation(func(vector column.Vector) column.Vector { return vector })
			operation.IsVolatile = true
			return b.apply(arguments[0].Type, operation, arguments...)
		}},
		{"ignore", 0, variadic, inspectsType, func(b *Builder, arguments []*Node) *Node {
			return b.apply(column.UInt8, newFixedOperation(func(results []uint8, _ []column.Vector) { clear(results) }), arguments...)
		}},
		{"throwIf", 1, 2, 0, bindThrowIf},
	}
}

// defineRandom ignores the value of the argument, which tells two calls apart, and in a lambda the elements.
func defineRandom[T column.Scalar](name string, t *column.Type, generate func() T) definition {
	return definition{name, 0, 1, handlesNulls | dropsLowCardinality | caseInsensitive, func(b *Builder, arguments []*Node) *Node {
		operation := newFixedOperation(func(results []T, _ []column.Vector) {
			for row := range results {
				results[row] = generate()
			}
		})
		operation.IsVolatile = true
		return b.apply(t, operation, slices.DeleteFunc(arguments, (*Node).IsConstant)...)
	}}
}

// getTime returns the current time in the type that resolve finds from the optional arguments.
func (b *Builder) getTime(resolve targetResolver, arguments []*Node) *Node {
	b.DependsOnEnvironment, b.DependsOnTime = true, true
	nanoseconds := b.memoize("clock", nil, func() *Node {
		t := &column.Type{Kind: column.KindDateTime64, Scale: 9}
		if !b.environment.Now.IsZero() {
			return newInteger(t, b.environment.Now.UnixNano())
		}
		return b.apply(t, graph.Operation{IsVolatile: true, NewKernel: func() graph.Kernel {
			return func(_ []column.Vector, rowCount int) (column.Vector, error) {
				return column.Repeat(cast.NewInteger(t, column.NewInt128(time.Now().UnixNano())), 0, rowCount), nil
			}
		}})
	})
	return b.convert(resolve(b, append([]*Node{nanoseconds}, arguments...)))
}

func bindThrowIf(b *Builder, arguments []*Node) *Node {
	message := "the argument of throwIf is not zero"
	if len(arguments) == 2 {
		message = b.requireString(arguments[1], "the message")
	}
	return b.apply(column.UInt8, newFallibleOperation(func(results []uint8, operands []column.Vector) error {
		if clear(results); len(graph.SelectRows(nil, column.GetValues[uint8](operands[0]))) > 0 {
			return errcode.New(errcode.BadArguments, "%s", message)
		}
		return nil
	}), b.toMask(arguments[0]))
}
