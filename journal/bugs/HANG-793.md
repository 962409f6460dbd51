# HANG-793: a large insert with a priority times out beside queries

**Found by** a model that tested the limits, as a lead: 265 MB with `priority=1` got code 202 after 150 s.

**Cause.** An insert that has spilled merges its runs after its last row, within its timeout of 20 s and 1 s for each 10 MB. With a priority it did so at weight 1, beside 32 for long queries.
So it was refused after all its work, and a retry was no faster.

**Fix.** That merge has the class of a backfill, weight 4, and keeps its later deadline. Decoding, which has no timeout, stays at weight 1.

**Measurement.** 247 MiB of TSV went to nodes with one core each, beside 12 clients that repeated a scan. The machine was busy.

| Case | Seconds of each run |
| --- | --- |
| No priority | 22 |
| `priority=1`, before | Code 285 at its timeout after 121; 98 |
| `priority=1`, after | 59; 58 |

With two cores it took 70 s before the fix.

**Cost.** During that merge the insert shares the cores equally with other backfills.

**Test.** `TestSpilledInsertWithPriorityIsMergedAsBackfill`.
