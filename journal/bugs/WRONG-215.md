# WRONG-215: a SummingMergeTree shows or omits a key with zero sums, depending on the plan

**Open. Found by** a model that wrote none of the code, by reading the manual, which describes it.

**Cause.** A query that groups by keys and sums the summed columns skips the combining of rows, and with it the filter that omits a row whose sums are all 0. The sums are right.
ClickHouse shows such a key until a merge, so either result is one of its own.

| Option | Why not |
| --- | --- |
| Always combine | 186 to 207 ms in place of 10 to 18 ms for 6 million rows and 3 million keys, and memory for each key, in the query for which the engine exists |
| Omit a group whose totals are 0 | It would omit +5 on one day and -5 on another, which ClickHouse never does. |
| Filter the stored rows | Exact only if every summed column is unsigned, and it reads all of them |
| Combine only if a total is 0 | A key with a total other than 0 in an unread column must stay, so a common result such as 0 clicks would run the query twice. |
| Never omit a row without `FINAL` | It differs from ClickHouse after a merge, and from the manual. |

The ties of `ReplacingMergeTree` and the date functions that wrap, which the same report lists, are unchanged.

**Test.** `TestExpectedFailureZeroSumsDependOnPlan`.
