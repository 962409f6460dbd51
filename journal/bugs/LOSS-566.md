# LOSS-566: one row with large defaults makes its table unreadable

**Found by** a model that wrote none of the code, by reading. Another showed it on real processes.

**How it showed.** Five added columns had 70 MB each in one row. A sixth, the sum of their lengths, cannot fail, and so had no check. Its reads and all merges got code 241, and after a `DELETE` on it, every query did.

**Cause.** A reader limited a default and its computed inputs to 320 MiB together. That limit makes callers take fewer rows, which is impossible for one row.

**Fix.** It applies only to several rows. The row gets its correct value, so such a table is readable again.
Treating the row as failed was the other option. A TTL could not have recognized that substitute, because the expression itself succeeds.

**Cost.** A merge holds all computed inputs of such a row, each of up to 256 MiB, and no limit bounds their sum. A query still counts them against its memory limit.

**Test.** `TestRowWithLargeComputedInputsIsRead`.
