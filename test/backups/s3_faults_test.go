package backups

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

func writeS3Error(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code) // The client retries a broken response too.
}

// observedResponse passes the status of a response to observeStatus before the client can receive it.
type observedResponse struct {
	http.ResponseWriter
	observeStatus func(status int)
}

func (r observedResponse) WriteHeader(status int) {
	r.observeStatus(status)
	r.ResponseWriter.WriteHeader(status)
}

func TestS3Faults(t *testing.T) {
	t.Parallel()
	destination := startS3Server(t)
	server := startGatedServer(t, &destination)
	store, err := objectstore.New(objectstore.Config{URL: destination.URL, Region: destination.Region, AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey})
	require.NoError(t, err)
	content := make([]byte, 20<<20) // It has three pieces.
	_, _ = rand.Read(content)       // Documented never to fail.
	writeContent := func(ctx context.Context, key string) error {
		return store.Write(ctx, key, false, func(output io.Writer) error { _, err := output.Write(content); return err })
	}
	requireContent := func(t *testing.T, key string) {
		t.Helper()
		var stored bytes.Buffer
		if require.NoError(t, store.Read(t.Context(), key, &stored)); !bytes.Equal(stored.Bytes(), content) {
			t.Fatalf("object %s has %d bytes that differ from the %d written ones", key, stored.Len(), len(content))
		}
	}

	t.Run("throttled piece", func(t *testing.T) {
		var failureCount, firstPieceCount atomic.Int32
		server.interceptRequests(t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
			piece := request.URL.Query().Get("partNumber")
			if piece == "1" {
				firstPieceCount.Add(1)
				w = observedResponse{w, func(status int) {
					if status == http.StatusInternalServerError { // The new server fails some first pieces itself, and the client must repeat those.
						firstPieceCount.Add(-1)
					}
				}}
			}
			if piece == "3" && failureCount.Add(1) <= 4 {
				writeS3Error(w, http.StatusTooManyRequests, "TooManyRequests")
				return
			}
			proxy.ServeHTTP(w, request)
		})
		require.NoError(t, writeContent(t.Context(), "throttled"))
		if requireContent(t, "throttled"); firstPieceCount.Load() != 1 || failureCount.Load() < 5 {
			t.Errorf("the first piece was sent %d times and the third %d times, expected 1 and 5", firstPieceCount.Load(), failureCount.Load())
		}
	})

	t.Run("forgotten upload", func(t *testing.T) {
		var hasFailed atomic.Bool
		server.interceptRequests(t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
			if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") && !hasFailed.Swap(true) {
				writeS3Error(w, http.StatusNotFound, "NoSuchUpload")
				return
			}
			proxy.ServeHTTP(w, request)
		})
		require.NoError(t, writeContent(t.Context(), "forgotten"))
		requireContent(t, "forgotten")
	})

	t.Run("broken download", func(t *testing.T) {
		require.NoError(t, writeContent(t.Context(), "broken"))
		server.interceptRequests(t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
			response := httptest.NewRecorder()
			proxy.ServeHTTP(response, request)
			w.Header().Set("Content-Length", fmt.Sprint(response.Body.Len()))
			w.WriteHeader(response.Code)
			_, _ = w.Write(response.Body.Next(7 << 20)) // The server closes the connection of a short response.
		})
		requireContent(t, "broken")
	})

	t.Run("cancelled upload", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var isAborted atomic.Bool
		server.interceptRequests(t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
			if request.URL.Query().Get("partNumber") == "2" {
				cancel()
			}
			if request.Method == http.MethodDelete && request.URL.Query().Has("uploadId") {
				isAborted.Store(true)
			}
			proxy.ServeHTTP(w, request)
		})
		if err := writeContent(ctx, "cancelled"); !errors.Is(err, context.Canceled) || !isAborted.Load() {
			t.Errorf("error %v and isAborted=%t, expected a cancellation and an abort", err, isAborted.Load())
		}
	})

	f := startFixtureWithOptions(t, localcluster.Options{Configure: func(c *config.Config) {
		c.BackupDestinations, c.Limits.MemoryMiB = []config.BackupDestination{destination}, 256
	}})
	f.runSubtest("budget", func(f *fixture) { testConditionsBeyondBudget(f, server) })
	f.runSubtest("conflicts", func(f *fixture) { testRefusedConditionalWrites(f, server) })
	f.runSubtest("throttling", func(f *fixture) { testThrottledBackup(f, server) })
}

