package query

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone/internal/errcode"
	"lodestone.example/lodestone/internal/part/parttest"
)

type selectCase struct {
	text, expected string
}

// readSelectCases reads testdata/*.txt. A case is a query, a line "----", what ClickHouse 26.7 returns for it
// over testdata/tables.sql, and a line "====".
func readSelectCases(t testing.TB) []selectCase {
	paths, err := filepath.Glob("testdata/*.txt")
	parttest.Check(t, err)
	var cases []selectCase
	for _, path := range paths {
		content, err := os.ReadFile(path)
		parttest.Check(t, err)
		for entry := range strings.SplitSeq(strings.TrimSuffix(string(content), "====\n"), "====\n") {
			text, expected, _ := strings.Cut(entry, "\n----\n")
			cases = append(cases, selectCase{text: text, expected: expected})
		}
	}
	if len(cases) == 0 {
		t.Fatal("testdata has no cases")
	}
	return cases
}

func TestResultsMatchClickHouse(t *testing.T) {
	for _, setup := range []struct {
		shardCount  int
		coordinator string
	}{{1, "s1r1"}, {4, "s2r3"}} {
		t.Run(fmt.Sprintf("%d shards", setup.shardCount), func(t *testing.T) {
			t.Parallel()
			c := startReferenceCluster(t, setup.shardCount)
			for _, test := range readSelectCases(t) {
				actual, _, err := c.nodes[setup.coordinator].runFormatted(test.text, "TSVWithNamesAndTypes")
				if err != nil {
					actual = fmt.Sprintf("error: %s\n", errcode.Get(err))
				}
				if actual != test.expected {
					t.Errorf("%s\nreturned (error %v)\n%sexpected\n%s", test.text, err, actual, test.expected)
				}
			}
			c.checkReleased()
		})
	}
}
