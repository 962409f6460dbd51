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

`TestArchiveModel` runs 1,000 schedules of inserts, retries, forks, old disks, voids, lost records, salvage, drops, expiries and archive steps. It uses the real catalog planner,
manifest, deduplication and classification of salvage. It fails without each of these:

| Rule | Without it |
| --- | --- |
| A later table version outdates a ticket | An insert commits below a boundary that has been archived. |
| An archive waits for all three replicas | An ordinary fork abandons an archived insert. |
| Readers ignore the token of the pending archive | Its rows count on both sides. |
| The TTL keeps what is not archived | The view loses rows. |
| A drop first seals its partitions, and salvage waits for the seal | An insert between the archive and the drop is lost. |
| The source remembers removed inserts | A retry or a second salvage counts again. |
| Salvage holds dropped rows that no record proves counted | The view lacks them. |
| Salvage holds what precedes a loss of entries, rows or records | It counts twice. |

The model has no wipe, which keeps the history. The history check has a view whose source is dropped and expires, under wipes and its other faults.

## What a view remembers

The history check counted 20 inserts twice. A copy of one disk had returned twice. Its inserts were salvaged, archived and expired after the first return, and were new
to the source at the second. The first model missed it, because there a salvaged file returned once. A retry after a drop, and dropped rows that a view lacked, had the same
cause: the source's index described the source's rows, and nothing described the view's.

| Option | Verdict |
| --- | --- |
| The view's rows in the source's log entry | No. They would still need a record that outlives the source's rows, which is the whole fix. |
| Each archive lists its inserts in the target | No. It grows without bound, and a drop in the target forgets it. |
| A drop only hides rows until their archive | No. It would return dropped rows to the view without an operator, but adds a state to every part, read, merge and backup. |
| **The source keeps the records of removed inserts** | Yes. It removes nothing before its archive, so such a record proves that the views have the rows. The records exist already; only their sweep waits, for 30 days. |

The manifest notes the archive boundary at each event after which a missing record proves nothing, and salvage holds the inserts below it. The second model found one more
case at its seed 375: the tombstone of a drop replaces that of a void, so voided rows looked archived.

A retry after a drop is refused. ClickHouse writes it to the source, and to the view only if the target has lost it too, which the source cannot know.

- A fence would have outdated the tickets too, but it restarts the deduplication window. Inserts into these tables insist on their version instead, and follow each change by a replan.
  Marking them like forwarded inserts made the combiner repeat an outdated request without end, until the stack overflowed.
- The need for all replicas is the cost. Archives on two would make every ordinary fork a case for the operator, and could lose rows of the view that the surviving disk has in the source.
  So with a node down, only partitions without recent inserts can be dropped, which a read under the seal proves. [HANG-203](bugs/HANG-203.md) has an attempt with two.
- An archive step is about 200 bytes in the catalog. Whole definitions would have been 140 MB a year at one archive an hour.
- `restore --abandon-ddl` can give up both entries of an archive whose rows stay in the target. Its token named the start of its range, so the next archive took it for its own and
  stored nothing. The token now names the end, and reads refuse the partitions that have inserts of skipped versions. A repair would need a boundary for each shard.

## Queries that can fail

The rows are derived after the acknowledgement, so one bad row would make every read and archive fail. The first version refused each expression that can fail, which turned out to include
`toString` of an enum and every lambda. Such a view now runs on each insert too, and the insert fails as in ClickHouse.

## Collapsing

No merge can combine rows, because the identity of a part counts them. Showing them uncombined would be a state that ClickHouse can have, but not after `OPTIMIZE FINAL`, and it would depend on the time of
archives. So every read combines, unless its own aggregation repeats that. Under a plain union the shards would send all rows of the target, so each branch aggregates by itself.

The target has a row for each key and archive. States by day are therefore stored 48 times, each with its share of the values. Compacting them is not built.

`SimpleAggregateFunction` is a property of the column and not of its type, because each function that copies a type would have carried it on.
