package streams

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestStreamOfSubqueryIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	f.query("CREATE TABLE numbers (n UInt8) ORDER BY n")
	const branch = "SELECT 1 SETTINGS insert_stream = 's', insert_stream_from = 0, insert_stream_to = 2"
	for _, source := range []string{branch + " UNION ALL SELECT 2", "SELECT * FROM (" + branch + ")"} {
		f.requireError(client.Request{Query: "INSERT INTO numbers " + source}, errcode.NotImplemented, "insert_stream is not supported in a subquery")
	}
	f.requireResult("SELECT count() FROM numbers", "0")
}
