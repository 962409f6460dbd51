# A check of the progress of deletes and DDL, and of failing work

**By** a model that wrote none of the code, as a tester, on real processes, at 98a3f368. It changed no product code. Each find has a script with a control.

## Found

| Takes | Find | Cause |
| --- | --- | --- |
| Plain use | The archive of 32 views of 500,000 groups takes a node with `memory_mib = 384` to 673-763 MiB; before [HANG-307](bugs/HANG-307.md)'s fix, to 309. Once its inserts refused each other, and the `DELETE` got code 242. | Nothing bounds the sum of the concurrent merges of spilled inserts. A view is repeated alone after code 241, but not after 202. |
| One paused replica | An erasure is done without a `latest_fail_reason`, while that replica keeps the condition of a failed attempt. | It resumes during the retry, stores the condition, and never gets the discard. Only files older than the retry are reported. |
| Plain use | A value for which a projection or the key of a view's target fails stays in the logs after its erasure. For a projection, `status` still has it after `is_done`, and names no table. | Those errors are passed on with their text. v0.4 logs that of a projection too. A failure is kept for 30 s although the partition has changed. |
| One disk fault | A query log that cannot be written stays `HEALTHY` with a statement every 2.5 s. | A flush without records counts as a success. |

## Tried without a find

- Two runs of 90 s on two shards, one with insert queues: inserts, about 600 deletes with short timeouts and disconnects, 8 views and `CREATE TABLE`, under kills, pauses and wipes.
  Rows and view totals were exact, no delete with code 242 had an effect, and none lacked its condition. No disk had a row of 151 deletes that were searched at `is_done`.
- 48 clients of `CREATE`, `ALTER`, `DELETE` and `SYSTEM SYNC`, with syncs of 40 ms and a kill: about 60% of the DDL succeeded, and every outcome was true.
- 535 statements on tables with views, projections and TTLs reported no failing work. `status` is `CRITICAL` while a table is being created.
- Drops of expired parts beside deletes, `REMOVE TTL`, `MODIFY TTL`, `STOP MERGES`, `DETACH` and a view.
- Targets of views with long keys, failing keys, TTLs and indexes.
- `LIMIT 0`, `WHERE 0` and `DESCRIBE` on a node that was paused during `ADD COLUMN`, and without a shard or etcd. `system.columns` and `SHOW CREATE TABLE` can lack the column there.
- `OPTIMIZE` and a `DELETE` beside a replica that is assumed lost, and its return. A rebuild of 3,000 partitions beside a restart and drops.
- 26 combinations of a value and a default of `lag` and `leadInFrame`, with and without `session_timezone`. They were not compared with ClickHouse.
- Six kinds of failover and restore with 1 and 401 tables, before and after the fix of [HANG-775](bugs/HANG-775.md): inserts resumed within 1.3 s in both. Thousands of tables were not measured.

## Changed tests

None is weaker. Four expected failures became tests of their fixes. That of HANG-307 has no successor that bounds time or memory.
The catalog's oracle now applies two checks after a forced generation too.

## Only read

Reinstated finished deletes, large Kafka batches, the role for the streams of Kafka views, the size of seals, and the listing of tables in etcd.
