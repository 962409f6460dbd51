package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestIndentationInQueryParameterIsNoData(t *testing.T) {
	const insert = "INSERT INTO t FORMAT TSV\n"
	for suffix, expectedData := range map[string]string{"   ": "", "\n\t\n": "", " a": " a\n"} {
		x := &statement{parameters: &parameters{query: insert + suffix}}
		x.request = httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader("b\n"))
		_, text, err := x.readStatement()
		require.NoError(t, err)
		if text != insert+expectedData {
			t.Errorf("suffix %q: statement %q, expected the inline data %q", suffix, text, expectedData)
		}
	}
}
