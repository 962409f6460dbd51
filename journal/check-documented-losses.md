# A check of the fixes for documented losses

A model that wrote none of the code read 3ffb7b13, and ran 82e72f87 as separate processes. It also gave [verdicts on the cases that stay](unfixable-cases.md#inserts-upgrades-and-clones).

| Fix | Found | Cause |
| --- | --- | --- |
| [WRONG-209](bugs/WRONG-209.md) | **A regression.** Two distinct inserts both follow `MODIFY COLUMN`, with `10:00:00.000` and `10:00:00.250`. The second gets code 117, which its client is told to treat as saved. | The lookup also matches records from after the change. |
| WRONG-209 | A retry in another format is still doubled if it has Go's unset time, or a cut fraction before 1970. | By reading, the conversion does not clamp or round as the readers of text do. |
| [LOSS-68](bugs/LOSS-68.md) | The first node is killed 2 s after the first `Flush`, and the second `Send` succeeds with 50 of 100,050 rows. | Each block restarts the timer of 20 ms, so frequent flushes are never shared. |
| LOSS-68 | It also succeeds if the last block is as large as the flushed rows. The manual denies that limit. | Only counts are compared. |
| [WRONG-214](bugs/WRONG-214.md) | The new `lodestone restore --config` forces a restore beside v0.3 if the first node runs that release. No revived row was shown. | The command selects the first node that answers. |
| [WRONG-105](bugs/WRONG-105.md) | An absent `Date32` member of a `Nested` column is 1970-01-01. chDB has 1900-01-01. | `newSiblingDefaults` was not changed. |
| [LOSS-25](bugs/LOSS-25.md) | Before finalization, a repeat with the same `insert_fallback_token` gets code 117 too. | The rule covers every identity by content. |

**Correct.** Columns of v0.4 kept their dates through the upgrade, merges, `RESTORE`, `ATTACH BACKUP`, `REPLACE PARTITION` and changes of type, name and default.
`ATTACH BACKUP` into a table that was created again is refused, so it changes no date. A repeat whose absent date selects other partitions gets code 36.
The other 34 of 37 combinations of types and formats doubled no retry. Before finalization, none of 17,922 distinct `INSERT ... SELECT` got code 117 under six kills and three pauses.
Batches of clickhouse-go with tokens were never refused. Their median was 5 to 6 ms with and without the fix, on loopback, also beside frozen replicas.

**Changed tests.** None hides a failure, but the new inserts of the test of WRONG-209 have other IDs, and the test of the crash waits until the counts are shared. So they miss the first and third find.
`TestReinstatedFinishedDeleteHoldsMergedParts` now repeats the `DELETE` before its only check of the replayed rows, so it accepts deleted rows that return, or are doubled, in every schedule.
It could first require one of the two exact results, or prevent the fetch that decides between them. It has since been changed to force each of the two.

**Not tried.** WRONG-98 has only a reading and a run of its test. 71ffe108 and ed0f27d4 were read in part. For abe037fd, f89ebd4a and the duties of ba559e19, six earlier reproductions were repeated, and pass.
The memory of archives, and the delay of shared batches between zones, were not measured.
