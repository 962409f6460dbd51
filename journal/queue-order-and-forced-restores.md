# Six cases that changed, doubled or kept back rows

Each was reproduced before its fix, on real processes or as a mutation of a simulator scenario.

## A retry overtook its queued copy

The home stores such a retry as a new insert. Across a `DETACH` it stayed visible, and across `DROP COLUMN` and `ADD COLUMN` it returned the dropped values.

| Option | Verdict |
| --- | --- |
| The writer looks in the queues after such DDL | Every insert then needs up to 16 shards until a cache is warm. A dead shard would stop the loaders, which the queue exists to prevent. |
| The home logs the DDL only after the deliveries | The same: a shard that has not logged the present version takes no insert. |
| A `DETACH` spares queued rows | Salvage must still treat them as detached, so visibility would differ between a log and the catalog. |
| **The statement waits** | Chosen, as for `DELETE`. The cost is on the rare statement: it needs every shard. |

A change of columns needs only a drain. An insert that is queued later is concurrent with the statement, and no query sees it undelivered, so it can count as later.
That argument fails for `DETACH`: the queued copy is hidden, a query sees that, and the retry is then visible. So `DETACH` seals the partition for the queue, drains again, and then commits.

`ADD COLUMN` in a table that has dropped none still works while a shard is down. A retry there can only add a field that the first attempt had skipped.

## What the queue acknowledges

| The home would refuse | Known without the home? | Now |
| --- | --- | --- |
| A retry of detached rows | Yes: the catalog says which partitions are detached. | Not queued |
| A token with other values | No | Acknowledged, kept as rejected, and reported |
| A retry of dropped rows that a view has counted | No | The same |
| A retry of expired rows, after a change of the TTL | No | A duplicate, as a retry of deleted rows is |

An external checker that requires code 117 for every conflict must therefore accept `X-Lodestone-Queued`, and then look for the rejected rows.

## A replica missed the replay of a queued insert

The delivery removes the record by which a review finds a replay, so the replicas that ran the command noted the insert as discarded, and an absent one held it again.
They now store a key of their own for it, which a review asks the peers for. The key covers the name of the file: with only the attempt, it would also settle the replay itself, if a second fork lost that.

## `--abandon-ddl` of a `DELETE`

| Option | Verdict |
| --- | --- |
| Keep the delete in the shards that have logged it | A returning replica of another shard still differs, and nothing would finish the delete. |
| Prefer the copy with the most rows | Replicas merge files with and without the delete, so there is no order. An absent replica can have the best copy. |
| Judge by the table version in the footer | Any merge under abandoned DDL would count, in every table that ever had a delete. |
| **The footer names the delete, and a file with an unknown one goes to salvage** | Chosen. If all three replicas had finished, the operator needs `--void-missing`, and salvage returns the other rows. |

600 schedules with deletes and lost DDL reached such a file 4 times, so the cluster tests carry this rule.

## A moved token counted twice

| Path | Now |
| --- | --- |
| An operator replays the first attempt in the former home, and a replaced disk later returns the retry to the added shard. | Salvage holds it there too. An automatic lookup would spare the operator a command, but recovery asks no other shard. |
| `--abandon-ddl` gives up the growth, the retry goes to the first home, and a new `ADD SHARDS` returns the shard. One forced restore sufficed. | That shard has logged a version below its own start, so it voids its parts, and salvage judges them. |
| A second forced restore adopts the history that the first had abandoned. | Its rows are unproven. |

In the last case every disk that knew of the first restore can be gone, so only the catalog can tell. **Wrong guess: the restore command can record it.** A command that is killed
leaves a shard that answers without the record, and one that is repeated leaves records without a loss. So the leader records a position, and calls no token absent before that.
Voiding those parts without a question would be exact, but would send a whole shard through salvage after any later `--from-parts`.

**The history check then lost one partition of a batch, in two runs on a slow disk.** The second kept its logs. A retry had rewritten a dropped partition after a change of the columns,
so the held files had two identities with one token. The lookup in the other home sent both in one request, where the second counts as a duplicate of the first. It was listed as `equal`,
and the check's operator discarded it. Each request now has distinct tokens. The simulator sends each lookup by itself, and so could not show that.

After an abandoned growth, a new one with another count could give a token a home other than the shard that has it. [The review](check-schedules.md#an-abandoned-growth-with-another-count) closed that.

## A held batch could not be replayed

[The review](partial-batches.md#the-review-of-the-oracle) had found a scan exact, but open to the later return of the batch that really consumed the offsets. Two indexes in the manifest close that:
`ReconsumedAt` outdates a scan, and `ReassignedAt` ends the proofs of all earlier batches. A list of the reassigned ranges would hold fewer of those, but would grow.

The scan made the mutation `stream-superseded-after-drop` pass unnoticed. I suspected the oracle, but no row was lost: only the operator's command had judged the file after the drop,
and that now replays it. The periodic review has no scan, so it still needs the rule. The scenario now runs one before the command.

## The oracle

| Allowance | Change |
| --- | --- |
| `mayLackProof`, `mayHaveLostRetry` | Removed |
| `hasRevisedAnswer` | Needs `--keep-unproven`, or a stale read of a history that was given up. It now covers both homes. |
| `hasDestroyedReplacement` | Needs the verdict `superseded`, after the replacement was built and before its loss. |
| `checkHold`, `consumeOffsets` | Accept a moved token that is held, and a replay into offsets that have no rows |
| `isResent` | **Was wrong** for seed 3100000966, also before these changes. A fork lost consumed offsets, the operator resumed the streams, and the producer sent rows again that a `TRUNCATE` had removed. A second fork returned the first history. Each offset had counted once, so `superseded` is right. The rule now concerns only drops after the lost batch. |
