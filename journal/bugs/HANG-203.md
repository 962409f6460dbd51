# HANG-203: with one replica down, the source of a view refused DELETE and drops

**Found by** a model that wrote none of the code, by reading the manual, which documented it. **Open**, except for the failing key below.

**How it showed.** `DELETE`, `TRUNCATE`, the drop of a recent partition and the backup of a target got code 242 until the replica returned. So one dead disk blocked an erasure.

**Cause.** The rows of the view must be archived before the source loses them, and an archive waits for all three replicas.

**An archive on two replicas has failed.** Commit 0c0e23c6 has it, and passed its tests of dead replicas and of a wipe: an unforced restore keeps whatever two replicas have synced, and a returning replica serves
no read before it has logged the new table version. Within minutes, `TestPromisesHoldUnderFaults` found a batch that the view counted twice. A drop had archived it on two replicas, which `--assume-lost` then gave up.
Salvage held both the batch and the archive, and the test's operator replayed both, as `salvage replay --all` does.

An order of those replays would have repaired that run, but not the design. One archive mixes the inserts that the surviving replica has with those that it lacks. Without it, the view lacks the first kind. With it, the view counts
each of the second kind twice if its client has retried since the fork. No operator can separate them, because the rows are summed. With three replicas that takes an old disk besides the forced restore. The wrong total is worse than the refusal, so it was undone.

| Not built | Needs |
| --- | --- |
| The surviving replica repeats the archive before it logs the drop | A boundary for each shard, and salvage that discards the abandoned archive |
| A `DELETE` that matches no row since the last archive skips it, as a drop does | A scan of those rows under the seal. It helps only for people who have been inactive since. |
| A `DELETE` hides the rows from the source at once, and from the views' derivation only after the archive | Merges and rewrites that keep hidden rows, and so a second applied version for each file |
| A `DELETE` is accepted, and takes effect once the replica has returned | Nothing can make it right. A statement that has returned must hide its rows, and must spare later inserts. |
| The archive runs on two replicas, and salvage never replays it | A fork to the third replica would leave the view without the rows of inserts that this replica has. |

A second examination, by reading only, found none of these both complete and safe. The erasure could not end before the replica returns, or is replaced by an empty one, in any of them.

**A key of the target that fails.** One row for which `PARTITION BY` or `ORDER BY` of the target failed made every archive fail, and so every drop and `DELETE` of the source. The insert now computes such a key, and fails as in ClickHouse.
It decides that from the target's present definition, so it covers existing views. A key that cannot fail, such as `toYYYYMM(day)` or `id % 16`, costs one lookup for each view and batch, which was not timed.

A row that is stored already still blocks the archive, until the operator copies the target and drops it with its view. `status` names the error. Storing the row under a default key was rejected: reads skip partitions and granules by their keys, and would miss it.

**Tests.** `TestInsertFailsForKeyOfTarget`, and `TestExpectedFailureDeleteFromSourceOfViewNeedsEveryReplica`.
