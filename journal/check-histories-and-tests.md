# An independent check of recorded histories and of changed tests

Many rules of recovery, identity and durability have changed since 76083bc, and their authors also changed the tests that judge them.
A reviewer who wrote none of that recorded new histories, and read each change of an existing test for a weaker check.

## Recorded histories

The machine was overloaded: each run had 4 cores, shared with other tests. No failing seed was replaced.

The independent Python checker, for 150 s each on 21c9a403. The first three runs used it unmodified. The others used a copy with an operator, who
runs the command that `status` prints, resolves held inserts as the runbook does, and adds `--keep-unproven` on request. Its rules were unchanged.

| Seed | Shards, restore | Faults | Episodes | Attempts (saved) | Reads | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 270101 | 2, auto | Default | 18 | 12,430 (9,269) | 8,935 | No violation |
| 270102 | 2, manual | Default | 18 | 11,803 (9,311) | 7,571 | No violation |
| 270103 | 1, auto | Default | 21 | 11,361 (8,161) | 7,800 | No violation |
| 270104 | 2, auto | `fork` | 15 | 16,411 (12,743) | 12,734 | **Fails:** 102 permanent errors, all code 117. Nothing else. |
| 270105 | 2, auto | `two_journals` | 30 | 16,583 (14,863) | 12,663 | No violation |
| 270106 | 2, auto | `three_journals` | 26 | 16,177 (14,111) | 12,621 | **Fails:** 196 permanent errors, all code 117. Nothing else. |

All 298 errors are the refusal of [an insert of unknown age](window-edge.md), which that checker does not know. Each had no token, an earlier attempt that can have saved
the rows, and a disaster between the two. With the 261 outside the table of partition DDL relabeled as duplicates, which requires their rows, the histories had no further violation.
The other 37 could not be judged so, because that refusal writes no dropped partition again. No restore asked for `--keep-unproven`.

None of the six met the wait after a restart of etcd and the nodes beside an empty disk. Two more runs, on 35a6b76a with the changes below, looked for it with the operator:

| Seed | Faults | Result |
| --- | --- | --- |
| 9101, which had met it before | Default, 150 s | No violation and no wait. The faults depend on timing as well as on the seed. |
| 270113 | `kill_all`, `empty_disk`, 90 s | Two waits, each ended by the printed `--assume-lost`. **Fails:** 8 errors with code 117, as above. Relabeled, no violation. |

The evidence is short in that wait. The empty disk can have been one of the two holders of an insert. If the other holder and etcd both run on old copies,
every disk and key equals that of a power loss, so resuming alone would bring back LOSS-20. Its cost goes beyond the command: retries without a token get code 117 for the rest of the window.

`test/history` on 35a6b76a with the changes below. The short runs had `-duration 30s -round-duration 4s -writers 6`.

| Seed | Disasters | Saved inserts | Violations |
| --- | --- | --- | --- |
| 270107 (`-duration 3m -writers 8`) | Holder lost; holder assumed lost twice | 26,166 | 0 |
| 270108 | Parts lost; parts voided without their holder | 5,523 | 0 |
| 270109 | Matching rollback | 2,788 | 0 |
| 270110 | Shard down | 4,049 | 0 |
| 270111 | Journals lost, with and without the registry | 4,095 | 0 |
| 270112 | Two disks unmounted, with and without `--assume-lost` | 4,509 | 0 |

## What was weaker, and is tightened

| Where | The weakness | Now |
| --- | --- | --- |
| `test/history`, code 117 | The refusal ended the repeat of a lost batch, but no rule required its rows. A false "saved already" would have passed. | It counts as an acknowledgement, except for dropped and voided partitions. |
| The same | Any disaster excused it, even a stopped shard or a void. | Only `--assume-lost`, `--from-parts` or two lost journals in that shard do. |
| The same, in the other direction | The `--assume-lost` for one erased disk was not recorded. Seed 270107 has 27 documented refusals after it and before any disaster, which the former rule does not accept. | It is recorded, for its shard and time. It still excuses no missing row. |
| Oracle, `checkRefusal` | Any refused attempt could appear once the operator had replayed it. | Only as a copy of rows that another attempt has logged. |
| Oracle, `checkAmbiguous` | Any election excused the refusal. | An election alone does so only for a window of seconds. It does not bound the uncertain span; two scenarios do. |
| Scenarios `earlier-staged-file-beside-lost-part`, `staged-sibling-of-lost-part` | They had required the row, and then only the hold. | The hold, the command, and the row. |
| `loadArchive` | It marks a fixture as opened by 76083bc. The direct upgrade kept a test of every row and token of the three main fixtures, but lost the start without etcd, the check for no fetched bytes, the merge of stored parts, and the fixtures of operations, unfinished DDL and backups. | All of these also run on a direct upgrade. |
| LOSS-55 | Its verdict test was deleted, and only the load and `--from-parts` had a new one. | `TestSalvageCompletesNoStoredInsertUnderVaryingKey`, which fails without `findMixedBlocks`. |
| `Change.Expired` | Its only test was deleted, but a leader on 76083bc still logs it. | `TestChangeOfPreviousReleaseRemovesExpiredParts` |

