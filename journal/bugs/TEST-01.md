# The peak memory of GROUP BY depended on scheduling

**Found by** CI: `TestAggregationMemoryFollowsGroupsNotRows` failed in 16 of 500 runs.

**Symptom.** The failures were just above the limit of 60 MB, which suggested a narrow margin. But the query stops at the limit. In 150 runs, 146 peaks were
between 29.7 and 33.0 MB, and 4 reached the limit.

**Cause.** A worker moves its groups to 256 partitions as compact blocks, or into a hash table for each partition if a state averages more than 512 bytes. It divided the
capacity of its accumulators by the current group count, and `count` and `sum` keep their capacity after a move. If one worker got only the
last block of the input, 1,728 rows, after a move, its states looked large, and all 256 tables were built. With one thread, 1,728 more rows
raised the peak of a similar query from 16 MB to 285 MB. So ordinary queries could fail with code 241 by chance.

**Fix.** The retained capacity is divided by the number of groups for which it was allocated. In 150 runs the peak was then between 29.6 and 33.0 MB.
The test and its limit are unchanged. It passed 500 times in a row, and 500 more on two cores beside other tests. The fix has no known cost.

**Test.** `TestAggregationMemoryIsIndependentOfLastTable` chooses the size of the last table, and always fails without the fix.
