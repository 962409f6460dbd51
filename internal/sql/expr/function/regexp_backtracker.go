package function

import (
	"bytes"
	"encoding/binary"
	"math"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
	"unsafe"
)

const (
	maximumBacktrackerInstructions = 1000
	// A search is abandoned after baseSearchSteps, plus searchStepsPerByte for each byte of its text.
	baseSearchSteps    = 256
	searchStepsPerByte = 16
	// maximumChoiceCount bounds the stack of a search.
	maximumChoiceCount = 1 << 12
)

// byteSet has a flag for each byte. All bytes outside ASCII have the same flag, so a scan stops only between characters.
type byteSet [256]bool

// lookahead says at which positions a match can continue: before one of bytes, or at the end of the text.
type lookahead struct {
	bytes      byteSet
	acceptsEnd bool
}

func (l *lookahead) accepts(value []byte, position int) bool {
	if position < len(value) {
		return l.bytes[value[position]]
	}
	return l.acceptsEnd
}

// instruction is a syntax.Inst with lookup tables.
type instruction struct {
	syntax.Inst
	next *instruction // What follows a match of this one, or of its whole loop.
	// literal holds the ASCII characters of this instruction and of those that Out now skips.
	literal []byte
	// word is literal as a little-endian number, if it has at most 8 bytes. wordMask covers them, and is otherwise 0.
	word, wordMask uint64
	// loop is set for the choice of a greedy repetition of one character. It is also set for the character that begins a possessive
	// repetition with +, which has a minimumLength of 1.
	loop          *characterLoop
	minimumLength int
	first         lookahead // For an instruction that reads a character, it is exact within ASCII.
	hasLookahead  bool
}

type characterLoop struct {
	class *instruction
	// isBytewise says that the class has all characters outside ASCII or none. It then lacks exactly the bytes in excluded.
	isBytewise bool
	excluded   []byte
	// isPossessive says that no character of the class can follow the loop, so only the longest repetition can match.
	isPossessive bool
}

// backtracker finds the same matches as package regexp, without allocations. It scans repetitions in tight loops, and
// does not record the states that it has visited. A search can therefore take exponential time, so it has a step limit, after
// which the caller must use package regexp (journal/wide-queries.md). It is safe for concurrent use.
type backtracker struct {
	instructions []instruction
	start        uint32
	entry        *instruction // The first that a search has to run.
	isAnchored   bool
	prefix       []byte // Every match starts with it.
	afterPrefix  *lookahead
	// leadingLoop is set if the pattern starts with a greedy repetition. If no match starts at a position, then none starts later
	// within the repetition from there.
	leadingLoop *characterLoop
}

// newBacktracker returns nil if the program of tree is too long.
func newBacktracker(tree *syntax.Regexp) *backtracker {
	if countInstructions(tree) > maximumBacktrackerInstructions {
		return nil
	}
	program, _ := syntax.Compile(tree.Simplify()) // It returns no errors.
	b := &backtracker{
		instructions: make([]instruction, len(program.Inst)), start: uint32(program.Start),
		isAnchored: program.StartCond()&syntax.EmptyBeginText != 0,
	}
	for index, source := range program.Inst {
		b.instructions[index].Inst = source
	}
	for index := range b.instructions {
		b.computeLookahead(uint32(index))
		b.instructions[index].loop = b.findLoop(uint32(index))
	}
	leading := &b.instructions[b.start]
	for leading.Op == syntax.InstCapture || leading.Op == syntax.InstNop {
		leading = &b.instructions[leading.Out]
	}
	b.leadingLoop = leading.loop
	if loop := b.instructions[leading.Out].loop; loop != nil && loop.class == leading {
		b.leadingLoop = loop
	}
	for index, source := range program.Inst {
		for current := &b.instructions[index]; source.Op == syntax.InstRune1 && source.Rune[0] < utf8.RuneSelf; source = program.Inst[source.Out] {
			current.literal, current.Out = append(current.literal, byte(source.Rune[0])), source.Out
		}
	}
	for index := range b.instructions {
		current := &b.instructions[index]
		if current.next = &b.instructions[current.Out]; current.loop != nil {
			current.next = &b.instructions[current.Arg]
		}
	}
	for index := range b.instructions {
		b.instructions[index].fuseWithNext()
	}
	if b.entry = &b.instructions[b.start]; b.entry.Op == syntax.InstEmptyWidth && syntax.EmptyOp(b.entry.Arg) == syntax.EmptyBeginText {
		b.entry = b.entry.next // An anchored search begins only at position 0.
	}
	b.prefix, b.afterPrefix = leading.literal, &b.instructions[leading.Out].first
	return b
}

// fuseWithNext makes one step of a short literal, or of a character and the loop that repeats it.
func (i *instruction) fuseWithNext() {
	if length := len(i.literal); length > 0 && length <= 8 {
		i.word, i.wordMask = binary.LittleEndian.Uint64(append(slices.Clone(i.literal), make([]byte, 8)...)), math.MaxUint64>>(64-8*length)
	} else if loop := i.next.loop; length == 0 && loop != nil && loop.class == i && loop.isPossessive && i.next != i {
		i.loop, i.minimumLength, i.next = loop, 1, i.next.next
	}
}

