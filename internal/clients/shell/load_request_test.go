package shell

import (
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
)

// recordLastRequest runs script with one row on standard input, and returns the URL parameters of its last request.
func recordLastRequest(t *testing.T, script string) (parameters url.Values) {
	requests := make(chan url.Values, 10)
	shell := startShell(t, strings.NewReader("1\n"), func(_ http.ResponseWriter, r *http.Request) { requests <- r.URL.Query() })
	require.NoError(t, shell.RunScript(t.Context(), script))
	for len(requests) > 0 {
		parameters = <-requests
	}
	return parameters
}

func TestFileHasTokenDespiteEmptySetting(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte("1\n"), 0o600))
	for _, value := range []string{"''", "DEFAULT"} {
		parameters := recordLastRequest(t, "SET insert_deduplication_token = "+value+"; INSERT INTO t FROM INFILE '"+path+"'")
		require.Contains(t, parameters.Get("insert_deduplication_token"), "rows.csv-")
	}
}

func TestStandardInputKeepsFallbackTokenOfUser(t *testing.T) {
	parameters := recordLastRequest(t, "SET insert_fallback_token = 'batch-1'; INSERT INTO t FORMAT CSV")
	if parameters.Get("insert_fallback_token") != "batch-1" || parameters.Has("insert_is_first_attempt") {
		t.Errorf("parameters %v, expected the token batch-1 without insert_is_first_attempt", parameters)
	}
}

func TestIndentationAfterFormatIsNotSent(t *testing.T) {
	const expected = "INSERT INTO t FORMAT TSV\n"
	if actual := recordLastRequest(t, expected+"   ").Get("query"); actual != expected {
		t.Errorf("query %q, expected %q", actual, expected)
	}
}

func TestCommentBeforeInfileKeepsFormat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte("1\n"), 0o600))
	statement, err := sql.Parse(recordLastRequest(t, "INSERT INTO t -- comment\nFROM INFILE '"+path+"' FORMAT TSV").Get("query"))
	require.NoError(t, err)
	if actual := statement.(*sql.Insert).Format; actual != "TSV" {
		t.Errorf("format %q, expected TSV", actual)
	}
}

// It is correct to refuse the script. See journal/LOSS-70.md.
func TestExpectedFailureStatementOnLineOfTerminatorIsData(t *testing.T) {
	bodies := make(chan string, 10)
	shell := startShell(t, nil, func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
	})
	require.NoError(t, shell.RunScript(t.Context(), "INSERT INTO t FORMAT TSV\na\n; SELECT 1\n;\n"))
	require.Contains(t, <-bodies, "a\n; SELECT 1")
}
