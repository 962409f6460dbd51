package function

import (
	"bytes"
	"context"
	"io"
	"iter"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	// maximumRegexpBytes bounds a compiled constant pattern together with the state of one match, and
	// maximumVariableRegexpBytes a pattern that comes from a row.
	maximumRegexpBytes         = 256 << 20
	maximumVariableRegexpBytes = 16 << 20
	// An instruction needs instructionBytes, and groupBytes for each group.
	instructionBytes = 256
	groupBytes       = 8
	// unicodeClassBytes is what the parser allocates for a class such as \pL.
	unicodeClassBytes = 32 << 10
	// maximumUncheckedSteps bounds the product of instructions and text bytes of a match that cannot be cancelled.
	maximumUncheckedSteps = 1 << 22
)

// matcher is a regular expression whose searches return arbitrary results, quickly, once a context has ended.
type matcher struct {
	ctx              context.Context // It is the lifetime of the statement.
	compiled         *regexp.Regexp
	instructionCount int
	sizeBytes        int
	looksBehind      bool // A match can depend on the character before it.
	// getContinuation returns the pattern that skips one character and then has compiled as its first group.
	getContinuation func() *regexp.Regexp
}

func (b *Builder) compileConstantRegexp(source string) (*matcher, error) {
	m, err := compileRegexp(b.budget.Context(), source, maximumRegexpBytes)
	if err == nil {
		b.hold(m.sizeBytes)
	}
	return m, err
}

// compileVariableRegexp is safe for concurrent use by kernels.
func (b *Builder) compileVariableRegexp(source string) (*matcher, error) {
	if err := b.budget.Context().Err(); err != nil {
		return nil, err
	}
	return compileRegexp(b.budget.Context(), source, maximumVariableRegexpBytes)
}

func compileRegexp(ctx context.Context, source string, limitBytes int) (*matcher, error) {
	refuse := func(cause any) (*matcher, error) {
		return nil, errcode.New(errcode.CannotCompileRegexp, "cannot compile the regular expression %.1000q: %.1000v", source, cause)
	}
	const tooLarge = "it needs too much memory"
	classCount := strings.Count(source, `\p`) + strings.Count(source, `\P`)
	if len(source)*instructionBytes+classCount*unicodeClassBytes > limitBytes {
		return refuse(tooLarge)
	}
	tree, err := syntax.Parse(source, syntax.Perl|syntax.DotNL)
	if err != nil {
		return refuse(err)
	}
	m := &matcher{ctx: ctx, instructionCount: countInstructions(tree), looksBehind: hasLookBehind(tree)}
	m.sizeBytes = m.instructionCount * (instructionBytes + groupBytes*tree.MaxCap())
	if m.sizeBytes > limitBytes {
		return refuse(tooLarge)
	}
	m.compiled, err = regexp.Compile("(?s)" + source)
	if err != nil {
		return refuse(err)
	}
	m.getContinuation = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile("(?s:.)(" + tree.String() + ")") })
	return m, nil
}

func hasLookBehind(tree *syntax.Regexp) bool {
	return slices.Contains([]syntax.Op{syntax.OpBeginLine, syntax.OpBeginText, syntax.OpWordBoundary, syntax.OpNoWordBoundary}, tree.Op) ||
		slices.ContainsFunc(tree.Sub, hasLookBehind)
}

func countInstructions(tree *syntax.Regexp) int {
	count := 1 + len(tree.Rune)/64
	if tree.Op == syntax.OpLiteral {
		count = len(tree.Rune)
	}
	for _, child := range tree.Sub {
		count += countInstructions(child)
	}
	if tree.Op == syntax.OpRepeat {
		count *= max(tree.Min, tree.Max, 1)
	}
	return count
}

// cancellableText is a text that ends with its context.
type cancellableText struct {
	*bytes.Reader
	ctx context.Context // It is the lifetime of the statement.
}

func (t cancellableText) ReadRune() (rune, int, error) {
	if t.ctx.Err() != nil {
		return 0, 0, io.EOF
	}
	return t.Reader.ReadRune()
}

func (m *matcher) newText(value []byte) io.RuneReader {
	return cancellableText{bytes.NewReader(value), m.ctx}
}

// isQuick reports whether a search of sizeBytes can use the faster methods for slices.
func (m *matcher) isQuick(sizeBytes int) bool {
	return sizeBytes <= maximumUncheckedSteps/m.instructionCount && m.ctx.Err() == nil
}

func (m *matcher) match(value []byte) bool {
	if m.isQuick(len(value)) {
		return m.compiled.Match(value)
	}
	return m.compiled.MatchReader(m.newText(value))
}

// findFirst returns the bounds of the first match and of its groups, or nil.
func (m *matcher) findFirst(value []byte) []int {
	if m.isQuick(len(value)) {
		return m.compiled.FindSubmatchIndex(value)
	}
	return m.compiled.FindReaderSubmatchIndex(m.newText(value))
}

// findAll yields the results of FindAllSubmatchIndex, each of whose searches can read the rest of value.
func (m *matcher) findAll(value []byte, limit int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		if m.isQuick(len(value) * len(value)) {
			for _, match := range m.compiled.FindAllSubmatchIndex(value, limit) {
				if !yield(match) {
					return
				}
			}
			return
		}
		for position, previousEnd, count := 0, -1, 0; count != limit && position <= len(value); {
			match := m.findFrom(value, position)
			if match == nil {
				return
			}
			if match[1] != previousEnd { // An empty match directly after another does not count.
				if count++; !yield(match) {
					return
				}
			}
			position, previousEnd = match[1], match[1]
			if match[0] == match[1] {
				_, width := utf8.DecodeRune(value[position:])
				position += max(width, 1)
			}
		}
	}
}

// findFrom is findFirst for the matches from position on. ^ and \b see the character before it.
func (m *matcher) findFrom(value []byte, position int) []int {
	if position == 0 || !m.looksBehind {
		return shiftMatch(m.findFirst(value[position:]), position)
	}
	// The last byte of a longer character reads as one invalid character, which is no letter or newline either.
	match := m.getContinuation().FindReaderSubmatchIndex(m.newText(value[position-1:]))
	return shiftMatch(match[min(len(match), 2):], position-1)
}

func shiftMatch(match []int, distance int) []int {
	for index, offset := range match {
		if offset >= 0 {
			match[index] += distance
		}
	}
	return match
}
