# An independent check of the insert queue, added shards and deletes

A tester who wrote none of this code compared the documents with real processes on one machine. That was overloaded: its load average
was 200 to 350 on 32 cores for the first five histories, so those had few faults. Power loss, clock skew, TLS, more than four shards
(so no relay of queries) and a real Kafka broker were not tried.

## The promises

| Page | Promise | Checked by |
| --- | --- | --- |
| [Guarantees](../docs/guarantees.md) | Saved inserts survive; a retry counts once; inserts are refused and reads continue without a registry; replicas have exactly the saved rows; restores converge | Both checkers |
| The same | A result that is not marked stale has every acknowledged insert | Both checkers; 53 forms of queries over a held queue |
| [The queue](../docs/insert-queue.md) | A queued insert is as durable as any, and counts once. DDL applies to it. A view counts it once. A backup has it. | Histories, models, scripts |
| The same | Nothing is queued around a damaged registry. A conflict is kept as rejected. | Scripts with a snapshot and with old directories of etcd; histories with wipes |
| [Added shards](../docs/added-shards.md) | An old token counts once. Each query counts each row once. Streams and Kafka partitions move without a gap. | Histories, models, scripts |
| [Operations](../docs/operations.md#add-shards) | Nodes are added and replaced without a restart. The replaced node exits if it returns. | Scripts |
| [Streams](../docs/streams.md), [Kafka](../docs/kafka.md) | Each offset and each committed message is stored once | Histories; a script with growth |
| [Rollups](../docs/rollups.md) | A view counts each insert once, and keeps it after a drop, a delete or an expiry. A projection changes no result. | Histories, models, scripts |
| [Deletes](../docs/deletes.md) | A deleted row never returns, other rows stay, and no file has the value after `is_done` | Histories, models, scripts |

## Defects

Most were found with a *held queue*. Two shards reach the third only through proxies. While those are closed, the third still takes queries and DDL, but no delivery.

| Defect | State |
| --- | --- |
| **A view lost rows.** An insert was queued between the drain and the entry of an archive. A row expiry then applied to it before any view had counted it. | Fixed in 02396749 |
| **A backup lacked acknowledged rows** that `DETACH PARTITION` had covered in the queue. | Fixed in dcce9bd3: `FREEZE` is refused |
| **A deleted row returned** by the retry of such a detached insert. | The same: `DELETE` is refused |
| **A backup of each node lacked acknowledged rows** if the queueing shard was down while the home ran `FREEZE`. | Fixed in dcce9bd3 |
| **An unmarked read with `read_scope = 'replica'` lacked acknowledged rows.** The documents and the oracle had an exception for it. | Fixed in dcce9bd3; seed 2803003 |
| A held queued insert stayed held after its replay. | Fixed in dcce9bd3 |
| The faithful retry of a saved insert got code 117 if the queue had its token with other values. | Fixed in 84b87183; seed 2803004 |
| The status called every rejected insert a reused token. For a retry after a drop, the runbook's step then doubled rows. | Fixed in 02396749 |
| Salvage lists an acknowledged insert as only `unlogged`, although one of its shares was logged. Another share had expired on the holder, and had a staged copy elsewhere. | Fixed in 72323b41, which the tester did not verify; seed 2803001 |
| On starved cores most DDL times out, for minutes and without a fault. It has the symptom of [TEST-19](bugs/TEST-19.md). | Open; seed 2803002. After 10c67ee8, 12 nodes on 4 busy cores still refused over half of the deletes. |
| `restore --from-parts` waits for two running replicas if the third had never started the group, as after `ADD SHARDS` or `CREATE TABLE` while it was down. `--assume-lost` of both then restores the rows. 67d36b3c does the same. | Open as [HANG-46](bugs/HANG-46.md); seed 2803010 |
| The queue acknowledges what the home would refuse: a token with other values, which is kept as rejected, and a retry of detached rows, which stay detached. Only the home can know. The external checker reports both. | Seed 2803011. The retry is [no longer queued](queue-order-and-forced-restores.md); the conflict remains by design. |
| A retry can overtake its queued copy. Across a `DETACH PARTITION` its rows are then visible, in place of code 36. Across `DROP COLUMN` and `ADD COLUMN` of one name, they fill the new column. They count once. | [Fixed](queue-order-and-forced-restores.md) |

Each fix of the queue was verified with the script that had found the defect. The corrected text was only read.

## Histories

The seconds are those in which faults start. A seed does not reproduce the timing, and no seed was repeated. "Own" is `test/history`.

| Checker | Seed | Commit | Shards, writers, seconds | Queued inserts; deletes; Kafka batches; batches of growing tables | Result |
| --- | --- | --- | --- | --- | --- |
| Own | 2803001 | 069189f0 | 3, 12, 420 | 2,086; 33; 5,245; 2,203 | **Failed.** The check's operator discarded the insert that was listed as `unlogged`. |
| Own | 2803002 | 069189f0 | 4, 8, 420 | 1,378; 24; 5,422; 2,771 | **Failed.** A `DROP TABLE` timed out for 2 minutes. No wrong row. |
| External | 2803003 | 069189f0 | 3; 180 | | **Failed.** Five batches were absent from reads of one replica. |
| Own | 2803004 | d11a54e0 | 2, 4, 360 | 869; 201; 6,829; 4,909 | **Failed.** One retry got code 117. No wrong row. |
| Own | 2803005 | 4d51c705 | 3, 3, 360 | 266; 78; 4,103; 2,628 | No violation |
| External | 2803006 | f74ee7a7 | 3; 180 | | No violation in 288,660 observations |
| Own, lost journals | 2803007 | f1856743 | 3, 3, 150 | 70; 59; 1,871; 1,427 | No violation |
| Own, upgrade from 76083bc | 2803008 | f1856743 | 2, 3, 40 | | No violation |
| Own | 2803009 | 3565d84f | 4, 3, 300 | 58; 87; 5,898; 3,436 | No violation |
| Own | 2803010 | 3565d84f | 3, 4, 300 | | **Failed** after 189 s: `--from-parts` did not complete. The final check was stopped, because that shard stayed down. |
| External | 2803011 | 3565d84f | 2; 240 | | **Failed.** One conflict and one retry of detached rows were acknowledged. No wrong row in 585,323 observations. |

Queued inserts count only those over HTTP. Each token of a growing table is repeated at the end, when all shards were added.

## The oracle

| Allowance | Verdict |
| --- | --- |
| A read of one replica may lack a queued insert. | It hid a broken promise, and is removed. |
| A void excused that many wrong batches of a view or a growing table, also doubled ones, and in every read of the run. Streams, Kafka and deletes had the second gap too. | Narrowed in 23aba98f: a doubled row always fails, and a void excuses only later reads. |
| After a void, the unit is rows where batches are compared, and earlier reads of a stream or a topic are no longer compared with later ones. | Remains. It affects only runs with a void of that table. |
| A batch that can have been queued is at risk in a forced restore of any shard. | Needed: a client does not learn the queueing shard. It ends when the holder returns. |
| No conflict is sent for a batch that can be queued. | It avoids the documented case in which the earlier of two acknowledged inserts is the rejected one. |
| Code 36 counts as a success of a view's batch. | Stricter: the view must then have the batch. |

The tables of streams, Kafka, views and deletes get all shards at their creation. So the histories do not cross those with `ADD SHARDS`, and the scripts did.

## Scripts without a further finding

| Script | Commit | Content |
| --- | --- | --- |
| Model, seed 2803101 | 069189f0 | Sequential operations on three tables, compared with an exact model after each held period: 188 queued inserts and retries, 29 drops, 8 deletes, 20 changes of columns, 24 exchanges, 11 wipes and rollbacks, 7 kills |
| Model with growth from 2 to 4 shards, seeds 2803102, 2803104 and 2803105 | 5df2d9e7, f1856743, 3565d84f | 576 queued inserts, 137 drops, 52 deletes, 91 changes of columns, 88 exchanges, 28 wipes and rollbacks, 50 dead shards |
| Reads | 069189f0 | `LIMIT`, joins, subqueries, `UNION`, windows, `FINAL`, projections, views, dictionaries, `INSERT ... SELECT`, `AS SELECT` and the subquery of a `DELETE` all got code 369, or were marked. |
| Streams and Kafka, seed 2803103 | d11a54e0 | Growth from 2 to 4 shards under 20 kills, pauses, wipes and rollbacks: 31,195 messages and 11,250 offsets, each once in the table and in its view |
| Growth | 069189f0 | Repeated tokens beside deletes, detaches, views, `Null` tables, projections, dictionaries and backups; tokens of 76083bc after a rolling upgrade and two growths |
| Forks | 069189f0, 4d51c705 | Of a queueing shard and of a former home, each with 11 or 12 tables that got another statement before the holder returned |
| `replace-node` | 069189f0 | Of a replica with queued rows, followed by a wipe |
| Archives | 4d51c705 | An insert is queued during `MODIFY QUERY`, `FREEZE`, `TRUNCATE`, `DELETE` or `DETACH`; `POPULATE` and a backfill over a queue |
| Expiry and erasure | 5df2d9e7, 4d51c705 | Queued retries of expired rows; changes of the TTL; a search of all files for a value that was queued, rejected and detached |
