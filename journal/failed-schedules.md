# Failed schedules after the change of the recovery rules

Two of 100,000 new schedules failed, and then two of 200,000 from seed 2704000000. In three, the simulated operator did not follow the manual, and the trace of one of those
also showed a defect of the product. The fourth was a regression in salvage. After the fixes, 200,000 new schedules from seed 2705000000 passed on 425d6fde.

## Seed 2702026043: `--keep-history` kept the other history

**Cause of the failure.** r1 and r3 had applied two unordered forced epochs. r2 was an old copy that had journaled that of r3, but had not applied it. The status offered r1 and r3.
The operator looked only for an offer of the newest journal, took r2 in the tie with r3, and so ran neither command. It now takes the newest of those offered.

**The defect.** `--keep-history r1` would have given up only r3, because r2 did not count as a branch. The election would then have adopted the journal of r2 by its position,
which is the history that the operator had rejected. A script confirmed that.

| Option | Result |
| --- | --- |
| Count a forced epoch that is not applied as a branch | Rejected: it can have committed nothing, so the shard would ask where there is no choice. It also misses a later journal without a forced epoch. |
| Give up every journal without the kept forced epoch | Rejected: a replica that only lags cannot prevail, and would have to rejoin. |
| Give up those of them that are ahead of the kept journal | Chosen. The status names them too. |

Scenario `abandoned-forced-epoch-is-not-applied`, mutation `kept-history-prevails`.

## Seed 2702021803: the operator replayed rows that it had dropped

**Cause.** Generation 2 of the catalog was forced without knowing of generation 1. The operator omitted the unproven rows of partition 2, and salvage held them as `undated`. Then came
`DROP PARTITION 2`. The rows stayed held, because their versions have no order with that drop. The runbook says to replay an `undated` insert only if it was not dropped, but the
simulated operator replayed every acknowledged one. The product wrote nothing by itself. The first guess was that the restore had published the rows.

| Option | Result |
| --- | --- |
| Let any drop end the hold | Rejected: it discards rows that were inserted after the drop, when a fork returns to the lost generation. |
| Store the table version at which a file was first held, and let later drops end the hold | Not built. It needs a record for each file, which copies must carry, and saves one command. A disk that returns after the drop would still be held. |
| Let the oracle accept the return | Rejected: an exception. |
| The operator discards such an insert, as the runbook says | Chosen. It does so only for rows without an order, so the product must still apply every other drop. |

The runbook had said that a drop ends every hold, and now excludes `undated`. Scenario `drop-follows-omission-of-lost-generation`, mutation `unordered-drop-ends-no-hold`.

## Seed 2704076819: the operator omitted `--void-missing`

After a forced restore of the catalog, the status named `--from-parts --void-missing` for a shard that had never started. The simulated operator ran only
`--from-parts`, so the shard waited. The operator now passes both in that state. The product is unchanged.

## Seed 2704186724: a visible retry replaced a detached insert

**Cause.** After a fork, salvage found a saved insert whose partition had been detached since. The shard had its retry, which was newer than the detach and so visible.
Salvage took it for a duplicate and removed the file. A drop then removed the retry, and `ATTACH PARTITION` lacked the row. 76083bc set every detached file aside.

| Option | Result |
| --- | --- |
| Hold every file of a detached partition | Rejected: the ordinary fork, in which the shard has the same detached rows, would need an operator. |
| Add the case to `ClassifyInsert` only | The first attempt. It changed nothing, because a replay classified only the inserts that the shard lacks. |
| Classify each insert again after the commit, with the partition that the verdict calls detached | Chosen. A verdict names one partition, so an insert with two detached partitions stays held until one is attached. |
