package function

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

func listRegexpFunctions() []definition {
	return []definition{
		{"match REGEXP_MATCHES", 2, 2, caseInsensitive, bindMatch},
		{"extract", 2, 2, 0, func(b *Builder, arguments []*Node) *Node {
			expression := b.requireRegexp(arguments[1])
			return b.extractGroup(arguments[0], expression, min(expression.compiled.NumSubexp(), 1))
		}},
		{"regexpExtract REGEXP_EXTRACT", 2, 3, caseInsensitive, func(b *Builder, arguments []*Node) *Node {
			expression := b.requireRegexp(arguments[1])
			group := b.requireInteger(append(arguments, b.NewLiteral(1))[2], "the group", 0, int64(expression.compiled.NumSubexp()))
			return b.extractGroup(arguments[0], expression, int(group))
		}},
		{"extractAll", 2, 2, 0, bindExtractAll},
		{"splitByRegexp", 2, 2, 0, bindSplitByRegexp},
		{"replaceRegexpOne", 3, 3, 0, bindRegexpReplace(1)},
		{"replaceRegexpAll REGEXP_REPLACE", 3, 3, caseInsensitive, bindRegexpReplace(-1)},
	}
}

func (b *Builder) requireRegexp(node *Node) *matcher {
	expression, err := b.compileConstantRegexp(b.requireString(node, "the pattern"))
	if err != nil {
		b.Fail(err)
		expression, _ = b.compileConstantRegexp("") // It cannot fail.
	}
	return expression
}

func bindMatch(b *Builder, arguments []*Node) *Node {
	b.requireKinds(column.Kind.IsString, arguments...)
	if !arguments[1].IsConstant() {
		return b.apply(column.UInt8, newVariableMatch(func(ctx context.Context, pattern string) (func([]byte) bool, error) {
			expression, err := compileVariableRegexp(ctx, pattern)
			return expression.match, err
		}), arguments...)
	}
	expression := b.requireRegexp(arguments[1])
	prefix, _ := expression.compiled.LiteralPrefix()
	return b.apply(column.UInt8, expression.bindOperation(func(expression *matcher) graph.Operation {
		return newSubstringOperation([]byte(prefix), expression.match)
	}), arguments[0])
}

// getGroup returns the text of a group, which is empty if the group took no part in match.
func getGroup(value []byte, match []int, group int) []byte {
	if match == nil || match[2*group] < 0 {
		return nil
	}
	return value[match[2*group]:match[2*group+1]]
}

func (b *Builder) extractGroup(node *Node, expression *matcher, group int) *Node {
	b.requireKinds(column.Kind.IsString, node)
	return b.apply(column.String, expression.bindOperation(func(expression *matcher) graph.Operation {
		return transformStrings(func(buffer, value []byte) []byte {
			return append(buffer, getGroup(value, expression.findFrom(value, 0, new(matchBuffer)), group)...)
		})
	}), node)
}

// splitWithRegexp is splitStrings for a split that searches with expression.
func (b *Builder) splitWithRegexp(node *Node, expression *matcher, split func(expression *matcher, parts *column.Strings, value []byte)) *Node {
	b.requireKinds(column.Kind.IsString, node)
	return b.apply(column.ArrayOf(column.String), expression.bindOperation(func(expression *matcher) graph.Operation {
		return newSplitOperation(func(parts *column.Strings, value []byte) { split(expression, parts, value) })
	}), node)
}

// bindExtractAll stops at the first empty match, as ClickHouse does.
func bindExtractAll(b *Builder, arguments []*Node) *Node {
	expression := b.requireRegexp(arguments[1])
	group := min(expression.compiled.NumSubexp(), 1)
	return b.splitWithRegexp(arguments[0], expression, func(expression *matcher, parts *column.Strings, value []byte) {
		var bounds matchBuffer
		for match := expression.findFrom(value, 0, &bounds); match != nil && match[1] > match[0]; match = b.findNextMatch(expression, value, match[1], &bounds) {
			parts.Append(getGroup(value, match, group))
		}
	})
}

