# Four wrong answers of GROUP BY, UNION, LIMIT and WITH FILL

**Found by** an independent test of the queries, against ClickHouse 26.7.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `GROUP BY ALL` omitted `arrayJoin([7, 30])` and `hostName()` | An expression without a column counted as a constant | Those and random functions are keys |
| A `WITH` alias was ignored before `UNION DISTINCT` | The parser nests such a union in a subquery, whose columns hide outer aliases | The nesting is marked and opens no scope. That also covers a branch with `SETTINGS` or with branches of its own. |
| `rows_before_limit_at_least` was 8,192 for 20,000 groups | The limit stopped its input | After an aggregation, the last limit counts all rows |
| `WITH FILL` filled a second name of its key | Two names of a subquery shared a column | A query with `WITH FILL` copies it |

**Cost.** `GROUP BY ... LIMIT` without `ORDER BY` now finishes all groups. That was not timed.

**Tests.** `TestRowsBeforeLimitCountsAllGroups` fails without the fix. `internal/statements/query/testdata/planning.txt` has ClickHouse's answers, for 1 and 4 shards; these cases fail without the fix. `TestQueryPlans` generates variants against ClickHouse.
