package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/dataformat"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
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

func TestSQLAfterFormatIsNoData(t *testing.T) {
	for suffix, expectsError := range map[string]bool{
		"RowBinary /* job */": true, "RowBinary\nSETTINGS insert_deduplication_token='a'": true, "Native\n-- job": true, "RowBinary\n;": true,
		"CSV /* job */": true, "CSV; -- job": true, "CSV\n# job": true, "CSV HEADER": true, "TSV\nSETTINGS unknown_name = 1": true, "TSV\n;": true,
		"TSV\na\n-- job": true, "TSV\nSETTINGS\n  async_insert = 1": true, "CSVWithNames // job": true,
		"CSV\na": false, "CSV;": false, "CSV\n;a\n#1": false, "RowBinary\n": false, "Values /* job */ (1),": false, `JSONEachRow {"a":1}`: false,
	} {
		x := &statement{parameters: &parameters{query: "INSERT INTO t FORMAT " + suffix}}
		x.request = httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader("b\n"))
		x.data = &dataformat.Body{Reader: x.request.Body}
		x.textMemory = operator.NewMemory(nil, "test", 1<<20).NewReservation()
		if _, _, err := x.readStatement(); errcode.Is(err, errcode.SyntaxError) != expectsError {
			t.Errorf("FORMAT %q: error %v, but expectsError is %t", suffix, err, expectsError)
		}
	}
}
