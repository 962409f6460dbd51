package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
)

func TestErrorsOfResponses(t *testing.T) {
	const tag = "0123456789abcdef"
	// The trailer crosses the end of the client's buffer.
	output := strings.Repeat("x", 4*httpwire.MaxTrailerBytes-10)
	interruptOutput := func(trailer string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(httpwire.HeaderExceptionTag, tag)
			_, _ = io.WriteString(w, output+trailer)
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
	}
	for name, c := range map[string]struct {
		handler        http.HandlerFunc
		expectedCode   errcode.Code
		expectedOutput string
	}{
		"status": {func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, httpwire.FormatError(errcode.New(errcode.TableIsReadOnly, "no registry")), http.StatusServiceUnavailable)
		}, errcode.TableIsReadOnly, ""},
		"proxy":     {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }, errcode.NetworkError, ""},
		"trailer":   {interruptOutput(httpwire.FormatTrailer(errcode.New(errcode.IllegalDivision, "zero"), tag)), errcode.IllegalDivision, output},
		"truncated": {interruptOutput(""), errcode.NetworkError, output},
	} {
		server := httptest.NewServer(c.handler)
		client := New(Options{Address: server.URL})
		actual, err := client.Query(t.Context(), "SELECT 1")
		if !errcode.Is(err, c.expectedCode) || errors.Is(err, ErrNotSent) || actual != c.expectedOutput {
			t.Errorf("%s: %d bytes and error %v, expected %d bytes and %s", name, len(actual), err, len(c.expectedOutput), c.expectedCode)
		}
		client.Close()
		server.Close()
	}
}

func TestDialFailureIsNotSent(t *testing.T) {
	client := New(Options{Address: "node:8123"})
	client.http.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	if err := client.Ping(t.Context()); !errors.Is(err, ErrNotSent) || !IsRetryable(err) {
		t.Errorf("%v, expected a retryable ErrNotSent", err)
	}
}

func TestRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal, badData := errcode.New(errcode.TableIsReadOnly, "refused"), errcode.New(errcode.IncorrectData, "bad")
		policy := RetryPolicy{AttemptTimeout: time.Second, Timeout: time.Minute}
		err := Retry(t.Context(), policy, func(ctx context.Context, attemptIndex int) error {
			if attemptIndex == 0 {
				<-ctx.Done()
				return ctx.Err()
			}
			return []error{1: refusal, 2: badData}[attemptIndex]
		})
		if !errors.Is(err, badData) {
			t.Errorf("%v, expected the first permanent error", err)
		}
		start := time.Now()
		err = Retry(t.Context(), policy, func(context.Context, int) error { return refusal })
		if elapsed := time.Since(start); !errors.Is(err, refusal) || elapsed < time.Minute || elapsed > time.Minute+time.Second {
			t.Errorf("%v after %v, expected the refusal after the timeout", err, elapsed)
		}
	})
}
