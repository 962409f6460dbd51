# OTHER-05: OPTIMIZE succeeded and left many parts

**Found by** independent tests of DDL and of the core. 2,000 parts became 1,604, and with stopped merges the statement succeeded without any.

**Cause.** It ended after four rounds, and took "nothing can be planned" for "done". It also took a replica that was slow to answer, or had no leader, for one that had merged.

**Fix.** The first round fixes a log index, and rounds continue until the rows up to it are in one part, so they end while inserts continue. If several parts must remain, the statement merges what it can, and
gets code 341 with the cause: stopped merges, a replica that is behind, a void or the size limit. No barrier was removed. At least two replicas must confirm the merges.

**Cost.** `OPTIMIZE` now fails, after 5 s, beside an absent replica that has some of the rows and lacks others. Fault tests that merge in that state accept exactly this error.

**Tests.** `TestOptimizeRunsAsManyRoundsAsItNeeds`, `TestOptimizeReportsTheSizeLimit` and `TestOptimizeNamesTheAbsentReplica`.
