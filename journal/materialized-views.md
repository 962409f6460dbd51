# Materialized views of stored tables

Each saved insert must count once in the source and in every view, and a fresh read must include it. As in ClickHouse, a view covers the inserts after its creation,
and keeps its rows when the source loses them. The options were compared by reading the code, and only the last was built.

| Option | Exactly once | What it needs | Verdict |
| --- | --- | --- | --- |
| The client's node writes both tables | Not if it dies between them, and nobody retries | Nothing | No |
| The view's parts in the source's log entry | By construction | Parts of a second schema in one group: merges, expiry, salvage, backups and drops must all tell them apart. A second file in each entry. A retry across `CREATE` has other partitions. The rows would vanish with the source table. | No |
| Derive the rows, and archive each partition before its drop | By construction, until the drop | New partition operations, and a hidden column. Every drop in the target needs a list of exclusions for the derived rows. A month is read from the source's cache. | No |
| **Derive the rows, and archive by table version** | By construction, and by a token for each archive | One boundary for each view in the catalog | Yes |

Every insert record already has its table version. One boundary in that order serves creation, `POPULATE`, `MODIFY QUERY`, `DROP VIEW`, drops in either table and the TTL: each first
moves it. The target then is an ordinary table with all but the last half hour. An insert costs nothing more, and the manifest and the replay did not change.

## Rules

`TestArchiveModel` runs 1,000 schedules of inserts, forks, replays, drops, expiries and archive steps on the real catalog planner. It was written after the code, and found no further rule.
It fails without each of these:

| Rule | Without it | First failed seed |
| --- | --- | --- |
| A later table version outdates a ticket | An insert commits below a boundary that has been archived. | 2 |
| An archive waits for all three replicas | A fork replays an archived insert under a new version, or has hidden one from the archive. | 3 |
| Readers ignore the token of the pending archive | Its rows count on both sides. | 0 |
| The TTL keeps what is not archived | The view loses rows. | 0 |
| A drop first seals its partitions | An insert between the archive and the drop is lost. | 11 |
| A replay into a sealed partition removes the seal | The same, because a replay ignores the seal. | 20 |

The model has no wipe, which keeps the history. The history check has a view whose source is dropped and expires, under wipes and its other faults.

- A fence would have outdated the tickets too, but it restarts the deduplication window. Inserts into these tables insist on their version instead, and follow each change by a replan.
  Marking them like forwarded inserts made the combiner repeat an outdated request without end, until the stack overflowed.
- The need for all replicas is the cost: with a node down, drops are refused. A record of the archived inserts by attempt ID would lift it, and would grow without bound.
- An archive step is about 200 bytes in the catalog. Whole definitions would have been 140 MB a year at one archive an hour.
- `restore --abandon-ddl` can give up both entries of an archive whose rows stay in the target. Nothing detects that.

## Queries that can fail

The rows are derived after the acknowledgement, so one bad row would make every read and archive fail. The first version refused each expression that can fail, which turned out to include
`toString` of an enum and every lambda. Such a view now runs on each insert too, and the insert fails as in ClickHouse.

## Collapsing

No merge can combine rows, because the identity of a part counts them. Showing them uncombined would be a state that ClickHouse can have, but not after `OPTIMIZE FINAL`, and it would depend on the time of
archives. So every read combines, unless its own aggregation repeats that. Under a plain union the shards would send all rows of the target, so each branch aggregates by itself.

The target has a row for each key and archive. States by day are therefore stored 48 times, each with its share of the values. Compacting them is not built.

`SimpleAggregateFunction` is a property of the column and not of its type, because each function that copies a type would have carried it on.
