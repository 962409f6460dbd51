package ingest_test

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// WRONG-216. The requests reach the node before it can fetch the ALTER that it has missed.
func TestAsteriskOnLaggingNodeHasAddedColumn(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	admin, paused := nodes[0], nodes[2]
	for index, c := range []struct{ query, expected string }{
		{"SELECT * FROM %s FORMAT TSV", "1\t7"},
		{"SELECT * FROM (SELECT * FROM %s) ORDER BY id SETTINGS read_scope = 'replica' FORMAT TSV", "1\t7"},
		{"SELECT * FROM %s LIMIT 0 FORMAT TSVWithNames", "id\tadded"},
		{"SELECT * FROM %s WHERE 0 FORMAT TSVWithNames", "id\tadded"},
		{"SELECT * FROM %s WHERE id = 9 FORMAT TSVWithNames", "id\tadded"},
		{"DESCRIBE (SELECT * FROM %s) SETTINGS describe_compact_output = 1 FORMAT Values", "('id','UInt32'),('added','UInt8')"},
	} {
		t.Run(c.query, func(t *testing.T) {
			table := fmt.Sprint("t", index)
			admin.Query(t, "CREATE TABLE "+table+" (id UInt32) ENGINE = ReplicatedMergeTree ORDER BY id")
			admin.Query(t, "INSERT INTO "+table+" VALUES (1)")
			paused.WaitForResult(t, "SELECT count() FROM "+table, "1")
			pauseNode(t, paused)
			admin.Query(t, "ALTER TABLE "+table+" ADD COLUMN added UInt8 DEFAULT 7")
			resumeWithRequests(t, paused, map[string]string{fmt.Sprintf(c.query, table): c.expected})
		})
	}
}
