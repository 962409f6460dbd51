package shell

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestLoadRetriesPipedDataUnderOneToken(t *testing.T) {
	requests := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests <- r.URL.Query().Get("insert_fallback_token") + " " + string(body)
		if len(requests) == 1 {
			http.Error(w, httpwire.FormatError(errcode.New(errcode.UnknownStatusOfInsert, "timeout")), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set(httpwire.HeaderDuplicate, "1")
		w.Header().Set(httpwire.HeaderSummary, `{"written_rows":"2"}`)
	}))
	defer server.Close()
	var messages strings.Builder
	err := New(Options{
		Client: client.New(client.Options{Address: server.URL}), Input: strings.NewReader("1\n2\n"), Messages: &messages, ShowProgress: true,
	}).RunScript(t.Context(), "INSERT INTO t SETTINGS insert_deduplicate = 0 FORMAT TSV")
	if err != nil || len(requests) != 2 {
		t.Fatalf("%d requests and error %v, expected 2 and none", len(requests), err)
	}
	if first, second := <-requests, <-requests; first != second || strings.HasPrefix(first, " ") || !strings.HasSuffix(first, " 1\n2\n") {
		t.Errorf("token and body of the attempts: %q and %q", first, second)
	}
	if !strings.Contains(messages.String(), "saved 2 rows") {
		t.Errorf("messages %q do not report the rows", messages.String())
	}
}

func TestFileRepeatsItsTokenOnlyWithDeduplication(t *testing.T) {
	tokens := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		tokens <- r.URL.Query().Get("insert_deduplication_token") + r.URL.Query().Get("insert_fallback_token")
	}))
	defer server.Close()
	for _, c := range []struct {
		sessionValue, clause string
		expectsNewToken      bool
	}{
		{"1", "", false},
		{"0", "", true},
		{"1", "SETTINGS insert_deduplicate = 1", false},
		{"0", "SETTINGS insert_deduplicate=true", false},
		{"1", "SETTINGS async_insert_deduplicate = 1", false},
		{"1", "SETTINGS async_insert = 1", false},
		{"1", "SETTINGS async_insert = 1, async_insert_deduplicate = 0", true},
		{"1", "SETTINGS insert_deduplicate\n= 0", true},
		{"1", "SETTINGS `insert_deduplicate` = false", true},
	} {
		shell := New(Options{
			Client: client.New(client.Options{Address: server.URL}), Messages: io.Discard,
			Settings: map[string]string{"insert_deduplicate": c.sessionValue},
		})
		getToken := func(name, content string) string {
			request := shell.newRequest("INSERT INTO t " + c.clause + " FORMAT TSV")
			require.NoError(t, shell.loadStream(t.Context(), request, name, strings.NewReader(content)))
			return <-tokens
		}
		first := getToken("monday.tsv", "1\n")
		if second := getToken("./monday.tsv", "1\n"); first == "" || (first != second) != c.expectsNewToken {
			t.Errorf("%+v: tokens %q and %q", c, first, second)
		}
		if first == getToken("monday.tsv", "2\n") || first == getToken("tuesday.tsv", "1\n") {
			t.Errorf("%+v: another file also has the token %q", c, first)
		}
	}
}

func TestInlineDataEndsOnlyAtTerminatorLine(t *testing.T) {
	queries := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		queries <- r.URL.Query().Get("query") + string(body)
	}))
	defer server.Close()
	shell := New(Options{Client: client.New(client.Options{Address: server.URL}), Output: io.Discard})
	const insert = "INSERT INTO t FORMAT TSV\n1\ta -- b\n2\tO'Brien\n"
	for _, terminator := range []string{"", ";\n"} {
		if err := shell.RunScript(t.Context(), insert+"3\ta; DROP TABLE t;\n"+terminator); err == nil || len(queries) > 0 {
			t.Fatalf("terminator %q: %d requests and error %v, expected a refusal", terminator, len(queries), err)
		}
	}
	if err := shell.RunScript(t.Context(), insert+";\nSELECT 1 FORMAT TSV; SELECT 2"); err != nil || len(queries) != 3 {
		t.Fatalf("%d requests and error %v, expected 3 and none", len(queries), err)
	}
	if actual := <-queries; actual != insert {
		t.Errorf("first statement %q, expected %q", actual, insert)
	}
}

func TestAmbiguousTerminatorOfInlineDataIsRefused(t *testing.T) {
	queries := make(chan struct{}, 100)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { queries <- struct{}{} }))
	defer server.Close()
	shell := New(Options{Client: client.New(client.Options{Address: server.URL}), Output: io.Discard})
	for line, expectsError := range map[string]bool{
		"  ;\nb": true, "\t; \r\nb": true, "; -- end": true, "a;": true, "a;\nb": true, ";a": true, `" ;"`: true, ";--\nb": true, ";--": true,
		";-- end\nb": true, "; /* end */\nb": true, "; # end\nb": true, "a; -- end": true, "a;\n/* next */": true, "a; insert  into\nu VALUES (1)": true,
		"a;\nSELECT count() FROM t": true, "a;\nselected": true, "b\n;": false,
		"; // end\nb": true, "a;\n// next": true, "a; INSERT /* c */ INTO`u` VALUES (1)": true, "a;\nSELECT(1)": true,
		"-- second day\nb\n;": true, "  /* second day */\nb\n;": true, "# second day\n;": true, "--\n//host\n#1\n/*.png\n;": false,
	} {
		previousCount := len(queries)
		err := shell.RunScript(t.Context(), "INSERT INTO t FORMAT CSV\na\n"+line+"\nINSERT INTO u FORMAT TSV\nb\n;\n")
		if requestCount := len(queries) - previousCount; (err != nil) != expectsError || (requestCount == 0) != expectsError {
			t.Errorf("line %q: %d requests and error %v, but expectsError is %t", line, requestCount, err, expectsError)
		}
	}
}
