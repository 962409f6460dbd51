package function

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCancellableSearchFindsSameMatches(t *testing.T) {
	random, characters := rand.New(rand.NewPCG(1, 1)), []string{"a", "b", " ", "\n", "é", "€", "\xff"}
	for _, pattern := range []string{`a`, `^a`, `(?m)^(a|b)`, `\b`, `\Ba`, `a*`, `(a)|(b)`, `.`, `b*$`, `a*b|a`, `(?i)É+?`, `\Qa b`, `(?U)a+`} {
		m, err := compileRegexp(t.Context(), pattern, maximumRegexpBytes)
		require.NoError(t, err)
		m.instructionCount = 2 * maximumUncheckedSteps // No search is quick.
		for range 300 {
			var value []byte
			for range random.IntN(12) {
				value = append(value, characters[random.IntN(len(characters))]...)
			}
			limit := random.IntN(2)*2 - 1
			actual, expected := slices.Collect(m.findAll(value, limit)), m.compiled.FindAllSubmatchIndex(value, limit)
			if !slices.EqualFunc(actual, expected, slices.Equal) || m.match(value) != (expected != nil) {
				t.Fatalf("pattern %q in %q: matches %v, expected %v", pattern, value, actual, expected)
			}
		}
	}
}
