# WRONG-104: LIMIT 0 omitted the row of WITH TOTALS

**Found by** an independent comparison of SQL with ClickHouse 26.7.

**Cause.** `LIMIT 0` did not run its input, so no totals were computed.

**Fix.** If the input has totals, it runs up to its first row. ClickHouse returns the same totals, except that a count was 0 with `ORDER BY`.

**Cost.** Such a query takes as long as with `LIMIT 1`.

**Test.** `TestLimitZeroKeepsTotals` fails without the fix. It also checks that an input without totals does not run.
