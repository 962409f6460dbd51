package shell

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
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
		if err := shell.RunScript(t.Context(), c.script); !errors.Is(err, c.expected) {
			t.Errorf("%q with input %q: error %v, expected %v", c.script, c.input, err, c.expected)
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

// The producer acts only after the shell has reported its wait.
func TestInlineInsertWaitsForLateInput(t *testing.T) {
	for _, c := range []struct {
		script, input string
		expected      error
	}{
		{"INSERT INTO t VALUES (1)", "(2)", errUnreadInput},
		{"INSERT INTO t FORMAT CSV\nid\n", "1", errUnreadInput},
		{"INSERT INTO t VALUES (1)", "", nil},
	} {
		t.Run(c.input, func(t *testing.T) {
			t.Parallel()
			input, producer := io.Pipe()
			messages, messageWriter := io.Pipe()
			defer messageWriter.Close()
			var requestCount atomic.Int32
			shell := startShell(t, input, func(w http.ResponseWriter, _ *http.Request) {
				requestCount.Add(1)
				w.Header().Set("X-ClickHouse-Summary", `{"written_rows":"1"}`)
			})
			shell.options.Messages = messageWriter
			go func() {
				defer producer.Close()
				_, _ = bufio.NewReader(messages).ReadString('\n')
				_, _ = io.Copy(producer, strings.NewReader(c.input)) // input.Close ends the write.
			}()
			defer input.Close()
			if err := shell.RunScript(t.Context(), c.script); !errors.Is(err, c.expected) || (requestCount.Load() == 1) != (c.expected == nil) {
				t.Errorf("error %v after %d requests, expected %v, and a request only without an error", err, requestCount.Load(), c.expected)
			}
		})
	}
}

func TestInlineInsertFailsWithReadErrorOfInput(t *testing.T) {
	for readErr, expected := range map[error]error{syscall.EIO: syscall.EIO, syscall.ECONNRESET: syscall.ECONNRESET, syscall.EBADF: nil} {
		var requestCount atomic.Int32
		input := iotest.ErrReader(&fs.PathError{Op: "read", Path: "/dev/stdin", Err: readErr})
		shell := startShell(t, input, func(http.ResponseWriter, *http.Request) { requestCount.Add(1) })
		if err := shell.RunScript(t.Context(), "INSERT INTO t VALUES (1)"); !errors.Is(err, expected) || (requestCount.Load() == 1) != (expected == nil) {
			t.Errorf("read error %v: error %v after %d requests, expected %v, and a request only without an error", readErr, err, requestCount.Load(), expected)
		}
	}
}
