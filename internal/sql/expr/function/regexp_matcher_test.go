package function

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func generateText(random *rand.Rand) (value []byte) {
	characters := []string{"a", "a", "b", "b", "k", " ", "\n", "é", "€", "\u212a", "\ufffd", "\xff", "\xe2", "\x82"}
	for range random.IntN(12) {
		value = append(value, characters[random.IntN(len(characters))]...)
	}
	return value
}

func generatePattern(random *rand.Rand, depth int) string {
	forms := strings.Fields(`a b ab k é . . [^a] [ab] [^é] [a€] \w \S \pL \x{fffd} [^\x00-\x{10ffff}] ^ $ \b \B (?:)`)
	if depth > 0 {
		forms = strings.Fields(`# ## ## ### (#) (#|#) (?:#|#) (?:#)* (?:#)* (?:#)+ (#)* (?:#)? (?:#)*? (#)+? (?:#){1,2} (?i:#) (?m-s:#)`)
	}
	pattern := forms[random.IntN(len(forms))]
	for strings.Contains(pattern, "#") {
		pattern = strings.Replace(pattern, "#", generatePattern(random, max(depth-1-random.IntN(2), 0)), 1)
	}
	return pattern
}

func requireSameMatches(t *testing.T, m *matcher, value []byte) {
	t.Helper()
	var actual [][]int
	var cursor matchCursor
	for match := m.findNext(value, &cursor, new(matchBuffer)); match != nil; match = m.findNext(value, &cursor, new(matchBuffer)) {
		actual = append(actual, match)
	}
	expected := m.compiled.FindAllSubmatchIndex(value, -1)
	if !slices.EqualFunc(actual, expected, slices.Equal) || m.match(value) != (expected != nil) {
		t.Fatalf("pattern %q in %q: matches %v, expected %v", m.compiled, value, actual, expected)
	}
	expectedText := string(value)
	if expected != nil {
		start, end := expected[0][0], expected[0][1]
		expectedText = expectedText[:start] + "<" + expectedText[start:end] + ">" + expectedText[end:]
	}
	if text := m.appendReplaced(nil, value, parseReplacement(`<\0>`), 1, new(matchBuffer)); string(text) != expectedText {
		t.Fatalf("pattern %q in %q: a limit of 1 match gives %q, expected %q", m.compiled, value, text, expectedText)
	}
}

func TestCancellableSearchFindsSameMatches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, pattern := range []string{`a`, `^a`, `(?m)^(a|b)`, `\b`, `\Ba`, `a*`, `(a)|(b)`, `.`, `b*$`, `a*b|a`, `(?i)É+?`, `\Qa b`, `(?U)a+`} {
		m, err := compileRegexp(t.Context(), pattern, maximumRegexpBytes)
		require.NoError(t, err)
		m.instructionCount = 2 * maximumUncheckedSteps // No search is quick.
		for range 300 {
			requireSameMatches(t, m, generateText(random))
		}
	}
}

func compileWithBacktracker(t *testing.T, pattern string) *matcher {
	m, err := compileRegexp(t.Context(), pattern, maximumRegexpBytes)
	require.NoError(t, err)
	m.backtracker = newBacktracker(m.tree)
	return m
}

func FuzzBacktrackerFindsSameMatches(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		for range 5000 {
			m := compileWithBacktracker(t, generatePattern(random, 3)+generatePattern(random, random.IntN(5)))
			for range 20 {
				requireSameMatches(t, m, generateText(random))
			}
		}
	})
}

func TestBacktrackerAbandonsOnlyExpensiveSearches(t *testing.T) {
	for _, test := range []struct {
		pattern, value string
		isDecided      bool
	}{
		{`^\w+://(?:www\.)?([^/]+)/.*\.html$`, "https://www.site.example/a/b.html?c.html", true},
		{`^(a+)+b|c`, strings.Repeat("a", 100) + "c", false},
		{`(a*)*b`, "aab", false},
		{`(?:(a)|b)*c`, strings.Repeat("a", maximumChoiceCount) + "c", false},
	} {
		m := compileWithBacktracker(t, test.pattern)
		if _, isDecided := m.backtracker.search([]byte(test.value), 0, make([]int, 4)); isDecided != test.isDecided {
			t.Errorf("pattern %q: isDecided is %t, expected %t", test.pattern, isDecided, test.isDecided)
		}
		requireSameMatches(t, m, []byte(test.value))
	}
}
