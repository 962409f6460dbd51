# Faults planted beside the narrowed allowances

A reader who wrote none of [TEST-202](bugs/TEST-202.md), [TEST-203](bugs/TEST-203.md), [TEST-204](bugs/TEST-204.md) and [TEST-208](bugs/TEST-208.md) planted a fault just outside each remaining allowance.
The simulator's oracle rejected all. The history check accepted four of 34, and has been tightened since. [TEST-207](bugs/TEST-207.md#review) has the catalog's simulator.

## The simulator's oracle

Each fault is a change of the product, with a script that lacks one condition of the allowance. Without the fault the scripts pass 100 seeds, and with it they fail 50 of 50.
With each allowance widened again, none of 20 seeds had that violation, although later checks failed in two of the scripts. They are now `allowanceScenarios` and `allowanceMutations`.

| Allowance | Script | Fault |
| --- | --- | --- |
| `hasTwoOldDisks` | Two empty disks and a wipe, after a forced epoch that logged only its start | Empty disks vote. |
| `mayLoseEntries`, old disks alone | Two old disks and a wipe, beside a current journal | The oldest journal is adopted. |
| `mayLoseEntries`, `--assume-lost` | An old disk and a current journal, neither of which the flag names | The same |
| `mayLoseEntries`, `--from-parts` | One replica still has its journal. | The flag ignores it. |
| `mayLoseEntries`, a silent rollback | Two empty disks and an old one, after an earlier `--from-parts` | The restart of etcd is ignored. |
| `mayGiveUpPartialRegistry` | The partial registry continues the only journal, and a flag is given. | It counts as damaged. |
| `mayDoubleOffsets` | A handover after two forks in sequence, and `RESUME STREAMS` | The former shard writes released offsets. |
| `isResent`, `hasDestroyedReplacement` | The second batch is voided before salvage judges the first. | Salvage sets the first aside as superseded. |

If salvage takes skipped offsets for resent ones, one of the default stream schedules fails. If it needs only the first offset to be resent, none does, probably because the producer then sends the rest.

**Not checked.** The catalog's half of `mayDoubleOffsets`, an uninvolved shard's forks, and a replacement that is destroyed after salvage has judged, which is the inside of `hasDestroyedReplacement`.

## The history check

These faults are recorded histories, not changes of the product. Most have a twin just inside the allowance, which was accepted.

| Allowance | Rejected | **Accepted** |
| --- | --- | --- |
| `areVoided` | One row more than the count, for growth, changed columns and deletes. An insert that ended at the disaster's start, or began at its damage. A read that ended at its command. | Three disasters void one row each, and a fourth nine. Two lost rows were at risk in the first two, and two in the second and third. |
| `mayBeUndone` | A void of another table. An insert from before a fork's disaster. | |
| Reads of streams | Two records for a count of one. A record of another partition. | Two reads each lack another record, for a count of one. |
| Restored copies of streams | Two records for a count of one. A record without a consumed offset. | |
| Code 36 for a batch | A batch that began at the damage | |
| Vanished Kafka messages | One that a read had just before or after the disaster. Two for a count of one, in a final read. | The same two, in a read that is not final |
| Replaced partitions | Two rows for a count of one. An earlier version. A read before the command. | |
| Code 647 | After a mere void. Just before the command. | |
| Expired rows that return | After lost journals in another shard, or before the insert. After a disaster without a loss. | |
| `clearSalvageMarks` | A sequential read. A read before the command. A disaster without a flag. | |
| `canLackQueueReport` | No fault. A fault of a peer in the same shard. 10 s after the fault. | A fault of only one node of the other shard |

**The four that were accepted** are now rejected.

| Cause | Change | Test |
| --- | --- | --- |
| `areVoided` compared the counts for each set of disasters that one loss has, and for all disasters, but not for their other unions. | It finds a bipartite matching of rows and voids. | `TestVoidsExplainEachUnionOfLosses` |
| Each read of a stream was judged alone. | The voids must explain all records that any read lacks. | `TestVoidBoundsRecordsOfAllReads` |
| Any number of Kafka messages could vanish during a void, if they returned before the final read. | The same for all messages that have vanished or are missing at the end | `TestVoidBoundsVanishedMessagesOfAllReads` |
| `canLackQueueReport` did not ask whether the other shard had lost its quorum or its leader. | The allowance is removed. | |

The three tests fail with the earlier check. Two real histories of 100 s with voids, seeds 99001 and 99002, pass the stricter one.

## The other checks of TEST-208

| Check | Fault | Result |
| --- | --- | --- |
| `TestAmplificationAndPartCounts` | Merges stop at 2 GiB. | Fails |
| `TestLanesSeparateBackfillFromLiveInserts` | No flow counts as a backfill for 1.5 s. | Fails |
| `TestCancellableSearchFindsSameMatches` | A limit of one match replaces two. | Fails |

The drill's `ALTER` and `listShardIDs` were only read. The drill matches the text of one error, and its test has its own copy of that text. If the catalog rewords it, the drill fails on a pending statement, so it becomes stricter.
