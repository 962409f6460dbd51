# DDL that an assumed loss abandons

## Problem

The history check was extended to `--assume-lost`, and found dropped rows in unmarked answers. The replica that remained had missed a
`DROP PARTITION`. The catalog had pruned that operation once two replicas had it, so the restored group skipped it. After a drop and a
reload, the shard would have had both versions of the rows. The simulator never prunes, and the one real test of that case dropped a
partition without rows.

Two more faults had the same setting:

- Sent to the replica with the empty disk, the command restored only the catalog and exited with 0, because that node knew no table.
- In the catalog's shard, the remaining replica confirmed its old catalog for some seconds, although another shard had the newer one.

## Options

A repeated drop must never remove a row that was saved after the original one. That is hard when the catalog forks too: the operation
then returns with the absent replica, at any later time.

| Option | Verdict |
| --- | --- |
| Document it, and warn | Not enough by itself. It is a wrong answer that the cluster has the information to avoid. |
| Prune an operation only when all three replicas have it | Rejected. A late drop would remove the rows saved since the restore, and an absent replica would block DDL at the limit of pending operations. |
| Drop the parts whose epoch is older than the statement, by the times in both | Rejected. A clock error would delete rows. |
| Drop exactly the block numbers before the restore | My first design, and wrong. A client that reloads a batch after the restore gets a duplicate, which leaves no part. The late drop then removes rows that were just acknowledged. |
| The same, but only while the group has logged no insert or duplicate since the restore | Chosen. |

The manifest records the first `epoch_start` with an assumed loss, and whether an insert has followed. The next change of the schema version
lists the missed operations, applies them if that is safe, and clears both fields. The tombstone ends before the fork, so the rows that followed
the drop on the abandoned branch are still salvaged. Salvage waits up to a minute for that change, because its own inserts would prevent it.

The independent review broke this version twice:

- **It deleted saved rows.** An old disk and a matching rollback had forked the history first, which leaves no mark, and inserts had followed. I had seen that
  case and dismissed it as too rare, although the earlier code lost nothing there. Now the last epoch before the restore must also be older than the first missed
  statement. That uses clocks, but only as a further condition: an error needs both forks and a wrong clock.
- **Salvage came first** when all abandoned files were older than the drop, in 6 of 6 runs. It now also waits for the version in the node's own catalog.

One more case came from reading, and 27 trials did not hit it. For some milliseconds after a statement had succeeded, the holder's copy still had the drop as
pending, and a pending drop is unconditional. A statement now waits until two nodes of the catalog's shard have persisted its pruning.

An insert waits for the table version that its node knows. So it is enough that every node has the newest catalog before the groups resume,
and the command now begins by spreading it. That also fixes the other two faults.

## The TTL is not DDL

The same check lost saved rows that had not expired. Salvage skips a partition that was dropped since the fork, and took any tombstone for such a drop. So one
expired part on the adopted branch sent all of the holder's files of that partition to `detached/`. The simulator had both events, but its oracle excuses a
partition with any drop in a schedule that can fork. A partition now records its last drop by DDL, and only that counts. Salvage can
therefore write expired rows again, which is the safe direction.

## A reload that `--from-parts` doubled

A stopped replica had missed a drop and a reload. Without journals nothing says that its file was dropped, so both copies were adopted. The simulator's
oracle had excused exactly that, as dropped rows that return. But a row may return only once. The rebuild reads every file's block IDs anyway, so it now
finds the parts that share one within a partition, and voids the older. Leaving that part out would lose nothing after a real drop. It is voided instead, because
salvage then replays its other rows, and a wrong conclusion costs only time. The oracle's excuse is gone.

## Limits

The operations are not repeated if only the absent replica has them and an insert comes first, if more than 32 were missed, or after a second assumed
loss with no DDL in between. In the last case the inserts after the first loss can be later than the drop, and nothing proves otherwise. The first and
the last are logged. A fork through an old disk and a matching rollback leaves no mark in the log, so it is not covered.
