# Statements that mean less in ClickHouse

## The target of a Distributed table

**Problem.** On 3 shards, `INSERT INTO r SELECT count() FROM l` on one node of each summed 300 rows to 900. `DROP PARTITION` without `ON CLUSTER` deleted the other shards' rows.

| Option | Result |
| --- | --- |
| The local name means one shard, as in ClickHouse | Inserts are routed by block ID and not by the sharding key, and DDL has no form for one shard. Existing reports would silently shrink. |
| A mark on the target, which stays for good | `DROP TABLE` of the `Distributed` table could not end the requirement. |
| A mark on each new `Distributed` table | Chosen. It also covers a target that is created later. A read scans the catalog's tables once for each unscoped reference. |

`DROP COLUMN`, `MODIFY TTL` and `DROP DATABASE` count as removals. The check first ran before the planning, and so hid errors such as an unknown column. It now follows it.

## OPTIMIZE FINAL

**Problem.** It skipped a partition of one part, so a dropped column stayed on disk. It also succeeded beside expired rows.

| Option | Result |
| --- | --- |
| Log a merge of one part | It needs a new entry, so it would wait for the finalization. The leader also cannot tell which replicas' files have the column: one can have merged before the drop, and another after it. |
| Replace the file under its name | Open handles cache the footer and reopen the path. |
| Each replica writes the file again with the next level | Chosen. The inventory already prefers the higher level of one range, also in 76083bc. Nothing is logged, so the statement needs every replica, and part names can differ between replicas. |

Expired parts are dropped before the merge, which would otherwise join them with live rows. The search for remaining rows uses the compiled TTL and not a query,
because a query would count a wrapped time as expired.
