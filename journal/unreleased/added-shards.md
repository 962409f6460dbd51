# Adding shards to a live table

This entry describes commit 4651145. That work is not in the product.

A table kept the shards of its creation, and a node kept the topology of its start. Growing took a rolling restart and a second table,
which did not know the tokens of the first. [Placement](placement.md) lets any shard store any insert, so a new shard only has to become known
to the nodes, to the queries, and last to the inserts. Of the options below, only the chosen ones were built; the others were rejected by argument.

## How a node learns of a shard

| Option | Verdict |
| --- | --- |
| Addresses in the catalog | A second source beside the file, which a node with an empty disk and every command still need |
| Poll the file | Copying it would make the next `CREATE TABLE` depend on nodes that do not run yet |
| Only SIGHUP | One forgotten node fails every query of the table |
| **Read the file again when a statement or the catalog needs a shard, and at SIGHUP** | Chosen. A node takes appended shards only if all its known nodes keep their index. |

An addition cannot be undone, so the statement first has every reachable node read its file, and commits nothing if one lacks the shards or a new node is
down. TLS needed no change, because all processes share one certificate. The catalog already changed its voters once their files agreed.

## When the shard takes rows

A query that was planned without a shard must not pass as fresh once that shard has rows.

| Option | Verdict |
| --- | --- |
| One entry, and each home grants nothing to a shard that it has not logged | Pending inserts and `insert_shard_id` need no grant |
| Add the shard as closed | Only the proposing node checks that, and `OPEN SHARD` could end it early |
| **Two entries: a fence, and the start of the new groups after every group has logged it** | Chosen. An unstarted group already refuses every insert, and the voters already finish an abandoned `CREATE TABLE`. |
| A third entry before those, which elects the new leaders while queries ignore them | It saves queries one election, but adds groups that no restore or status covers |

`CLOSE SHARD` is a fence too, so that a node with an old catalog chooses again. Refusing every insert that names a closed shard would leave an unknown outcome
unsettled for good. Such an insert is looked up instead, and refused only if it is new.

## What was wrong

- A replica of a one-shard table sent no floor state with its snapshot. One that had missed both the addition and a later `TRUNCATE` answered a
  stale read beside the new shard that had the reloaded rows. The plan's shard count now decides whether the floor is checked.
- I expected the audit to cover an addition that `--abandon-ddl` gives up and the operator repeats. A test counted 800 rows in place of 700: a token had been sent again
  meanwhile, and the audit adopted the old assignment of the returning shard. A joining shard that has ever had rows now repairs them, and an audit takes no list
  from an added shard that is behind in DDL.
- `status` on a node with the old file skipped the shards that it lacked, and graded the cluster as merely degraded. That is now critical.
- The test under load passes without the fence, because every node learns of the entry within milliseconds. Only the unit tests of the planner and the executor guard it.

## Measurements

One table grew from 1 to 7 shards, one at a time, in three runs. All processes, up to 21 nodes and one coordinator, shared two cores of a busy machine with the clients, and
kept their data in memory. Four clients sent inserts of 200 rows to random nodes, every fourth twice. Two ran queries that had to be fresh. No request
failed, and every count was right. The latencies are the highest within 2 s.

| Addition | Statement, ms | Insert before, ms | Insert during, ms | Query before, ms | Query during, ms |
| --- | --- | --- | --- | --- | --- |
| 1 to 2 | 175 to 303 | 36 to 43 | 59 to 66 | 25 to 42 | 72 to 195 |
| 6 to 7 | 460 to 684 | 89 to 155 | 125 to 205 | 84 to 139 | 196 to 327 |

The slowest of all 18 statements took 799 ms. Separate machines and larger clusters are not measured, nor is the rate at which the original shards, which stay
the only homes, limit a table that has grown many times.
