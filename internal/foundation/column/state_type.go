package column

import (
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// StateType is the call in AggregateFunction(Function(Parameters), Arguments). A value of that type is a string that
// package aggregate encodes.
type StateType struct {
	Function   string
	Parameters []float64
	Arguments  []*Type
}

// StateOf returns the type of the states of call.
func StateOf(call StateType) *Type { return &Type{Kind: KindString, State: &call} }

func (s *StateType) String() string {
	function := s.Function
	if s.Parameters != nil {
		function += "(" + strings.Join(MapSlice(s.Parameters, func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }), ", ") + ")"
	}
	return "AggregateFunction(" + strings.Join(append([]string{function}, MapSlice(s.Arguments, (*Type).String)...), ", ") + ")"
}

func (s *StateType) isEqual(other *StateType) bool {
	return s == other || s != nil && other != nil && s.String() == other.String()
}

// HasEncodingOf reports whether a state of either call is one of the other. The combinator -If, the levels of a quantile, the
// argument of count and time zones do not matter.
func (s *StateType) HasEncodingOf(other *StateType) bool {
	return s.normalize().isEqual(other.normalize())
}

func (s *StateType) normalize() *StateType {
	result := *s
	for strings.HasSuffix(result.Function, "If") && len(result.Arguments) > 0 {
		result.Function, result.Arguments = strings.TrimSuffix(result.Function, "If"), result.Arguments[:len(result.Arguments)-1]
	}
	result.Function = strings.ToLower(result.Function)
	for _, prefix := range []string{"quantiles", "quantile", "median"} {
		if method, isQuantile := strings.CutPrefix(result.Function, prefix); isQuantile {
			result.Function, result.Parameters = "quantile"+method, nil
			break
		}
	}
	if result.Function == "count" {
		result.Arguments = nil
	}
	result.Arguments = MapSlice(result.Arguments, func(argument *Type) *Type {
		return argument.mapLevels(func(t *Type) { t.LowCardinality, t.TimeZone = false, "" })
	})
	return &result
}

// mapLevels returns a copy of t in which change has been applied to it and to all its elements.
func (t *Type) mapLevels(change func(*Type)) *Type {
	result := *t
	if change(&result); t.Elements != nil {
		result.Elements = MapSlice(t.Elements, func(element *Type) *Type { return element.mapLevels(change) })
	}
	return &result
}

// HasState reports whether t or one of its elements is an AggregateFunction.
func (t *Type) HasState() bool {
	return t.State != nil || slices.ContainsFunc(t.Elements, (*Type).HasState)
}

// HideStates returns fields with String in place of each AggregateFunction. In a binary format, a client would expect
// ClickHouse's encoding under that name.
func HideStates(fields []Field) []Field {
	if !slices.ContainsFunc(fields, func(field Field) bool { return field.Type.HasState() }) {
		return fields
	}
	return MapSlice(fields, func(field Field) Field {
		field.Type = field.Type.mapLevels(func(t *Type) { t.State = nil })
		return field
	})
}

// parseState parses the text between the parentheses of AggregateFunction or SimpleAggregateFunction.
func (p *typeParser) parseState(depth int) StateType {
	call := StateType{Function: p.readWord()}
	if call.Function == "" {
		p.failSyntax("an aggregate function")
	}
	if p.accept('(') {
		for hasNext := true; hasNext; hasNext = p.accept(',') {
			length := max(strings.IndexAny(p.text[p.offset:], ",)"), 0)
			value, err := strconv.ParseFloat(strings.ReplaceAll(p.text[p.offset:p.offset+length], " ", ""), 64)
			if p.offset += length; err != nil {
				p.failSyntax("a number")
			}
			call.Parameters = append(call.Parameters, value)
		}
		p.expect(')')
	}
	for p.accept(',') {
		call.Arguments = append(call.Arguments, p.parseType(depth+1))
	}
	return call
}

// parseSimpleState returns T for SimpleAggregateFunction(f, T). Only the definition of a column records f.
func (p *typeParser) parseSimpleState(depth int) *Type {
	call := p.parseState(depth)
	if len(call.Arguments) != 1 || call.Parameters != nil {
		p.fail(errcode.NotImplemented, "SimpleAggregateFunction needs a function without parameters, and one type")
		return Nothing
	}
	return call.Arguments[0]
}

// FindSimpleFunction returns f if name, which ParseType accepts, is SimpleAggregateFunction(f, T), and otherwise the empty string.
func FindSimpleFunction(name string) string {
	p := typeParser{text: name}
	if !strings.EqualFold(p.readWord(), "SimpleAggregateFunction") || !p.accept('(') {
		return ""
	}
	return p.readWord()
}
