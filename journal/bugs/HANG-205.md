# HANG-205: a read of one replica and FREEZE failed while another shard was down

**Found** as a documented limit of the insert queue.

**How it showed.** In a table with `insert_queue = 1`, a read with `read_scope = 'replica'` got code 369, and a `FREEZE` code 285, although their own shard was healthy.

**Cause.** Both wait for the inserts that other shards have queued for theirs, and a shard that is down cannot say whether it has any.

**Fix.** After the same wait as before, 2 s for the read and 5 s for `FREEZE`, they succeed and are marked stale. The snapshot of the own shard is still confirmed.
Settings that forbid stale results keep the error, and so do `INSERT ... SELECT`, `FREEZE ... ON CLUSTER` and `BACKUP`. A queue that is reported, but not delivered, still gives code 369.

**Cost.** The guarantee that a valid registry allows no stale result has a further exception, in tables that ask for the queue. The mark of a `FREEZE` is in its answer and the log, not in the backup.

**Tests.** `TestOneShardDoesNotAnswerWithoutItsQueuedRows` requires the mark, and the former errors under those settings. The history check accepts a mark without an outage of the registry only
for a read of one replica of such a table that has taken 2 s, and its `FREEZE` forbids stale results.

**A slow shard is not down.** One history on overloaded disks, without a fault, reported an unmarked read of one replica that lacked an insert. It had taken 2.25 s. The check clears the marks that follow a forced restore, and then requires every row,
so the likely cause is this mark, for a shard that was only slow. The record was not kept, so that is not proven; no other cause was found by reading the read's wait and the deliveries.
The read is now marked only if no replica of that shard names a leader (`TestOnlyShardThatIsDownMarksReadOfReplica`), and the check keeps the mark of a read that can be such a one.
