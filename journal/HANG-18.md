# HANG-18: a large ATTACH BACKUP never loaded anything

**Found by** an independent test of the operator's tools, which delayed the reads of a small backup. It was LEAD-13.

## The timeout

**Cause.** Every attempt verified all files before it loaded one, within a `receive_timeout` of 300 s. At 350 MB/s that is any backup above 105 GB.

**Fix.** A node reports its progress to the statement, at most five times a second, and the timeout counts from the last report. Verifying each file only when it is
needed would also have made progress, but a corrupt backup would then load in part.

**Test.** `TestLoadReportsProgress`.
