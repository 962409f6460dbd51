# sum(cost / 1000) was 0

**Found by** an independent test of the clients.

**Symptom.** Over 1,000 rows of the `Decimal(12, 2)` 2.50, `sum(cost / 1000)` was 0. ClickHouse 26.7 returns 2.5.

**Cause.** Each quotient is truncated to two digits. By default ClickHouse rewrites the call to `sum(cost) / 1000`. The differential test had turned that rewrite off.

**Fix.** The planner moves constant factors and divisors out of `sum` and `avg` of decimals, and integer factors out of `avg`. The result keeps its type. It does not copy the rewrite
for `sum(integer / 2)`: over 1,000 rows of 4e18, ClickHouse's sum wraps and is negative. As in ClickHouse, `sumIf`, `sum(cost / 1000 * n)` and a quotient from a subquery still truncate each row.

**Cost.** Such sums differ from those of 9e569eb by the digits that it dropped.

**Tests.** `internal/statements/query/testdata/planning.txt`, and `TestQueryPlans`, which runs ClickHouse with the rewrite. The rules of `TestQueries` now wrap the argument of
`sum` in `identity`, so they still compare the arithmetic of each row.