func (b *backtracker) getSizeBytes() int {
	return len(b.instructions) * (int(unsafe.Sizeof(instruction{})) + len(b.instructions))
}

func (i *instruction) readsCharacter() bool { return i.Op >= syntax.InstRune }

// classifyNonASCII reports whether i can match some characters outside ASCII, and whether it is known to match all of them.
func (i *instruction) classifyNonASCII() (matchesSome, matchesAll bool) {
	switch count := len(i.Rune); count {
	case 0:
		return false, false
	case 1:
		return i.Rune[0] >= utf8.RuneSelf || syntax.Flags(i.Arg)&syntax.FoldCase != 0, false
	default:
		return i.Rune[count-1] >= utf8.RuneSelf, i.Rune[count-2] <= utf8.RuneSelf && i.Rune[count-1] == unicode.MaxRune
	}
}

func (b *backtracker) computeLookahead(index uint32) *lookahead {
	current := &b.instructions[index]
	first := &current.first
	if current.hasLookahead {
		return first
	}
	// Every position is accepted after a match, and by a cycle that returns here without reading a character.
	current.hasLookahead, first.acceptsEnd = true, true
	for character := range first.bytes {
		first.bytes[character] = true
	}
	switch {
	case current.readsCharacter():
		matchesSome, _ := current.classifyNonASCII()
		first.acceptsEnd = false
		for character := range first.bytes {
			first.bytes[character] = character >= utf8.RuneSelf && matchesSome || character < utf8.RuneSelf && current.MatchRune(rune(character))
		}
	case current.Op == syntax.InstAlt:
		preferred, other := b.computeLookahead(current.Out), b.computeLookahead(current.Arg)
		first.acceptsEnd = preferred.acceptsEnd || other.acceptsEnd
		for character := range first.bytes {
			first.bytes[character] = preferred.bytes[character] || other.bytes[character]
		}
	case current.Op == syntax.InstEmptyWidth && syntax.EmptyOp(current.Arg)&syntax.EmptyEndText != 0:
		*first = lookahead{acceptsEnd: true}
	case current.Op != syntax.InstMatch && current.Op != syntax.InstFail:
		*first = *b.computeLookahead(current.Out)
	}
	return first
}

func (b *backtracker) findLoop(index uint32) *characterLoop {
	choice := &b.instructions[index]
	class := &b.instructions[choice.Out]
	if choice.Op != syntax.InstAlt || !class.readsCharacter() || class.Out != index {
		return nil
	}
	matchesSome, matchesAll := class.classifyNonASCII()
	loop, following := &characterLoop{class: class, isBytewise: matchesAll || !matchesSome, isPossessive: true}, b.computeLookahead(choice.Arg)
	for character, isMember := range &b.computeLookahead(choice.Out).bytes {
		if !isMember {
			loop.excluded = append(loop.excluded, byte(character))
		} else if following.bytes[character] {
			loop.isPossessive = false
		}
	}
	return loop
}

// matchCharacter returns the size of the character at position if i matches it, and otherwise 0.
func (i *instruction) matchCharacter(value []byte, position int) int {
	if !i.first.accepts(value, position) {
		return 0
	}
	if value[position] < utf8.RuneSelf {
		return 1
	}
	if character, sizeBytes := utf8.DecodeRune(value[position:]); i.MatchRune(character) {
		return sizeBytes
	}
	return 0
}

// findEnd returns the end of the longest repetition from position.
func (l *characterLoop) findEnd(value []byte, position int) int {
	switch {
	case !l.isBytewise:
		for sizeBytes := 1; sizeBytes > 0; position += sizeBytes {
			sizeBytes = l.class.matchCharacter(value, position)
		}
		return position
	case len(l.excluded) > 1:
		for members := &l.class.first.bytes; position < len(value) && members[value[position]]; {
			position++
		}
		return position
	case len(l.excluded) == 1:
		if offset := bytes.IndexByte(value[position:], l.excluded[0]); offset >= 0 {
			return position + offset
		}
	}
	return len(value)
}

func satisfiesAssertion(assertion syntax.EmptyOp, value []byte, position int) bool {
	switch assertion {
	case syntax.EmptyBeginText:
		return position == 0
	case syntax.EmptyEndText:
		return position == len(value)
	}
	// A byte of a longer character is neither a newline nor a word character, like the character itself.
	before, after := rune(-1), rune(-1)
	if position > 0 {
		before = rune(value[position-1])
	}
	if position < len(value) {
		after = rune(value[position])
	}
	return assertion&^syntax.EmptyOpContext(before, after) == 0
}

// choice is an instruction to try at each character from position back to firstPosition. If firstPosition is
// restoresBound, it instead restores the bound of a group with that index to position.
type choice struct {
	index                   uint32
	position, firstPosition int32
}

const restoresBound = -1

