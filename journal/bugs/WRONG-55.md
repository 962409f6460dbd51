# WRONG-55: sum(cost / 1000 * 1.19) was 0

**Found by** an independent test of billing queries. Over 1,000 rows of the `Decimal(12, 2)` 2.50, ClickHouse 26.7 returns 2.975.

**Cause.** The rewrite of [WRONG-27](WRONG-27.md) stopped at a float argument, and so never reached the decimal quotient inside it. It also missed `avg(cost / 1000 + 1)`.

**Fix.** A float factor moves out of the aggregate function if a factor of its operand does. Constant terms move out of an `avg` of decimals. As in ClickHouse, `sum(cost / 1000 + 1)` still truncates each row.

**Test.** Two cases in `internal/statements/query/testdata/planning.txt`, which fail without the fix.
