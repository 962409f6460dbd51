# WRONG-43: an ANY JOIN in a right subquery depended on the order of AND

**Found by** an independent test of the fix of [WRONG-16](WRONG-16.md). `WHERE z < 9 AND c * 2 > 230` gave 0 rows, and 7 with its operands exchanged, as ClickHouse does for both.

**Cause.** Decimal arithmetic can fail, so it stayed behind `z < 9`. The exception for `INNER ANY JOIN` did not search subqueries.

**Fix and cost.** That exception is gone. [OTHER-12](OTHER-12.md) describes the copy of the condition that replaces it.

**Tests.** `internal/statements/query/testdata/guards.txt` has ClickHouse's answer, and fails without the fix. `TestQueryPlans` generates variants.
