package shell

import (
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

func TestStatementOnLineOfTerminatorIsRefused(t *testing.T) {
	shell := startShell(t, nil, func(_ http.ResponseWriter, r *http.Request) { t.Errorf("unexpected request %s", r.URL) })
	for _, line := range []string{"; SELECT 1", "; (SELECT 1)", "b; DROP TABLE t"} {
		err := shell.RunScript(t.Context(), "SELECT 1; INSERT INTO t FORMAT TSV\na\n"+line+"\n;\n")
		if err == nil || !strings.Contains(err.Error(), "statement 2: a semicolon in inline CSV or TSV data is ambiguous") {
			t.Errorf("line %q: error %v, expected the refusal of the semicolon", line, err)
		}
	}
}

func TestAsynchronousLoadStatesItsDeduplication(t *testing.T) {
	for assignments, expected := range map[string]string{"async_insert = 0": "", "async_insert = 1": "0", "async_insert = 1, async_insert_deduplicate = 1": "1"} {
		if actual := recordLastRequest(t, "SET "+assignments+"; INSERT INTO t FORMAT CSV").Get("async_insert_deduplicate"); actual != expected {
			t.Errorf("SET %s: async_insert_deduplicate is %q, expected %q", assignments, actual, expected)
		}
	}
}
