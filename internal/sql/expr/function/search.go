package function

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func listSearchFunctions() []definition {
	defineAffix := func(name string, hasAffix func(value, affix []byte) bool) definition {
		return definition{name, 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			operation := markBoolean(measureStringPairs(func(value, affix []byte) uint8 { return column.ToByte(hasAffix(value, affix)) }))
			if prefix, ok := peekString(arguments[1]); ok && name == "startsWith" {
				operation.Bound = newPrefixBound([]byte(prefix))
			}
			return b.apply(column.UInt8, operation, arguments...)
		}}
	}
	definePosition := func(name string, flags flags, fold func(*Builder, *Node) *Node, countsRunes bool) definition {
		return definition{name, 2, 2, flags, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			if fold != nil {
				arguments = column.MapSlice(arguments, func(node *Node) *Node { return fold(b, node) })
			}
			return b.apply(column.UInt64, measureStringPairs(func(value, needle []byte) uint64 {
				index := bytes.Index(value, needle)
				if countsRunes && index > 0 {
					index = countCodePoints(value[:index])
				}
				return uint64(index + 1)
			}), arguments...)
		}}
	}
	return []definition{
		{"like", 2, 2, 0, bindLike(false)},
		{"notLike", 2, 2, 0, negated(bindLike(false))},
		{"ilike", 2, 2, 0, bindLike(true)},
		{"notILike", 2, 2, 0, negated(bindLike(true))},
		defineAffix("startsWith", bytes.HasPrefix),
		defineAffix("endsWith", bytes.HasSuffix),
		definePosition("position", caseInsensitive, nil, false),
		definePosition("positionUTF8", 0, nil, true),
		definePosition("positionCaseInsensitive", 0, func(b *Builder, text *Node) *Node { return b.call("lower", text) }, false),
		definePosition("positionCaseInsensitiveUTF8", 0, func(b *Builder, text *Node) *Node {
			return b.apply(column.String, transformStrings(newCaseFolder(b.omitsCorrection(schema.FunctionVersion4))), text)
		}, true),
		{"countSubstrings", 2, 2, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			b.requireKinds(column.Kind.IsString, arguments...)
			return b.apply(column.UInt64, measureStringPairs(func(value, needle []byte) uint64 {
				return uint64(bytes.Count(value, needle) * min(len(needle), 1))
			}), arguments...)
		}},
		{"multiSearchAny", 2, 2, 0, bindMultiSearch},
	}
}

func bindMultiSearch(b *Builder, arguments []*Node) *Node {
	array, isConstant := arguments[1].Constant.(*column.Array)
	if !isConstant || !arguments[0].Type.Kind.IsString() {
		return b.fail(errcode.IllegalColumn, "the arguments must be a string and a constant array of strings")
	}
	var masks []*Node
	for element, elements := 0, array.UsedElements(); element < elements.Len() && b.err == nil; element++ {
		needle := b.requireString(graph.NewConstant(arguments[1].Type.ElementType(), elements.Slice(element, element+1)), "each needle")
		masks = append(masks, b.apply(column.UInt8, newSubstringOperation([]byte(needle), nil), arguments[0]))
	}
	return b.combine(disjunction, masks...)
}

const maximumWildcardCount = 1 << 18

// likePattern is a parsed LIKE pattern.
type likePattern struct {
	// literals holds the texts between the wildcards. The first and the last can be empty.
	literals []string
	// wildcards holds the % or _ after each literal but the last.
	wildcards []byte
}

