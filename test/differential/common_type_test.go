package differential

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// commonTypeShapes are queries that convert the columns $a and $b to their common type. ClickHouse evaluates the steps after a
// UNION in the time zone of each branch, so for it $sort is a sort and a limit, which unite the branches first.
var commonTypeShapes = []string{
	"SELECT x, toString(x) FROM (SELECT x FROM (SELECT $a AS x FROM t UNION ALL SELECT $b FROM t) $sort) ORDER BY x",
	"SELECT x FROM (SELECT x FROM (SELECT $a AS x FROM t UNION ALL SELECT $b FROM t) $sort) WHERE toDate(x) = '2027-03-01' ORDER BY x",
	"SELECT x FROM (SELECT x FROM (SELECT $a AS x FROM t UNION DISTINCT SELECT $b FROM t) $sort) WHERE x >= '2027-03-01' ORDER BY x",
	"SELECT toDate(x) AS d, count() FROM (SELECT x FROM (SELECT $a AS x FROM t UNION ALL SELECT $b FROM t) $sort) GROUP BY d ORDER BY d",
	"SELECT x FROM (SELECT x FROM (SELECT [$a] AS x FROM t UNION ALL SELECT [$b] FROM t) $sort) WHERE toDate(x[1]) = '2027-03-01' ORDER BY x",
	"SELECT x, toString(x) FROM (SELECT $a AS x FROM t) AS l JOIN (SELECT $b AS x FROM t) AS r USING (x) ORDER BY x",
	"SELECT toString(x) FROM (SELECT $a AS x FROM t) AS l RIGHT JOIN (SELECT $b AS x FROM t) AS r USING (x) ORDER BY x",
	"SELECT x, toString(x) FROM (SELECT $a AS x FROM t) AS l FULL JOIN (SELECT $b AS x FROM t) AS r USING (x) ORDER BY x",
	"SELECT toString(l.x), toString(r.x) FROM (SELECT $a AS x FROM t) AS l JOIN (SELECT $b AS x FROM t) AS r USING (x) ORDER BY ALL",
	"SELECT l.id, r.id, l.$a, r.$b FROM t AS l JOIN t AS r ON l.$a = r.$b ORDER BY l.id, r.id",
	"SELECT l.id, r.id FROM t AS l, t AS r WHERE l.$a = r.$b ORDER BY l.id, r.id",
	"SELECT id FROM t WHERE $a IN (SELECT $a FROM t WHERE id = 0 UNION ALL SELECT $b FROM t WHERE id % 2) ORDER BY id",
	"SELECT id, $a = $b FROM t ORDER BY id",
	"SELECT if(id % 2, (SELECT max($a) FROM t), $b) AS x, toString(x) FROM t ORDER BY id",
	"SELECT toString(r.$b) AS x, count() FROM t AS l JOIN t AS r ON l.id = r.id GROUP BY x ORDER BY x",
	"SELECT toString(coalesce((SELECT $a FROM t WHERE id = 99), $b)) AS x FROM t ORDER BY id",
	"SELECT toString(ifNull((SELECT $a FROM t WHERE id = 99), $b)) AS x FROM t ORDER BY id",
	"SELECT if(id % 2, $a, $b) AS x, toString(x) FROM t ORDER BY id",
	"SELECT toString(if(0, $a, $b)) AS x FROM t ORDER BY id",
	"SELECT toString(multiIf(0, $a, $b)) AS x FROM t ORDER BY id",
	"SELECT toString(multiIf(0, $a, 0, $a, $b)) AS x FROM t ORDER BY id",
	"SELECT toString(CASE 1 WHEN 2 THEN $a ELSE $b END) AS x FROM t ORDER BY id",
	"SELECT multiIf(id = 0, $a, id = 3, $a, $b) AS x, toString(x) FROM t ORDER BY id",
	"SELECT coalesce(if(id % 2, $a, NULL), $b) AS x, toString(x) FROM t ORDER BY id",
	"SELECT ifNull($a, $b) AS x, toString(x) FROM t ORDER BY id",
	"SELECT greatest($a, $b) AS x, toString(x) FROM t ORDER BY id",
	"SELECT [$a, $b] AS x, toString(x[2]), arrayConcat([$a], [$b]), map(1, $a, 2, $b) FROM t ORDER BY id",
}

func TestCommonTypesOfTimes(t *testing.T) {
	const (
		create = `CREATE TABLE t (id UInt8, plain DateTime, tokyo DateTime('Asia/Tokyo'), york Nullable(DateTime('America/New_York')),
			plain64 DateTime64(3), day32 Date32) ENGINE = `
		// Around the start of 2027-03-01 in Tokyo, UTC and New York.
		insert = `INSERT INTO t SELECT number, toDateTime('2027-03-01 00:00:00') + 3600 * [-10, -9, -1, 0, 5, 15, 24][number + 1] AS x,
			x, x, x, toDate32(x) FROM numbers(7)`
	)
	engine := startReference(t, create+"Memory", insert)
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	node.Query(t, create+"MergeTree PARTITION BY id ORDER BY tokyo")
	node.Query(t, insert+" WHERE number < 3 SETTINGS insert_shard_id = 1")
	node.Query(t, insert+" WHERE number >= 3 SETTINGS insert_shard_id = 2")
	names := strings.Fields("plain tokyo york plain64 day32")
	var outcomes tally
	for _, shape := range commonTypeShapes {
		for _, first := range names {
			for _, second := range names {
				if first == second {
					continue
				}
				query := strings.NewReplacer("$a", first, "$b", second).Replace(shape)
				result, err := node.Execute(t, client.Request{Query: strings.ReplaceAll(query, "$sort", ""), Format: resultFormat})
				outcomes.compare(t, engine, strings.ReplaceAll(query, "$sort", "ORDER BY x LIMIT 99"), string(result.Body), err)
			}
		}
	}
	outcomes.check(t)
}
