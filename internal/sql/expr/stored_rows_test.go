package expr

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
)

// countingContext ends at its 1,000th check, which only the loop of a kernel reaches for one row.
type countingContext struct {
	context.Context
	checkCount atomic.Int64
}

func (c *countingContext) Err() error {
	if c.checkCount.Add(1) >= 1000 {
		return context.Canceled
	}
	return nil
}

// A stored expression is compiled without the context of its later evaluations.
func TestLongKernelsWatchContextOfEvaluation(t *testing.T) {
	row := &column.Block{RowCount: 1, Vectors: []column.Vector{column.NewStrings(strings.Repeat("ab", 1<<19))}}
	for _, text := range []string{
		"match(s, '(a|b){20}c')", "match(s, concat('(a|b){20}', left(s, 1), 'c'))", "extract(s, '(a|b){20}c')", "extractAll(s, '(a|b){20}c')", "splitByRegexp('(a|b){20}c', s)",
		"replaceRegexpAll(s, '(a|b){20}c', '')", "s LIKE '%a_a_a_a_a_a_a_a'", "s LIKE concat('%a_a_a_a_a_a_a_a', left(s, 1))", "arraySort(splitByChar('a', s))",
	} {
		expression, err := sql.ParseExpression(text)
		require.NoError(t, err)
		program, err := Compile(expression, []column.Field{{Name: "s", Type: column.String}}, Options{})
		require.NoError(t, err)
		if _, err := program.WithResources(NewStoredRowResources(&countingContext{Context: t.Context()})).Evaluate(row); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: error %v, expected context.Canceled", text, err)
		}
	}
}
