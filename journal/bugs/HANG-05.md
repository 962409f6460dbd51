# HANG-05: two large or failing merges stopped all merges of their partition

**Found by** independent tests of load and of limits. The partition grew by one part for each insert, until inserts got code 252 at 5,000.

**Cause.** The leader planned nothing in a partition with two pending merges of any kind. Workers also took the smallest merge first, even if it always failed.

**Fix.** The limit of two applies separately to small and large merges, and a merge that has failed does not count. Workers retry failed merges after the others.
Beside two merges of 150 million rows, the partition now peaks at 288 parts.

**Cost.** The sources of failing merges still count toward the part limit. Merges of very long keys or wide rows share one memory budget, so a small one of those can
still wait for a large one; separate budgets would double their peak memory. A large merge could lend its share between two segments, but it would keep the keys of its sources and the buffers
of its writer, which are much of that share. That was judged by reading, and not built.

**Tests.** The scenarios `two-merges-fail` and `two-large-merges-run` with their mutations, and `TestFailedMergesRunAfterTheOthers`.
`TestExpectedFailureSmallMergeOfWideRowWaitsForOtherMerge` shows the wait for the budget.
