package statements

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestTableNamedTwiceIsReadAtOnePosition(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	nodes[0].Query(t, "CREATE TABLE ids (id UInt64) ENGINE = MergeTree PARTITION BY id % 2 ORDER BY id")
	nodes[0].Query(t, "CREATE TABLE copies (round UInt64, sign Int8) ENGINE = MergeTree ORDER BY round")
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer isStopped.Store(true)
	writer.Go(func() {
		for id := 0; !isStopped.Load(); id += 2 {
			if _, err := nodes[0].ExecuteWithRetries(t, client.Request{Query: fmt.Sprintf("INSERT INTO ids VALUES (%d), (%d)", id, id+1)}); err != nil {
				t.Error(err)
				return
			}
		}
	})
	// The branch in the middle has no rows, and lets inserts commit between the two reads.
	const signs = `(SELECT 1 AS sign FROM ids WHERE id % 2 = 0 UNION ALL SELECT 0 FROM numbers(500000) WHERE toString(number) = ''
		UNION ALL SELECT -1 FROM ids WHERE id % 2 = 1)`
	for round := range 12 {
		node := nodes[round%len(nodes)]
		node.MustExecuteWithRetries(t, client.Request{Query: fmt.Sprintf("INSERT INTO copies SELECT %d, sign FROM %s", round, signs)})
		for _, query := range []string{
			"SELECT sum(sign) FROM copies",
			"SELECT sum(sign) FROM " + signs,
			"SELECT count() - (SELECT count() FROM ids) FROM ids",
			"SELECT count() FROM ids WHERE id NOT IN (SELECT id FROM ids)",
			"SELECT countIf(a.id != b.id) FROM ids AS a LEFT JOIN ids AS b ON a.id = b.id",
		} {
			if actual := string(node.MustExecuteWithRetries(t, client.Request{Query: query}).Body); actual != "0\n" {
				t.Fatalf("node %s: %s returned %q, expected 0", node.Name, query, actual)
			}
		}
	}
}