The tighter oracle passes 10,000 schedules from seed 2701080000.

The review found one misleading answer. If a forced restore has lost one partition of an insert without a token, its retry was told that "equal rows are saved already".
76083bc completed such a retry. The error and the manual now say that the lost partition is not written. A separate verdict would be better, but the rules of the window are frozen.

## What is as strict as before

- `proposer-dies-between-entries` also withholds the notifications, which now carry the entry. That removes a way to succeed, and the mutation `witness-proves-its-base` is detected.
- The deleted test of LOSS-72 pinned a seed. `refused-replay-is-last-copy` builds the case and must end with every saved row. Both of its mutations are detected.
- The oracle has lost its exceptions for a revived leader, an old disk after a silent rollback, and indexed records.
- `--keep-unproven` and `--adopt-registry` in older tests leave their expected rows unchanged. Each stop has a test of its own, and `two_journals` needed no flag in 30 episodes.
- A table without `ENGINE` no longer deduplicates, which could have emptied a test that expects two copies. A search of the `CREATE TABLE` statements found none.
- The other deleted tests covered deleted code: the read barrier of salvage, drop markers, records of expired rows, and the marker rule for incomplete inserts.

## The rows of the README at 76083bc

| Outcome | Rows |
| --- | --- |
| A test requires the right result or the refusal | LOSS-06, 19, 20, 25, 30, 31, 44, 46, 49, 50, 54, 55, 56, 65, 70, 72; WRONG-10, 20, 30, 34, 46, 53, 61, 75, 81, 82, 87, 98, 99, 100, 101; WRONG-14, 23, 45 and LOSS-16 across the upgrade; LOSS-51 after 17 drops and in a salvage |
| Indistinguishable, documented with a test | LOSS-18 with WRONG-34, LOSS-51 for another value of `now()`, WRONG-07, WRONG-86, LOSS-07 |
| A defect of a driver, documented with a test | LOSS-15, 36, 37, 68; WRONG-35, 42, 51, 97 |

Four rows keep a remainder. Only the first has a test; the others are known from reading the code.

- WRONG-45: a retry that changes from CSV to TSV, with an empty skipped field, is still stored twice. The manual now defines the two as distinct inserts, and the test expects the same count as before.
- LOSS-55: `--from-parts` lists two attempts only if their block ranges are disjoint, and merges can make them overlap.
- WRONG-81 and WRONG-98 still hold for an attempt that 76083bc has saved.

Those of LOSS-55, WRONG-81 and WRONG-98 were in no page of the manual, and were added to the [known limits](../docs/guarantees.md#known-limits).
Since then, [a listing](forced-restore-decisions.md#two-attempts-of-9e569eb-in-merged-parts) has closed LOSS-55, and [a hold](fallback-token-origin.md#attempts-that-76083bc-has-saved) has narrowed WRONG-98.

## Histories of d61cb6f1

A tester who wrote none of the change ran these with new seeds. None found a violation, and no seed was repeated or replaced. The machine was overloaded, so they say nothing about speed.

| Run, seed | Inserts attempted | Saved, of which duplicates | Successful reads | Faults |
| --- | --- | --- | --- | --- |
| Unmodified external checker, 270201, 2 shards, `auto` | 13,490 | 11,631, 1,920 | 10,013 | 26 |
| The same, 270202, 2 shards, `manual` | 12,716 | 10,127, 1,565 | 8,909 | 39 |
| The same, 270203, 3 shards, `auto` | 11,625 | 9,834, 1,592 | 7,475 | 33 |
| `test/history`, 270204, 3 minutes | 38,001 | 26,115, 1,965 | 2,745 | 70 |
| Rolling upgrade, 270205, 45 s | 21,086 | 18,190, 1,171 | 1,642 | 41, and 18 upgrades |

Five drills verified every row: a wipe and a rollback in both modes, and one with 12 shards. The scripts of F15 to F19 passed.
One wipe of seed 270201 was not injected, because etcd was down. [One later change](failed-schedules.md#seed-2704186724-a-visible-retry-replaced-a-detached-insert) of salvage is not in this build.

## A failure on two cores

`make test` of d61cb6f1 on two cores, which other load shared, failed in the setup of `TestFromPartsDoesNotDoubleRefusedRetry`. The setup repeats an insert until its window of 30 s
ends. A leader hands over to the preferred replica after 30 s too, so the repeat got the documented code 117. The setup now takes that refusal as the end of the window, and stores
the row with a token. The later assertions are unchanged. Such a run proves less, because the change of the leader alone can cause the refusal that they require.
A longer window would still contain the transfer, and a shorter one could end while the nodes restart.
