package ingest_test

import (
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// One unfinished block holds the 64 MiB of the bulk lane.
func TestOverloadAnswersRetryAfterAndSparesLiveInserts(t *testing.T) {
	t.Parallel()
	const rowCount, sentBytes = 7_000_000, 50 << 20
	node := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 512 }}).Nodes[0]
	node.Query(t, "CREATE TABLE numbers (number UInt64) ENGINE = MergeTree ORDER BY number")
	reader, writer := io.Pipe()
	defer writer.Close()
	largeInsertErrors := make(chan error, 1)
	go func() {
		_, err := node.Client.Execute(t.Context(), client.Request{Query: "INSERT INTO numbers FORMAT Native", Stream: reader})
		largeInsertErrors <- err
	}()
	block := append(binary.AppendUvarint([]byte{1}, rowCount), "\x06number\x06UInt64"...)
	block = append(block, make([]byte, 8*rowCount)...)
	_, err := writer.Write(block[:sentBytes])
	require.NoError(t, err)

	sendBackfill := func() *http.Response {
		response, err := http.Post("http://"+node.HTTPAddress+"/?priority=1", "text/plain", strings.NewReader("INSERT INTO numbers VALUES (1)"))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response
	}
	if response := sendBackfill(); response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
		t.Errorf("status %d with Retry-After %q, expected 503 with a delay", response.StatusCode, response.Header.Get("Retry-After"))
	}
	node.Query(t, "INSERT INTO numbers VALUES (2)")

	_, err = writer.Write(block[sentBytes:])
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, <-largeInsertErrors)
	if response := sendBackfill(); response.StatusCode != http.StatusOK {
		t.Errorf("status %d after the overload, expected 200", response.StatusCode)
	}
	node.WaitForResult(t, "SELECT count(), sum(number) FROM numbers", "7000002\t3")
}

func TestExpressionsOfValuesUseInsertMemory(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }}).Nodes[0]
	node.Query(t, "CREATE TABLE padded (id UInt64, items Array(Nullable(FixedString(1000000)))) ENGINE = MergeTree ORDER BY id")
	for _, values := range []string{"(arraySum(range(25000000)), [])", "(1, arrayMap(x -> toString(x), range(100)))"} {
		_, err := node.Execute(t, client.Request{Query: "INSERT INTO padded VALUES " + values})
		if err == nil || !strings.Contains(err.Error(), "limits.memory_mib") {
			t.Errorf("%s: error %v, expected one that names limits.memory_mib", values, err)
		}
	}
	node.Query(t, "INSERT INTO padded VALUES (arraySum(range(25)), arrayMap(x -> toString(x), range(2)))")
}

func TestPartitionKeyUsesInsertMemory(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }}).Nodes[0]
	node.Query(t, "CREATE TABLE keyed (id UInt64) ENGINE = MergeTree PARTITION BY arraySum(range(id)) % 2 ORDER BY id")
	_, err := node.Execute(t, client.Request{Query: "INSERT INTO keyed VALUES (12000000)"})
	if err == nil || !strings.Contains(err.Error(), "limits.memory_mib") {
		t.Errorf("error %v, expected one that names limits.memory_mib", err)
	}
	node.Query(t, "INSERT INTO keyed SELECT number % 1000 FROM numbers(100000)") // Its 400 MB of arrays are evaluated in chunks.
}
