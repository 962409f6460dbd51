# TEST-04: checks that excused faults of the product

**Found by** a reading of the history up to 9e569eb. An independent review then judged them, and every change to an existing test from
9e569eb to 8270f69. A verdict comes from reading unless it names a run.

## Exceptions of the oracle that were never reset

| Exception | Now |
| --- | --- |
| A leader that a silent rollback revived excused every later fork, old read and old version. | The two histories must part within that leader's epoch. |
| A forgotten creation or a lost start excused every fork, in all shards. | The second is gone ([LOSS-22](LOSS-22.md)). The first covers only a history from before the start, without an insert or adopted files. |
| Any `--from-parts` command let every refused attempt be logged. | A history must have been derived from files, in a later epoch than the attempt's ticket. |

The full-disk tests skipped on any failure of the mount. They now fail unless the user lacks the permission.

## Changes up to 9e569eb

| Change | Verdict |
| --- | --- |
| `hasLostStart`, `hedgeDelay`, `isSuperseded`, forks beside an empty disk, and a rejoined disk that counted as old | They hid faults, and are gone. `movedTo` remains, and is fair: DDL has dropped those very rows. Two old disks still fork a shard ([LOSS-18](LOSS-18.md)), as can an unnoticed rollback ([LOSS-20](LOSS-20.md)). |
| Forced generations get a correct clock once the faults stop. | It is gone. `--abandon-ddl` passed the logged version only of shards that had a leader, and now compares again after it has restored them (`TestOneRestorePassesGenerationOfLeaderlessShard`). A shard that is down meanwhile needs the command again: passing its version gives up DDL. `TestExpectedFailureShardThatWasDownNeedsSecondAbandonDDL` shows that. [TEST-08](TEST-08.md) added that comparison to the simulator. |
| The simulated operator gives up more disks. | Fair: the flag excuses no row that has a copy. It does not measure how often a shard needs the flag. |
| A mutation was skipped, and packages left the race run. | Both are back. Tests on real processes are still not raced. |
| `undefinedCalls` of the differential tests | **Doubtful.** Its matches are now counted and limited to 5%, but not narrowed. Most refused calls are compared. |
| A test waits until a divergence is known. | Fair: no voter can act on a copy that it has not seen. The invariant now says so. |
| Refused inserts can appear after `--from-parts`. | **Excuses an open bug**, which `TestExpectedFailureFromPartsStoresRefusedInsertThatWasNotUnstaged` shows. |
| The corrupt-log test damages what Pebble detects. | Fair, now that [LOSS-21](LOSS-21.md) covers the silent cut. |
| The history check runs `--void-missing` after the holder's return. | Fair: a void of any partition without a TTL is a violation. Disasters still lack `INSERT ... SELECT` and token conflicts. |
| The drill only warns of a missing duplicate header. | Fair: the rows must still count once. |

## Later changes

| Change | Verdict |
| --- | --- |
| `chooseFlags` names one damaged disk beside a damaged registry. The catalog's operators, the history check, `test/crash` and four fault tests do so too. | Fair: it is the rule of LOSS-18, and the same rows are required. The history check does not record the flag, so it excuses nothing. |
| `chooseFlags` names a recovering replica without a disk fault. | **Hid a fault**; see below. The oracle now also fails if an intact replica that has joined starts as recovering. |
| A stale read is compared with the state at its own index. | Stricter in one way, but it allowed rows whose drop was applied. Both states are now required. |
| The idle check waits for a checkpoint and for open windows. | Fair: both waits are bounded, and the watch is as long as before. |
| Any history may follow the empty one. | Fair: it has no entry to lose, and a history from files still needs the flag. |
| `checkMoved` | Stricter: an acknowledgement without its rows became a refusal that must be justified. |
| A refused replay is no copy ([LOSS-17](LOSS-17.md)). | Fair, and limited to voided entries. |
| The model takes its clock from the entries. | Fair, but random schedules check only that it never falls. Its rate rests on the scenarios of outages and idle time, and their mutations. |
| `test/crash` accepts `salvage-incomplete` files after the flag. | Fair: files are kept that were deleted before. |
| `TestRowsExpireWithTheirLatestTTL` | Fair: an expiry that overflows keeps the row. |
| `TestAssumedLossNeedsSecondFlagForCatalog` | Stricter. |
| `OPTIMIZE` beside a stopped replica accepts one refusal. | Fair: 9e569eb had the same barriers, and reported success. |
| Retargeted mutations | Fair. Every mutation is detected with 50 seeds under the narrowed oracle. |

## Faults of the product

**A replica that crashed before its first journal write looked like an empty disk:** [HANG-22](HANG-22.md).

**An assumed loss was not recorded:** [LOSS-41](LOSS-41.md).

## 200,000 schedules

On a364b81, with the narrowed oracle, the seeds from 920,000,000 had one violation. Seed 920153594 ends with "no insert succeeds".
A shard that has never started loses a disk, and a forced generation then removes the proof that it is empty ([LOSS-22](LOSS-22.md)). It waits for `--assume-lost`, as documented, and has no row.
The simulated operator withheld the flag, because `chooseFlags` took a registry that was never written for an untouched one. The seed passes if it does not.
Commit edc5252 makes that change, which widens the operator's use of the flag. An independent check agreed, and had it limited to a missing registry.
