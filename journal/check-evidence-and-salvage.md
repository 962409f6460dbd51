# Independent check of evidence and salvage

Someone who wrote none of the code read the fixes of LOSS-20, 202, 207, 208, 211 and 212, and of WRONG-201, 202, 206, 207 and 213, and ran real processes beside v0.4.

## Defects

| ID | Defect | Outcome |
| --- | --- | --- |
| [HANG-540](bugs/HANG-540.md) | After a void, salvage waited for the replica that was assumed lost. | Fixed |
| [WRONG-541](bugs/WRONG-541.md) | Results were not marked while that replica could return the voided rows. | Fixed |
| [WRONG-542](bugs/WRONG-542.md) | An idle table marked complete results in a later, ordinary outage. | Fixed |
| [LOSS-207](bugs/LOSS-207.md) | With one replica down, writes resume later after a wipe: a median of 0.70 to 0.78 s instead of 0.36 s. | Kept. It is the cost of writing the checkpoint first. |

The times are from two alternating runs of nine wipes for each build: 4 shards, 45,000 parts in one, four shared cores and tmpfs.

## What held

| Case | Result |
| --- | --- |
| Ten wipes under six writers, with all replicas up | Each checkpoint was still written after the epoch start, by the revisions of the keys. |
| A coordinator is paused for 6 s, and one replica stays down. A wipe, a restart of each other replica in turn, and a snapshot restore follow. | Inserts and DDL resumed without an operator. |
| Each process is upgraded from v0.4 and rolled back, with a wipe after each step | Exact rows, and no `processes.json` before finalization |
| `--assume-lost` and a salvage, with v0.4 on each replica in turn | Exact rows. Results are not marked if a node of v0.4 leads, reads or coordinates. |
| 21 forms of query after `--assume-lost`: streamed, unions, subqueries, joins, and a table with a projection | Each that read the table was marked, and none failed. |
| Reads on all three replicas while the lost one returns | No unmarked result lacked its rows. |

LOSS-208, 211 and 212, WRONG-201, 202 and 213, and the registration of processes were only read.

## Changed tests

| Change since v0.4 | Verdict |
| --- | --- |
| The oracle: `hasRevisedAnswer`, `mayGiveUpPartialRegistry`, the detached rows of a canceled replacement | Narrower |
| The simulated operator passes `--assume-lost` for a registry that resembles a clone | More schedules use the flag, and so its allowance. The condition is that of the documented wait. No check shows that the product does not wait in it without need. |
| The simulated operator also waits for an undecided catalog entry | Stricter: one that stays undecided fails the schedule. |
| The simulated replica omits a reissued delete whose condition is erased, by `CanOmitReissued` | It follows the product. The check of the rows is unchanged. |
| `partial-checkpoint-and-lost-holders` names two lost replicas, and the mutation `partial-shows-old-disk` needs a second edit | This release no longer reaches the earlier states. Two new scenarios cover them. |
| `test/faults`: drops beside a dead shard disable the size guard, and the retry of an expired insert may be a duplicate | They assert the same outcomes and counts. |
| The history check accepts a stale mark at any time after a forced restore | **Wider than the promise**, which ends the mark once every replica has rejoined and nothing is held. It cannot find WRONG-542. The rows of such a read are still checked. |
| It accepts code 36 for lost or forgotten rows | Only after a flag, where the manual allows it |

## Not tried

- Only a responsive replica's pending or held files mark a read. One that rejoins and stops before its salvage ends leaves results unmarked.
- A relay reports the mark as an unconfirmed read, so the query does not wait for queued inserts. It is marked.
- A node whose clock is wrong only at its start has no clock proof until it restarts or etcd holds an election.
- For 30 days after `--from-parts`, one expired row makes the source of a view refuse a whole new batch with a token.
