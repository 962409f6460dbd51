// Package reports tests views, dictionaries, the query log and the other statements of reporting tools on real clusters.
package reports

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// runQuery repeats a statement after retryable errors, and returns its output without the last line break.
func runQuery(t *testing.T, node *clustertest.Node, query string) string {
	t.Helper()
	return node.MustExecuteWithRetries(t, client.Request{Query: query}).Text()
}

// runScript runs each line of script. A line can end with " => " and its result, in which a space is a tab and ", " a line break, or with
// " => error: " and a part of its error.
func runScript(t *testing.T, node *clustertest.Node, script string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		query, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		result, err := node.ExecuteWithRetries(t, client.Request{Query: query})
		actual := strings.NewReplacer("\t", " ", "\n", ", ").Replace(result.Text())
		if text, expectsError := strings.CutPrefix(expected, "error: "); expectsError && (err == nil || !strings.Contains(err.Error(), text)) ||
			!expectsError && (err != nil || actual != expected) {
			t.Errorf("node %s: %s\n  returned %q and error %v\n  expected %q", node.Name, query, actual, err, expected)
		}
	}
}
