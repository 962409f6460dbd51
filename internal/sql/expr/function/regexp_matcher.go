package function

import (
	"bytes"
	"context"
	"io"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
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
	ctx              context.Context // It is the lifetime of the evaluation.
	tree             *syntax.Regexp
	compiled         *regexp.Regexp
	backtracker      *backtracker // Nil for a long pattern, and for one that comes from a row.
	instructionCount int
	sizeBytes        int
	looksBehind      bool // A match can depend on the character before it.
	// getContinuation returns the pattern that skips one character and then has compiled as its first group.
	getContinuation func() *regexp.Regexp
}

func (b *Builder) compileConstantRegexp(source string) (*matcher, error) {
	m, err := compileRegexp(context.Background(), source, maximumRegexpBytes)
	if err != nil {
		return nil, err
	}
	m.backtracker = newBacktracker(m.tree)
	if m.backtracker != nil {
		m.sizeBytes += m.backtracker.getSizeBytes()
	}
	b.hold(m.sizeBytes)
	return m, nil
}

// withContext returns m for an evaluation that ends with ctx.
func (m *matcher) withContext(ctx context.Context) *matcher {
	copied := *m
	copied.ctx = ctx
	return &copied
}

// bindOperation returns the operation of create, whose matcher ends with the evaluation.
func (m *matcher) bindOperation(create func(*matcher) graph.Operation) graph.Operation {
	return graph.WithContext(func(ctx context.Context) graph.Operation { return create(m.withContext(ctx)) })
}

// compileVariableRegexp compiles the pattern of a row.
func compileVariableRegexp(ctx context.Context, source string) (*matcher, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return compileRegexp(ctx, source, maximumVariableRegexpBytes)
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
	m := &matcher{ctx: ctx, tree: tree, instructionCount: countInstructions(tree), looksBehind: hasLookBehind(tree)}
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
	ctx context.Context // It is the lifetime of the evaluation.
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
	return sizeBytes*m.instructionCount <= maximumUncheckedSteps && m.ctx.Err() == nil
}

func (m *matcher) match(value []byte) bool {
	if !m.isQuick(len(value)) {
		return m.compiled.MatchReader(m.newText(value))
	}
	if m.backtracker != nil {
		if isFound, isDecided := m.backtracker.search(value, 0, make([]int, 2)); isDecided {
			return isFound
		}
	}
	return m.compiled.Match(value)
}

// matchBuffer has room for the bounds of a match and of the groups that a replacement can name.
type matchBuffer [20]int

// matchCursor is the state of an iteration over the results of FindAllSubmatchIndex.
type matchCursor struct {
	position, previousEnd, matchCount int
}

// findNext returns the next match in value, or nil. Each search can read the rest of value.
func (m *matcher) findNext(value []byte, cursor *matchCursor, buffer *matchBuffer) []int {
	for cursor.position <= len(value) {
		match := m.findFrom(value, cursor.position, buffer)
		if match == nil {
			break
		}
		isNew := cursor.matchCount == 0 || match[1] != cursor.previousEnd // An empty match directly after another does not count.
		cursor.position, cursor.previousEnd = match[1], match[1]
		if match[0] == match[1] {
			_, width := utf8.DecodeRune(value[cursor.position:])
			cursor.position += max(width, 1)
		}
		if isNew {
			cursor.matchCount++
			return match
		}
	}
	return nil
}

// findFrom returns the bounds of the first match from position on and of its groups, or nil. ^ and \b see the character
// before position. The result can alias buffer.
func (m *matcher) findFrom(value []byte, position int, buffer *matchBuffer) []int {
	if boundCount := 2 + 2*m.compiled.NumSubexp(); m.backtracker != nil && boundCount <= len(buffer) && m.isQuick(len(value)) {
		if isFound, isDecided := m.backtracker.search(value, position, buffer[:boundCount]); isFound {
			return buffer[:boundCount]
		} else if isDecided {
			return nil
		}
	}
	if position == 0 || !m.looksBehind {
		if m.isQuick(len(value) - position) {
			return shiftMatch(m.compiled.FindSubmatchIndex(value[position:]), position)
		}
		return shiftMatch(m.compiled.FindReaderSubmatchIndex(m.newText(value[position:])), position)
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
