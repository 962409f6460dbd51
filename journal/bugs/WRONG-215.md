# WRONG-215: a SummingMergeTree shows or omits a key with zero sums, depending on the plan

**Found by** a model that wrote none of the code, by reading the manual, which described it.

**Cause.** A query that groups by keys and sums the summed columns skips the combining of rows, and with it the filter that omits a row whose sums are all 0. The sums are right.
ClickHouse 26.7 shows such a key until a merge, so either result is one of its own. But the manual promises the merged one.

**Fix.** `plan.ZeroSumMethod` has three exact methods. A statement starts again with the next if one cannot decide.

1. Filter the stored rows. That is exact unless a row has a negative value and no unsigned one above 0. The ranges of granules often decide it without a read.
2. For sums only, check that each group has a total other than 0 in some column that is no float. A sort holds the groups back until all are checked.
3. Combine the rows.

A later branch of a streamed `UNION ALL` cannot start again, so it combines if the table has a signed column.

**Cost.** CPU time in ms of `SELECT c, sum(clicks) ... GROUP BY c` for 100 groups, in three rounds on a busy machine. The tables have 6 million rows and 3 million keys.

| Table | Before | After |
| --- | --- | --- |
| An unsigned count that is never 0 | 12 to 13 | 9 to 11 |
| That count is 0 in half of the rows | 12 to 15 | 36 to 63 |
| Only a signed column, half of it negative | 12 | 28 to 34 |
| The same, and one group sums to 0 | 12 | 700 to 718 |
| A view with `count()` and 300,000 keys | 48 to 53 | 59 to 77 |

| Other option | Why not |
| --- | --- |
| Always combine, or only methods 1 and 3 | Built: 700 ms for every table with one refund. |
| Omit a group whose totals are 0 | It would omit +5 on one day and -5 on another, which ClickHouse never does. |
| Check only the totals that the query reads | A common result such as 0 clicks would combine the rows. |
| Look for negative rows in a query of its own | A second round trip for every query, and a second evaluation of each view |
| Sum each value times a hash of its key | Wrong with a small probability, useless for floats and for `uniq` of a key, and it reads all keys |
| Never omit a row without `FINAL` | It differs from ClickHouse after a merge, and from the manual. |

**The other two cases of the report** are unchanged, after a comparison with ClickHouse 26.7.

- Among equal versions of a `ReplacingMergeTree`, ClickHouse keeps the last insert of one shard. Here one row wins across all shards, whose inserts have no order. The greatest values give the same winner on every replica and in every plan.
- Of 112 calls of 14 date functions at and beyond the ends of four types, 109 equal those of ClickHouse, which wraps too. In the other three the type cannot hold the result, and one system clamps where the other wraps:
  `toLastDayOfMonth` of 2149-06-06, and `toStartOfDay` of a `Date32` in 2250 and of a `DateTime64` in 1950. Stored keys depend on these functions, so a change would need a function version.

**Expressions that fail.** A tester found that `intDiv(100, c)` failed for an omitted key, because the first two methods omit it after the computed keys and the conditions.
The planner now reports whether one of those can fail. If such a statement ends with an error that is not retryable, it starts again with the third method, whose result or error is final.
A query that succeeds costs one more compilation of those expressions. One that really fails runs twice, and a later branch of a streamed union with such an expression always combines.

| Other option | Why not |
| --- | --- |
| Filter before the expressions | It would also judge the rows that `WHERE` removes, and does nothing for the second method. |
| Always combine beside an expression that can fail | Such queries would pay the 700 ms above, although nearly none fails. |

The first version ignored `HAVING`, which is moved before the aggregation if it reads only keys. The test caught that.

**Tests.** `TestZeroSumsDoNotDependOnPlan` compares six combinations of types, stored and as views, with the combined rows. `TestOmittedKeyFailsNoExpression` has 12 forms of a query. Each fails without its fix.
