# Checking placement from the outside

This entry describes commit 4651145. That work is not in the product.

[Placement](placement.md) had a model, but no test on real processes. The drill and the history check assumed that a block ID fixes the shard.

## Two methods

| Method | Found |
| --- | --- |
| Directed scenarios (`test/placement`), chosen by reading the code for features that meet | Four faults, below |
| The history check, with whole shards down, frozen, cut off or without quorum | No lost or doubled row. 25 reads with `read_scope=replica` were marked stale after about 1 s on a saturated machine, without a recorded fault. |

| Scenario | Result before the fix |
| --- | --- |
| Two pending attempts without a token in one shard, and `ADD COLUMN` of a skipped field between them | The rows were stored twice. |
| A pending retry with a token across that `ADD COLUMN` | A false conflict. If it reloaded a dropped partition, acknowledged rows never appeared. |
| An added `DEFAULT` that fails for a pending row | `SYSTEM SYNC REPLICA` did not return within 90 s. |
| `TRUNCATE`, a reload with `insert_shard_id`, and a backup of that, loaded and retried | An old assignment moved the rows to another shard, and the retry doubled them. |

The history check sends no skipped fields, and never changes whether a batch names its shard, so it could have found none of the four.

## The history check

Seven runs on two or three shards had 4 to 12 minutes of faults each, and together had every disaster. Seeds 1400, 2802 and 12 had the stale reads;
55, 7007, 9800 and 9807 had no violation. The old rules reported false violations, and changed as follows:

| Old rule | New rule |
| --- | --- |
| A batch is always in the same shard. | It can move only if a disaster put it at risk, or if it was repeated and all its partitions can be dropped. At the end it is in one shard. |
| A disaster loses only rows of its own shard. | It can lose any insert at risk that named no shard, unless another shard had returned it. A flush at its start keeps earlier inserts out of that set. |
| A conflicting token is refused. | Unless the insert can be pending. Its rows still never appear. The client reads the original first, because either of two pending inserts can win. |
| The loss of a void is read from its shard. | It is read from the whole table. |

## Do the directed tests detect a missing rule?

| Removed from the server | Failing tests, of those that were run |
| --- | --- |
| The flush | 2 |
| The listing of an audit | 4 |
| The revocation of a repair | 1, `TestSecondForkAdoptsAbandonedBranch` |
| The floor check of a query | 2 |

Each scenario of a test has a table of its own, and all share one outage, so the package takes about 35 s.

## Tried once, without a finding

- An upgrade of three shards from the executable of 7db1556: inserts with and without tokens, merged, partly dropped, frozen, or with added and skipped fields.
  They were retried with all shards up, with one down, and after `--from-parts`. A test on the stored archive of two shards remains.
- Equal inserts on both sides of a 45 s deduplication window, stored or pending. It needs a minute of real time.
- 36 random sequences of retries, drops and column changes, while two shards were down in turn.

Wrong guesses: a pending reload beside a detached partition, a partition key from `now64()`, and a corrupt pending part on the leader all worked.
