# AND did not guard its operand, and a subquery was no group key

**Found by** an independent test of the queries, against ClickHouse 26.7.

**Symptom.** `WHERE pricing = 'cpc' AND cost / clicks > 1` failed with code 153 over a join or a subquery, and `ON reference != 'none' AND toUInt32(reference) = id` with code 6.
`x IN (SELECT ...)` in both the list and `GROUP BY` got code 215.

**Cause.** Each operand moved toward the source by itself, past a guard that had to stay. A join key was computed for all rows. Each occurrence of a subquery got a new name.

**Fix.** A condition that can fail never passes an earlier one, and the fallible columns of a subquery are computed after a filter on its other columns. A fallible key is NULL where the
conditions of `ON` for its side reject the row. Equal subqueries of one SELECT run once.

**Cost.** A fallible condition that stays behind its guard skips no granules. Conditions still move before `INNER ANY JOIN` without their guards, because its result depends on that. A condition on the
other side of a join cannot guard a hash key.

**Tests.** `TestPlansBeyondClickHouse` fails without the fix. `internal/statements/query/testdata/planning.txt` has ClickHouse's answers, for 1 and 4 shards; these cases fail without the fix. `TestQueryPlans` generates variants against ClickHouse.