// search looks for the first match at or after start in value, which is shorter than 2 GiB. It sets the bounds of the match and of as many
// groups as fit. If isDecided is false, the search has reached a limit.
func (b *backtracker) search(value []byte, start int, bounds []int) (isFound, isDecided bool) {
	if b.isAnchored && start > 0 {
		return false, true
	}
	for index := range bounds {
		bounds[index] = -1
	}
	remainingSteps, choices := baseSearchSteps+searchStepsPerByte*(len(value)-start), make([]choice, 0, 16)
	for {
		start = b.findCandidate(value, start)
		if !b.instructions[b.start].first.accepts(value, start) {
			return false, true
		}
		bounds[0] = start
		bounds[1], remainingSteps = b.matchAt(value, start, bounds, choices, remainingSteps)
		if bounds[1] < 0 && b.leadingLoop != nil {
			start = b.leadingLoop.findEnd(value, start)
		}
		if bounds[1] >= 0 || remainingSteps <= 0 || b.isAnchored || start == len(value) {
			return bounds[1] >= 0, remainingSteps > 0
		}
		_, sizeBytes := utf8.DecodeRune(value[start:])
		start += sizeBytes
	}
}

// findCandidate returns the first position from start at which a match can begin, or len(value).
func (b *backtracker) findCandidate(value []byte, start int) int {
	if b.isAnchored {
		return start
	}
	if b.prefix == nil {
		for first := &b.instructions[b.start].first.bytes; start < len(value) && !first[value[start]]; {
			start++
		}
		return start
	}
	for ; ; start++ {
		offset := bytes.Index(value[start:], b.prefix)
		if offset < 0 {
			return len(value)
		}
		start += offset
		if b.afterPrefix.accepts(value, start+len(b.prefix)) {
			return start
		}
	}
}

// matchAt returns the end of the match that starts at position, or -1, and what is left of remainingSteps.
func (b *backtracker) matchAt(value []byte, position int, bounds []int, choices []choice, remainingSteps int) (int, int) {
	for next := b.entry; remainingSteps > 0 && len(choices) < maximumChoiceCount; remainingSteps-- {
		current, isMatching := next, true
		next = current.next
		switch {
		case current.wordMask != 0 && position+8 <= len(value):
			isMatching = binary.LittleEndian.Uint64(value[position:])&current.wordMask == current.word
			position += len(current.literal)
		case current.literal != nil:
			isMatching = bytes.HasPrefix(value[position:], current.literal)
			position += len(current.literal)
		case current.loop != nil:
			end := current.loop.findEnd(value, position)
			if isMatching = end-position >= current.minimumLength; !current.loop.isPossessive {
				choices, isMatching = append(choices, choice{current.Arg, int32(end), int32(position)}), false
			}
			position, remainingSteps = end, remainingSteps-(end-position)
		case current.Op == syntax.InstAlt:
			if !next.first.accepts(value, position) {
				next = &b.instructions[current.Arg]
			} else if b.instructions[current.Arg].first.accepts(value, position) {
				choices = append(choices, choice{current.Arg, int32(position), int32(position)})
			}
		case current.Op == syntax.InstCapture && int(current.Arg) < len(bounds):
			if len(choices) > 0 || !b.isAnchored { // Otherwise a failure ends the search.
				choices = append(choices, choice{current.Arg, int32(bounds[current.Arg]), restoresBound})
			}
			bounds[current.Arg] = position
		case current.readsCharacter():
			sizeBytes := current.matchCharacter(value, position)
			position, isMatching = position+sizeBytes, sizeBytes > 0
		case current.Op == syntax.InstEmptyWidth:
			isMatching = satisfiesAssertion(syntax.EmptyOp(current.Arg), value, position)
		case current.Op == syntax.InstMatch:
			return position, remainingSteps
		case current.Op == syntax.InstFail:
			isMatching = false
		}
		if isMatching {
			continue
		}
		var index uint32
		if choices, index, position = b.backtrack(value, bounds, choices); position < 0 {
			return -1, remainingSteps - 1
		}
		next = &b.instructions[index]
	}
	return -1, 0
}

// backtrack removes the next alternative from choices and returns it. position is -1 if there is none.
func (b *backtracker) backtrack(value []byte, bounds []int, choices []choice) (remaining []choice, index uint32, position int) {
	for ; len(choices) > 0; choices = choices[:len(choices)-1] {
		last := &choices[len(choices)-1]
		position, firstPosition := int(last.position), int(last.firstPosition)
		if firstPosition == restoresBound {
			bounds[last.index] = position
			continue
		}
		for first := &b.instructions[last.index].first; position > firstPosition; {
			previous := position - 1
			if value[previous] >= utf8.RuneSelf {
				_, sizeBytes := utf8.DecodeLastRune(value[firstPosition:position])
				previous = position - sizeBytes
			}
			if first.accepts(value, position) {
				last.position = int32(previous)
				return choices, last.index, position
			}
			position = previous
		}
		return choices[:len(choices)-1], last.index, position
	}
	return nil, 0, -1
}