func parseLikePattern(pattern string) (likePattern, error) {
	var result likePattern
	var literal []byte
	for index := 0; index < len(pattern); index++ {
		switch character := pattern[index]; {
		case len(result.wildcards) > maximumWildcardCount:
			return result, errcode.New(errcode.BadArguments, "a LIKE pattern has more than %d wildcards", maximumWildcardCount)
		case character == '%' || character == '_':
			result.literals, result.wildcards = append(result.literals, string(literal)), append(result.wildcards, character)
			literal = literal[:0]
		case character == '\\' && index+1 == len(pattern):
			return result, errcode.New(errcode.BadArguments, "the LIKE pattern %q ends with a backslash", pattern)
		case character == '\\' && strings.IndexByte(`%_\`, pattern[index+1]) >= 0:
			index++
			literal = append(literal, pattern[index])
		default:
			literal = append(literal, character)
		}
	}
	result.literals = append(result.literals, string(literal))
	return result, nil
}

// newMatcher returns a function that tests one value.
func (p likePattern) newMatcher(ignoresCase bool, compileRegexp func(string) (*matcher, error)) (func([]byte) bool, error) {
	if !ignoresCase && !slices.Contains(p.wildcards, '_') {
		literals := column.MapSlice(p.literals, func(literal string) []byte { return []byte(literal) })
		return func(value []byte) bool { return matchLiterals(value, literals) }, nil
	}
	var source strings.Builder
	for index, wildcard := range p.wildcards {
		source.WriteString(regexp.QuoteMeta(p.literals[index]) + map[byte]string{'%': ".*", '_': "."}[wildcard])
	}
	prefix := map[bool]string{false: "^", true: "(?i)^"}[ignoresCase]
	expression, err := compileRegexp(prefix + source.String() + regexp.QuoteMeta(p.literals[len(p.wildcards)]) + "$")
	if err != nil {
		return nil, err
	}
	return expression.match, nil
}

// matchLiterals matches a pattern whose wildcards are all %.
func matchLiterals(value []byte, literals [][]byte) bool {
	value, ok := bytes.CutPrefix(value, literals[0])
	if len(literals) == 1 {
		return ok && len(value) == 0
	}
	for index := 1; ok && index < len(literals)-1; index++ {
		_, value, ok = bytes.Cut(value, literals[index])
	}
	return ok && bytes.HasSuffix(value, literals[len(literals)-1])
}

func bindLike(ignoresCase bool) binder {
	compile := func(text string, compileRegexp func(string) (*matcher, error)) (likePattern, func([]byte) bool, error) {
		pattern, err := parseLikePattern(text)
		if err != nil {
			return pattern, nil, err
		}
		matches, err := pattern.newMatcher(ignoresCase, compileRegexp)
		return pattern, matches, err
	}
	return func(b *Builder, arguments []*Node) *Node {
		if arguments[0].Type.Kind.IsEnum() {
			arguments[0] = b.convert(arguments[0], column.String)
		}
		b.requireKinds(column.Kind.IsString, arguments...)
		text, isConstant := peekString(arguments[1])
		if isConstant && ignoresCase && isASCII([]byte(text)) {
			return b.call("like", b.call("lower", arguments[0]), b.call("lower", arguments[1]))
		}
		if !isConstant {
			return b.apply(column.UInt8, newVariableMatch(func(ctx context.Context, text string) (func([]byte) bool, error) {
				_, matches, err := compile(text, func(source string) (*matcher, error) { return compileVariableRegexp(ctx, source) })
				return matches, err
			}), arguments...)
		}
		var expression *matcher // Nil if the pattern needs none.
		pattern, matches, err := compile(text, func(source string) (_ *matcher, err error) {
			expression, err = b.compileConstantRegexp(source)
			return expression, err
		})
		switch {
		case err != nil:
			return b.Fail(err)
		case expression == nil:
			return b.apply(column.UInt8, pattern.newOperation(matches, ignoresCase), arguments[0])
		}
		return b.apply(column.UInt8, expression.bindOperation(func(expression *matcher) graph.Operation {
			return pattern.newOperation(expression.match, ignoresCase)
		}), arguments[0])
	}
}

func (p likePattern) newOperation(matches func([]byte) bool, ignoresCase bool) graph.Operation {
	if ignoresCase {
		return newMatchOperation(matches)
	}
	if p.literals[0] != "" {
		operation := newMatchOperation(matches)
		operation.Bound = newPrefixBound([]byte(p.literals[0]))
		return operation
	}
	if string(p.wildcards) == "%%" && p.literals[2] == "" {
		matches = nil
	}
	longest := slices.MaxFunc(p.literals, func(a, b string) int { return len(a) - len(b) })
	return newSubstringOperation([]byte(longest), matches)
}

func newMatchOperation(matches func([]byte) bool) graph.Operation {
	return markBoolean(measureStrings(func(value []byte) uint8 { return column.ToByte(matches(value)) }))
}

// newVariableMatch tests each row against its own pattern.
func newVariableMatch(compile func(ctx context.Context, pattern string) (func([]byte) bool, error)) graph.Operation {
	return graph.WithContext(func(ctx context.Context) graph.Operation {
		return markBoolean(newFallibleOperation(func(results []uint8, operands []column.Vector) (err error) {
			values, patterns := readStrings(operands[0]), readStrings(operands[1])
			var matches func([]byte) bool
			for row := range results {
				if row == 0 || !bytes.Equal(patterns.get(row), patterns.get(row-1)) {
					if matches, err = compile(ctx, string(patterns.get(row))); err != nil {
						return err
					}
				}
				results[row] = column.ToByte(matches(values.get(row)))
			}
			return nil
		}))
	})
}

// newPrefixBound excludes the intervals without a string that starts with prefix.
func newPrefixBound(prefix []byte) func([]graph.Interval) graph.Interval {
	return func(operands []graph.Interval) graph.Interval {
		flags, lows, highs := operands[0].Flags, readStrings(operands[0].Low), readStrings(operands[0].High)
		return graph.NewBooleanInterval(len(flags), func(index int) (mayBeFalse, mayBeTrue bool) {
			low := lows.get(index)
			isAbove := flags[index]&graph.NoLow == 0 && bytes.Compare(low[:min(len(low), len(prefix))], prefix) > 0
			isBelow := flags[index]&graph.NoHigh == 0 && bytes.Compare(highs.get(index), prefix) < 0
			return true, !isAbove && !isBelow
		})
	}
}
