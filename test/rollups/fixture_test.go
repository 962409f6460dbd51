// Package rollups tests projections, aggregate states, the aggregating engines and the views from stored tables on real clusters.
package rollups

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// runQuery repeats a statement after retryable errors. Tabs in the result become spaces, and line breaks commas.
func runQuery(t *testing.T, node *clustertest.Node, query string) string {
	t.Helper()
	text := strings.TrimSuffix(string(node.MustExecuteWithRetries(t, client.Request{Query: query}).Body), "\n")
	return strings.NewReplacer("\t", " ", "\n", ", ").Replace(text)
}

func runAll(t *testing.T, node *clustertest.Node, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		runQuery(t, node, statement)
	}
}

func expectResult(t *testing.T, node *clustertest.Node, query, expected string) {
	t.Helper()
	if actual := runQuery(t, node, query); actual != expected {
		t.Errorf("node %s: %s\n  returned %.1000q\n  expected %.1000q", node.Name, query, actual, expected)
	}
}

// expectErrors takes a part of the expected error for each statement.
func expectErrors(t *testing.T, node *clustertest.Node, expectedTexts map[string]string) {
	t.Helper()
	for query, expected := range expectedTexts {
		if _, err := node.ExecuteWithRetries(t, client.Request{Query: query}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s\n  error %v\n  expected %q", query, err, expected)
		}
	}
}
