package ingest

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestSmallestNodeAcceptsLargeDecoderWindow(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Configure: func(c *config.Config) { c.Limits.MemoryMiB = 256 }}).Nodes[0]
	node.Query(t, "CREATE TABLE texts (text String) ORDER BY tuple()")
	var body bytes.Buffer
	writer, err := zstd.NewWriter(&body, zstd.WithWindowSize(8<<20))
	require.NoError(t, err)
	_, err = writer.Write([]byte(strings.Repeat(strings.Repeat("x", 1000)+"\n", 12000)))
	require.NoError(t, errors.Join(err, writer.Close()))
	node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO texts FORMAT TSV", Token: "texts", Data: body.Bytes(), ContentEncoding: "zstd"})
	node.WaitForResult(t, "SELECT count() FROM texts", "12000")
}
