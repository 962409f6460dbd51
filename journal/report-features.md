# Views, dictionaries and the other needs of reports

## Problem

Of twelve tasks of an advertising platform, none ran on 76083bc. After rollups and analytical SQL, the rest needed names for queries, dimension tables that change, tables that
are built and swapped, a session time zone and a log of statements. Each has to give one answer on every node, although a node can have an outdated catalog and a key can be in every shard.

## Choices

| Feature | Options | Chosen, and why |
| --- | --- | --- |
| A replaced view on a node that missed the DDL | Confirm the catalog in each query; raise `FenceVersion` of the tables that it read; a fence for reads only | The last. A confirmation is a round trip to the voters, and fails without them. `FenceVersion` makes inserts without a token ask every shard for one window, and dbt replaces its views in each run. |
| `AS SELECT` | Create, then insert; fill a staging table and rename it | The second. After a crash the first leaves an empty table, which a retry with `IF NOT EXISTS` reports as a success. |
| Equal versions in a `ReplacingMergeTree` | The last insert; a hash of the row; the greatest row | Shards have no common order of inserts. A hash needs every column in every query. A prefix of the greatest tuple is the greatest prefix, so a query reads only up to its last column. |
| `EXCEPT`, `INTERSECT` | A new operator; counts of each branch, then one more aggregation | The second, which the shards compute and which spills. |
| `session_timezone` | The zone in each type; in the options of the query; in the name of each call that depends on it | The last. One plan has the session's expressions and stored ones: a view's rows that are not archived, the key of a summing table, the keys of a projection. `toDate@Asia/Tokyo(t)` matches no projection key, and `toDate(t)` keeps its stored meaning. |
| Text inserts under a session zone | Parse in that zone; refuse | Refused. The identity of an insert without a token is frozen, and its hash of the input has no zone. |
| `system.query_log` | A replicated table; memory; local files | Files. A table would add an insert for each insert, and stop with the registry. Recording an insert takes 4.0 to 4.4 µs, with the write (`BenchmarkLogInsert`). |

The fence alone did not suffice. A node that had just resumed resolved the view, installed the new catalog, and then resolved the table at a version that passed the fence. I took that window for
microseconds, but it gave the old result in about 1 of 12 runs. A statement now resolves its views again after planning, and 60 runs passed.

ClickHouse 26.7 is not consistent about a session zone. For a stored `DateTime` that it prints as `2027-02-28 21:00:00`, `toDate` is `2027-03-01`, `toStartOfDay` is February 28, and an equality with either
spelling finds no row. Its columns keep the zone of the session that created them, so the differential test creates its table in the zone. 9,995 of 10,000 generated expressions were equal or refused
by ClickHouse; the other five were one fault of ours, in `toYYYYMMDDhhmmss` of a date.

## Speed

`bench wide --sets reports --rows 2000000`, one shard, 3 cores of a machine with a load of 50 to 120. CPU milliseconds, with the ratio to ClickHouse in the same run. One binary varied by 30% between runs.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A dictionary stays cached under the state of its source's shards | `dictionary_large_key` | 838 (340) | 3.9 (0.99) |
| | `dictionary_large` | 1,860 (4.5) | 600 (1.4) |
| | `dictionary_small` | 26 (3.2) | 8.3 (1.15) |
| Columns of a fixed size decide ties first | `final_large` | 819 (5.3) | 213 (1.5) |
| An array of one value is one copy | `sum_map` | 160 (2.3), 141 (1.6) | 69 (0.77) |

The first design read the source in each statement, which is always current and needs no reload. I expected that to cost about a join. It does, but ClickHouse's users look up single keys in large dictionaries.
A cache with `LIFETIME` would give different answers on different nodes, and need a reload on all of them. The row digest of each shard, which a statement already uses to pin its snapshots, keeps the first design's meaning for one round trip.

Still slower than ClickHouse: `except_large` (2.3 to 2.7, and [less since](dashboards.md#except)), which aggregates twice, and `session_zone` (1.7), which searches the periods of the zone for each row. A dictionary whose source changes between all statements costs as before.
