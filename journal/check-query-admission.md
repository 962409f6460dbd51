# Check of the admission of queries

A model that wrote none of it read [the admission](query-overload.md) (b75edfb1 to 2c84674d) and [the timeouts of the exchange](bugs/HANG-301.md), and tested the first on real processes for about 20 minutes.
The machine was overloaded, all data was in memory, and most cases ran once. The same model then wrote the fix of HANG-710, which therefore has had no independent check.

## Finds

| ID | Trigger | State |
| --- | --- | --- |
| [HANG-710](bugs/HANG-710.md) | 16 reports at once stop the lookups of their node. | Fixed |
| [HANG-711](bugs/HANG-711.md) | 64 do so, and an overload of long reports ends in timeouts. | Open |
| [HANG-712](bugs/HANG-712.md) | Many queries that compute on their coordinator delay its inserts. | Open, and older than the change |

No row was lost or doubled where inserts were verified. The results of the queries were not compared, only their codes.

## What held

These ran on two shards, before the fix.

| Test | Result |
| --- | --- |
| Bursts of 100 panels, views with a subquery, `dictGet`, joins and long `IN` lists, with and without a backfill | None was refused. The medians were 0.6 to 3.3 times those of 7895585f, in one noisy pair of runs. |
| The same bursts and a flood, with three of six nodes on v0.4 | None of the bursts was refused, inserts kept 67% of their rate, and no refusal outlasted the flood by 5 s. |
| 24 exports whose clients read nothing | Lookups took up to 0.04 s. |
| `CREATE TABLE ... AS SELECT`, and a `DELETE` with a subquery, in a flood | Up to 1.1 s |
| A node with a threshold is killed in a flood, or any node frozen | No lookup was refused 3 s after the flood. The frozen nodes had no threshold at that moment. |

With six nodes and the client on two cores, one flood had 2 answers and no refusal in 7 s. With cores of their own, refusals began after 2 s. The first was not explained.

## Replaced tests

| Removed since 7895585f | Verdict |
| --- | --- |
| `TestLookupNeedsNoAdmission` | Its replacement was weaker, and hid HANG-710. `TestBurstOfLongQueriesDelaysNoLookup` restores the case. |
| `TestOverloadFinishesSomeScansAndRefusesOthers` | Its replacement was weaker: it had no timeout of the client. `TestOverloadOfLongQueriesFinishesSomeAndRefusesOthers` has one, for cheaper queries. The original case still fails, as `TestExpectedFailureOnsetOfOverloadExceedsTimeouts` (HANG-711). |
| `TestBurstOfQueriesIsAdmitted` | Its replacement had 200 queries within a second, in place of 256 at once. It has been restored. |
| `TestOverloadOfShortQueriesLeavesHalfOfSlots` | Restored, with its share for the first 3 s. **Its bound on latency, 1 s, no longer holds:** 2.6 s were measured at the onset and 1.22 s later, so it requires 3 and 1.4 s. |
| `TestShortScanPassesLongAndBlockedOnes`, `TestAbandonedWorkersAreBounded`, `TestOnlyLargeScanWaitsForSlot` | Small scans now need a slot on purpose. The first has been restored, because its replacement did not check that cancelled queries return their slots. |
| The expected failures of HANG-200, HANG-300 and HANG-301 | Each has a test of the right result. |
| Two tests of bounded streams, `TestRelayedBackfillWaitsOnlyWhileCoresAreBusy`, and a part of `TestOnlyUnusedConnectionsExpire` | Their mechanisms were removed. `TestFloodOfQueryStreamsUsesOneConnectionAndDelaysNoInsert` now checks what the first two protected. By reading, nothing bounds the fragments to a node of v0.4 during an upgrade, and an insert waits behind them for a connection. The flood beside v0.4 above kept 67% of its inserts. No test checks that an idle session lasts for `sessionIdleTimeout`. |

The new tests of the scheduler that measure time use a simulated clock. `TestUnreadBucketEndsHandler` needs its first header to be sent within a timeout of 10 ms. It passed 150 times on one core beside six busy loops.
Beside those loops, the new tests of the admission passed 8 times, and the package `peer` twice.

## Not checked

The exchange on real processes, beyond the script of HANG-301; the native protocol; relays and more than two shards; long reports beside a backfill; slow disks.
