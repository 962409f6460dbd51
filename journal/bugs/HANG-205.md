# HANG-205: a read of one replica and FREEZE failed while another shard was down

**Found** as a documented limit of the insert queue.

**How it showed.** In a table with `insert_queue = 1`, a read with `read_scope = 'replica'` got code 369, and a `FREEZE` code 285, although their own shard was healthy.

**Cause.** Both wait for the inserts that other shards have queued for theirs, and a shard that is down cannot say whether it has any.

**Fix.** They read the registry of a shard that does not answer. An insert is acknowledged only after the registry has its entry, and is dequeued only after its home has saved it. So a manifest there
without a backlog for this shard proves that the own, confirmed snapshot is complete, and the result is unmarked. `insertqueue.IsEmptyInRegistry` accepts only a registry that cannot be old
(untouched, in the Raft term of its last write, and with the proof of the coordinator's clock) and a history without a forced restore, whose salvage only a leader knows. In every other case the errors of v0.4 remain.

| Option | Result |
| --- | --- |
| Answer after 2 s, marked stale (ece0f983) | Undone. It broke the guarantee that a valid registry allows no stale result, which an independent checker reported for four reads beside a killed shard. A `FREEZE` succeeded with a backup that could lack saved inserts. |
| Mark only if no replica of that shard names a leader (10cd59a2) | Undone with it. It spared shards that were only slow, and kept the exception. |
| Only the errors of v0.4 | Keeps every promise, and fixes nothing. |
| The proof from the registry | Chosen. It fails where the result could really be incomplete, and after an election of etcd. |

**Cost.** Each attempt that gets no report reads the shard's keys from etcd, about once a second for each waiting statement. The first waits 0.7 to 1 s for the shard. A healthy cluster reads nothing.

**Tests.** `TestOneShardAnswersBesideStoppedShardsWithEmptyQueues` kills one shard and freezes another, and then restarts the coordinator. `TestOneShardDoesNotAnswerWithoutItsQueuedRows` again requires the errors by default,
and `TestOnlyCurrentRegistryProvesEmptyQueue` has each condition. The history check has lost its allowance `canLackQueueReport`, and again judges a `FREEZE` with default settings.

**An unexplained read.** Under the first option, one history on overloaded disks reported a read of one replica that lacked an insert, after 2.25 s. The check clears the marks that follow a forced restore, so the likely cause was that mark. The record was not kept.