func bindSplitByRegexp(b *Builder, arguments []*Node) *Node {
	if pattern, _ := peekString(arguments[0]); pattern == "" {
		return bindSplit(b, arguments)
	}
	expression := b.requireRegexp(arguments[0])
	return b.splitWithRegexp(arguments[1], expression, func(expression *matcher, parts *column.Strings, value []byte) {
		start := 0
		var bounds matchBuffer
		for match := expression.findFrom(value, 0, &bounds); match != nil && match[1] > match[0]; match = b.findNextMatch(expression, value, start, &bounds) {
			parts.Append(value[start:match[0]])
			start = match[1]
		}
		parts.Append(value[start:])
	})
}

// replacementPart is a text and the group that follows it, or -1.
type replacementPart struct {
	text  []byte
	group int
}

// parseReplacement reads a text in which \0 to \9 are groups and \\ is a backslash.
func parseReplacement(text string) []replacementPart {
	parts := []replacementPart{{group: -1}}
	for index := 0; index < len(text); index++ {
		last := &parts[len(parts)-1]
		if text[index] == '\\' && index+1 < len(text) {
			if next := text[index+1]; next >= '0' && next <= '9' {
				last.group, index = int(next-'0'), index+1
				parts = append(parts, replacementPart{group: -1})
				continue
			} else if next == '\\' {
				index++
			}
		}
		last.text = append(last.text, text[index])
	}
	return parts
}

// bindRegexpReplace replaces at most limit matches, or all for -1.
func bindRegexpReplace(limit int) binder {
	return func(b *Builder, arguments []*Node) *Node {
		b.requireKinds(column.Kind.IsString, arguments...)
		expression, replacement := b.requireRegexp(arguments[1]), b.requireString(arguments[2], "the replacement")
		parts := parseReplacement(replacement)
		for _, part := range parts {
			if part.group > expression.compiled.NumSubexp() {
				return b.fail(errcode.BadArguments, "the pattern has no group %d", part.group)
			}
		}
		if pattern, _ := peekString(arguments[1]); pattern == "" {
			return b.convert(arguments[0], column.String)
		}
		// ClickHouse also replaces the empty matches after a match and inside a character, which Go does not find.
		if limit < 0 && replacement != "" && len(expression.compiled.FindAllString("\x00\x00", -1)) > 2 {
			return b.fail(errcode.NotImplemented, "a pattern that matches the empty string everywhere is not supported")
		}
		operation := expression.bindOperation(func(expression *matcher) graph.Operation {
			return buildStrings(func(operands []column.Vector) rowAppender {
				values, bounds := readStrings(operands[0]), new(matchBuffer)
				return func(buffer []byte, row int) []byte {
					return expression.appendReplaced(buffer, values.get(row), parts, limit, bounds)
				}
			})
		})
		return b.apply(column.String, withEstimate(operation, func(operands []column.Vector) int {
			valueBytes, matchCount := column.MeasureExpanded(operands[0]), operands[0].Len()
			if limit < 0 {
				matchCount = valueBytes
			}
			return valueBytes*len(parts) + matchCount*len(replacement)
		}), arguments[0])
	}
}

// appendReplaced appends value with parts in place of its first limit matches, or of all for -1.
func (m *matcher) appendReplaced(buffer, value []byte, parts []replacementPart, limit int, bounds *matchBuffer) []byte {
	if m.backtracker != nil && m.backtracker.isAnchored {
		limit = 1
	}
	copied := 0
	for cursor := (matchCursor{}); cursor.matchCount != limit; {
		match := m.findNext(value, &cursor, bounds)
		if match == nil {
			break
		}
		buffer, copied = appendShort(buffer, value[copied:match[0]]), match[1]
		for index := range parts {
			if buffer = appendShort(buffer, parts[index].text); parts[index].group >= 0 {
				buffer = append(buffer, getGroup(value, match, parts[index].group)...)
			}
		}
	}
	return appendShort(buffer, value[copied:])
}

// appendShort is append for a text that is often empty.
func appendShort(buffer, text []byte) []byte {
	if len(text) == 0 {
		return buffer
	}
	return append(buffer, text...)
}
