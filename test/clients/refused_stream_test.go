package clients_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The file is complete, so it is correct to save it on either connection.
func TestExpectedFailureOfCompleteStreamOnNewConnection(t *testing.T) {
	t.Parallel()
	node := startSmallNode(t)
	node.Query(t, "CREATE TABLE t (id UInt64, campaign String) ENGINE = ReplicatedMergeTree ORDER BY id")
	require.Contains(t, streamUpload(t, node, usedConnection, "CSV", "1,first\n"), `"written_rows":"1"`)
	require.Contains(t, streamUpload(t, node, newConnection, "CSV", "2,second\n"), "Code: 210.")
}