// The budget of 32 MiB has no room for all these sets, so the restore must read some again instead of keeping them.
func testConditionsBeyondBudget(f *fixture, server *gatedServer) {
	const deleteCount = 3
	f.runStatements("CREATE TABLE budget.t (id UInt32) ORDER BY id", "INSERT INTO budget.t VALUES (0), (1), (2), (3)", "BACKUP TABLE budget.t TO Disk('s3', 'budget')")
	for id := range deleteCount {
		f.runStatements(fmt.Sprintf("DELETE FROM budget.t WHERE id IN (SELECT toUInt32(number * 4000 + %d) FROM numbers(1000000)) SETTINGS mutations_sync = 2", id))
	}
	var readCount atomic.Int32
	server.interceptRequests(f.t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if strings.Contains(request.URL.Path, "/.deletes/") && strings.Contains(path.Base(request.URL.Path), "_") {
			readCount.Add(1)
		}
		proxy.ServeHTTP(w, request)
	})
	f.runStatements("RESTORE TABLE budget.t AS budget.copy FROM Disk('s3', 'budget')")
	if f.requireResult("SELECT id FROM budget.copy", "3"); readCount.Load() <= 2*deleteCount {
		f.t.Errorf("the restore has read %d records, expected more than one for the plan and one for the load of each of %d", readCount.Load(), deleteCount)
	}
	f.requireError("INSERT INTO budget.copy VALUES (2)", errcode.BadArguments, "matches the DELETE")
}

// The first write of the list of parts is refused, and stores nothing.
func testRefusedConditionalWrites(f *fixture, server *gatedServer) {
	f.createPeople("conflicts.t")
	for status, code := range map[int]string{http.StatusConflict: "ConditionalRequestConflict", http.StatusPreconditionFailed: "PreconditionFailed"} {
		var hasFailed atomic.Bool
		server.interceptRequests(f.t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
			if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/parts.json") && !hasFailed.Swap(true) {
				writeS3Error(w, status, code)
				return
			}
			proxy.ServeHTTP(w, request)
		})
		f.runStatements("BACKUP TABLE conflicts.t TO Disk('s3', '" + code + "')")
		f.requireRestoredIDs("conflicts.t", "Disk('s3', '"+code+"')", "[1,2,3,4]")
	}
}

func testThrottledBackup(f *fixture, server *gatedServer) {
	const partCount, failureInterval = 100, 20
	f.runStatements("CREATE TABLE throttling.t "+eventColumns, fmt.Sprintf("INSERT INTO throttling.t SELECT number, number, '' FROM numbers(%d)", partCount))
	var requestCount, uploadCount atomic.Int32
	server.interceptRequests(f.t, func(w http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".part") {
			uploadCount.Add(1)
		}
		if requestCount.Add(1)%failureInterval == 0 {
			writeS3Error(w, http.StatusTooManyRequests, "TooManyRequests")
			return
		}
		proxy.ServeHTTP(w, request)
	})
	f.runStatements("BACKUP TABLE throttling.t TO Disk('s3', 'throttling') SETTINGS receive_timeout = 30", "RESTORE TABLE throttling.t AS throttling.copy FROM Disk('s3', 'throttling')")
	if f.requireDigest("throttling.copy", f.readDigest("throttling.t")); uploadCount.Load() >= partCount*11/10 {
		f.t.Errorf("%d parts took %d uploads, expected under 10%% more", partCount, uploadCount.Load())
	}
}
