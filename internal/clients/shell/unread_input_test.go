package shell

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
)

func startShell(t *testing.T, input io.Reader, serve http.HandlerFunc) *Shell {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return New(Options{Client: client.New(client.Options{Address: server.URL}), Input: input, Output: io.Discard, Messages: io.Discard, RetryTimeout: 1})
}

func TestPipedDataBesideInlineDataIsRefused(t *testing.T) {
	for _, c := range []struct {
		script, input string
		expected      error
	}{
		{"INSERT INTO t FORMAT CSVWithNames\nid\n", "1\n", errUnreadInput},
		{"INSERT INTO t FORMAT Values -- daily load", "(1)", errUnreadInput},
		{"TRUNCATE TABLE t; INSERT INTO t VALUES (1)", "(2)", errUnreadInput},
		{"INSERT INTO t VALUES (1)", "", nil},
		{"INSERT INTO t VALUES (1); INSERT INTO t FORMAT CSV", "2\n", nil},
		{"SELECT 1; INSERT INTO t SELECT 1", "unrelated", nil},
	} {
		shell := startShell(t, strings.NewReader(c.input), func(http.ResponseWriter, *http.Request) {
			if c.expected != nil {
				t.Errorf("%q sent a request, expected none", c.script)
			}
		})
		shell.inputTimeout = time.Hour
		if err := shell.RunScript(t.Context(), c.script); !errors.Is(err, c.expected) {
			t.Errorf("%q with input %q: error %v, expected %v", c.script, c.input, err, c.expected)
		}
	}
}

func TestOnlyInsertWithoutRowsWaitsForSlowInput(t *testing.T) {
	for writtenRows, expected := range map[string]error{"0": errUnreadInput, "1": nil} {
		input, producer := io.Pipe()
		err := startShell(t, input, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(httpwire.HeaderSummary, `{"written_rows":"`+writtenRows+`"}`)
			if expected != nil {
				go func() { _, _ = io.WriteString(producer, "1") }()
			}
		}).RunScript(t.Context(), "INSERT INTO t FORMAT CSV\nid\n")
		if err := errors.Join(err, producer.Close()); !errors.Is(err, expected) {
			t.Errorf("%s inline rows: error %v, expected %v", writtenRows, err, expected)
		}
	}
}

func TestLoadEndsWhenNodeDoesNotAnswer(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	shell := startShell(t, strings.NewReader("1\n"), func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	shell.pingTimeout = 10 * time.Millisecond
	if err := shell.RunScript(ctx, "INSERT INTO t FORMAT CSV"); !errcode.Is(err, errcode.NetworkError) {
		t.Errorf("error %v, expected code 210", err)
	}
}

// The producer starts after the command has ended. errUnreadInput is correct.
func TestExpectedFailureOfLateInputBesideInlineRows(t *testing.T) {
	input, producer := io.Pipe()
	defer producer.Close()
	shell := startShell(t, input, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-ClickHouse-Summary", `{"written_rows":"1"}`)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := shell.RunScript(ctx, "INSERT INTO t VALUES (1)")
	go func() { _, _ = io.WriteString(producer, "(2)") }() // Close ends the write.
	if lateErr := shell.waitForInputProbe(ctx, nil); err != nil || !errors.Is(lateErr, errUnreadInput) {
		t.Errorf("error %v, and then %v; expected the success of the known issue, and then unread input", err, lateErr)
	}
}
