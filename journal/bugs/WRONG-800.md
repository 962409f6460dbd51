# WRONG-800: an aggregation that spills one large group omits rows

**Found by** a model that wrote none of the code, as a tester, on real processes with default settings. v0.4 has it. v0.3 does not spill.

**How it shows.** `SELECT count(), length(topK(10)(user_id))` over 30 million rows with 3 million users returned a count of 13,900,544, without an error or a mark.
`INSERT ... SELECT` and the archive of a view use the same operator. One try with an archive stored the right total.

**Cause.** A partition with one group stops spilling once its spilled states exceed the memory limit in total, so that an endless `groupArray` gets code 241 and does not fill the disk.
Repeated values count again in that total, so a state that fits can reach it. The last spill, after which only the disk is read, had the same guard. It left all later rows in memory.

**Fix.** The guard applies only while rows arrive, and the last spill checks that nothing remains in memory. A state that the guard keeps is now also counted against the limit.
The spills of sorts, `DISTINCT`, joins, sets and buckets were read for the same mistake. Each writes its last rows unconditionally.
Stored results cannot be told from right ones, so the changelog names the queries to repeat.

**Test.** `TestRepeatedlySpilledGroupKeepsAllRows`. Without the fix, such a query counts 368,640 of 3,000,000 rows. The tester's script passes.
