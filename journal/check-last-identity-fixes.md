# A check of the last fixes for retries, streams, discards and restored tables

A model that wrote none of the code read nine commits, and tried them on real processes of 4d87de25. It ran no load with random faults.

## Defects

Both repeated in two of two runs. 3117d35a has them too, so neither is a regression. This check changed no code.

| Defect | How it appeared | Cause |
| --- | --- | --- |
| **A repeated `Flush` of clickhouse-go loses rows** ([LOSS-68](bugs/LOSS-68.md)) | A loader flushes 100 rows at a time, and its node is killed. It repeats the failed `Flush`, continues, and calls `Send` once. That succeeds with 600 of 1,000 rows, under a token and in a stream. A new batch for the retry saves all. | After a broken connection the next `Flush` starts a new insert. The remainder has several blocks, and the node refuses only a remainder of one. |
| A new view ends the check of retries after `MODIFY COLUMN` ([WRONG-209](bugs/WRONG-209.md)) | After `CREATE MATERIALIZED VIEW` on the table, a retry without a token in another format is stored twice. | The view raises `FenceVersion`, so it is a further change of the table. |

## What held

| Commits | Tried |
| --- | --- |
| All | Nine of the ten scripts of the earlier checks pass. The tenth fails only for the refill by `INSERT ... SELECT`, which is open as [WRONG-913](bugs/WRONG-913.md). |
| 37042284, c90f0894 | 17 changes of type on two shards, with maps, tuples, `Nullable` and `LowCardinality`: each retry counts once, and each new insert is stored. For `DateTime` that also holds after a merge, a restart, a wipe, a `BACKUP` and a `DELETE`. |
| d5cfd92c | A new batch with all rows succeeds after a crash and after `Abort`, with a token and in a stream. |
| 46295099 | `restore --assume-lost` skips a frozen first node after a wipe, with nodes of this release and of v0.4. |
| 676e0319 | Beside v0.4, all replicas return equal `Nested` dates, also after a merge, and a retry through the other build is a duplicate. Finalization changes no stored value. |
| e680d4f5 | The owner sees its offsets, also after its view is created again. The other `Null` table does not, and gets code 36. The other table's view still lists the stream. |
| d1f07399 | Only the earlier script and a reading. |
| dba19d03 | Repeated cycles of `RENAME`, `RESTORE` and `DROP` are accepted. A rename or an exchange that would return deleted rows gets code 36, also through an intermediate name. |

## Changed tests

| Commit | Result |
| --- | --- |
| ae868eb3 | No assertion is removed, and two are added. The mutation test passes for the three rules with 50 seeds. |
| 46295099 | The same assertions with two nodes exchanged, and one more. |
| 10cd59a2 | Slightly less strict. After a forced restore, a read that `canLackQueueReport` explains now keeps its mark, so the checker lets it lack any insert. The manual permits only queued ones. That predicate also accepts a fault that leaves the other shard up. |
