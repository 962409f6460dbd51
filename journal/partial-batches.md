# Partial batches, and the reasons of a held insert

## A held insert had one reason

`ClassifyInsert` returned its first doubt. A staged file that lacked partitions was listed as `unlogged`, for which the runbook advises a replay, and that published
part of an insert (history seed 2702112). `unlogged` hid `expired` and `retried` in the same way. A staged file in a detached partition was even stored as `detached`,
whose advice is "always", although its insert can have been refused.

| Option | Result |
| --- | --- |
| Let `incomplete` win | It would hide `unlogged`, and advise the replay of a refused insert. |
| A second JSON field | A script that reads `reason` would still replay it. |
| **All doubts in `reason`, with commas** | Chosen. A script that compares with one reason no longer matches. `--reason` selects only inserts without another. |

A staged file is now always stored as `unlogged`, because only the name keeps that evidence.

## A partial batch consumed its range

After `--from-parts --keep-unproven`, a replay or a backup of some partitions, the repeat of such a batch was a duplicate, and `system.streams` had no gap.

| Option | Result |
| --- | --- |
| Void every part with a partial batch | The other batches of a merged part then become partial, so one late row that the TTL had removed would send a whole table through salvage. |
| Accept any batch inside the range, without the saved partitions | It doubles rows under a partition key with `now()`, and leaves overlapping records for the next `--from-parts`. |
| Let the repeat write what the block ID index lacks | It returns dropped rows, and no producer learns that it has to repeat. |
| **A record in the manifest, shown as a gap that only the same batch fills** | Chosen. It moves no rows. `Consumed` keeps the range, so disjointness and handovers need no change. |

The record has the partitions that the history has had, so a later drop stays in effect. Only the writer knows the table version of a file, so it says whether the absent partitions were dropped.
The cost: a Kafka view with `now()` cannot give the same values again, and pauses. A batch whose absent partition has expired is also a gap, as a wholly expired one already was.

The repeat of a batch of which `--void-missing` had given up one partition was a duplicate too. It now gets code 235, like that of a wholly voided one.

## The review of the oracle

By someone who had not written it.

| Item | Verdict | Change |
| --- | --- | --- |
| `checkRecord` | **It hid the loss above.** It excused every offset of a replay, and of a history from part files. | The model tracks each consumed offset without its record. No answer may pass one, and none may remain, unless it is dropped or skipped. |
| `isResent` | **Too wide.** It excused any batch that a fork had lost, also if `SKIP STREAM` kept its offsets from being sent, or a drop had removed the second copy. | Each record must be in another batch that no drop has removed. Otherwise salvage must have held the file. My first version missed a drop from before `--from-parts` (280118449). |
| `mayLackProof` | **It hid a loss** (118151). A lost batch is detached, the producer sends it again, and a drop removes only that copy. The file, the last copy, was set aside as `superseded` without a report. | Such a file is held: as `detached`, and after a drop as `overlap`. The allowance no longer accepts `superseded`. |
| `mayDoubleOffsets` | Justified after two forced restores, which one of 50,000 schedules reached: the rows are doubled, and `doubled_ranges` lists them. It also accepted a single `--from-parts` or `--abandon-ddl`, which no schedule needed. | It needs two forced restores. |
| 5c8e214c | Sound. One scenario lowers its limit from 7 s to 5 s. The other keeps its 20 rounds and adds 20. Neither removes a check. | None |

**112793 was a fault of the oracle.** A forced epoch had logged only its start when both of its disks were lost. The second forced restore adopted the first branch, which has
every saved row, and the oracle counted the lone epoch start as a lost entry. It now lets a forced start replace a forced branch that has nothing but epoch starts.

**117722 is held, and that remains.** `--from-parts` adopts a batch, `--void-missing` gives it up, and an old disk returns its file. The block ID index was rebuilt from files in between, so nothing shows
which batch had consumed the offsets. The file is held as `overlap`, and `status` reports it. Schedule 280110602 is the same after a fork and a salvage.
`mayLackProof` now accepts a voided batch as well as a dropped one, if it is held. That widens it, and the case is a known issue.

| A proof that was considered | Why not |
| --- | --- |
| The position of the file is in the adopted history | `--from-parts` can adopt files of two branches, so the offsets can belong to another batch. A replay would double them. |
| The same, within one epoch | A file that was merged after an earlier `--from-parts` can mix branches. |
| The boundaries of all adopted batches in the manifest | It would grow with every batch. |
| A scan of all insert records before a replay | It is exact, but the other batch can return from a void too, so the leader needs another stored rule, and a view can have counted that batch. [Built later](queue-order-and-forced-restores.md#a-held-batch-could-not-be-replayed). |

Of the 50,000 stream schedules from seed 280100000, two failed: 280110602 and 280118449, both above. They completed 4,136 offsets of partial batches, and two saved batches stayed held.
