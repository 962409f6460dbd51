package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestEscapedNullParameterIsText(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for _, typeName := range []string{"Nullable(String)", "LowCardinality(Nullable(String))", "Nullable(FixedString(2))"} {
		for text, expected := range map[string]string{`\\N`: "5C4E\n", `\N`: "\\N\n", "ab": "6162\n"} {
			request := client.Request{Query: "SELECT hex({p:" + typeName + "})", Parameters: map[string]string{"p": text}}
			if actual := string(node.MustExecuteWithRetries(t, request).Body); actual != expected {
				t.Errorf("%s as %s: %q, expected %q", text, typeName, actual, expected)
			}
		}
	}
}
