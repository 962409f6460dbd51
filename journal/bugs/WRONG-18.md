# One call of rand() had several values in a row

**Found by** an independent test of the queries, against ClickHouse 26.7.

**Symptom.** `WHERE rand() % 100 BETWEEN 40 AND 49` kept 30% of the rows. `SELECT rand() % 10 AS bucket ... WHERE bucket = 0` returned all ten buckets.
`arrayMap(x -> generateUUIDv4(x), a)` gave all elements one UUID.

**Cause.** Equal calls were shared only within one compiled program, and each operand of `AND` and each clause is a program. The function dropped its argument, so it was
computed outside the lambda.

**Fix.** The planner makes a column of each random call before its first use, and later uses read it, until a join or an aggregation makes new rows. For a
call on a lambda parameter, the column is the enclosing call, or the conditional function that guards it. The argument is now an operand.

**Cost.** The argument is evaluated, and can fail. A random value precedes an `arrayJoin` of its clause, so the rows of one array share it. Both are as in ClickHouse.
A random function in `HAVING` of a query `WITH TOTALS` is refused, because the totals would evaluate it again.

**Tests.** `internal/statements/query/testdata/planning.txt` has ClickHouse's answers, for 1 and 4 shards; these cases fail without the fix. `TestQueryPlans` generates variants against ClickHouse.
