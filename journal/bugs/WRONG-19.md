# IN with another type, <=>, and small differences of functions

**Found by** an independent test of the queries, against ClickHouse 26.7. Five cases were left by [an earlier comparison](../sql-conformance.md).

| Case | Cause | Outcome |
| --- | --- | --- |
| `FixedString(2) IN` a subquery of `FixedString(3)` matched nothing | The members were narrowed, which failed | The left side is widened, also within arrays |
| A `Date IN` a subquery of times matched any time of that day | The members were truncated | The date is its midnight, as for `=` |
| `a <=> b = c` was `a <=> (b = c)` | It had the precedence of `IS` | It has that of `=` |
| `accurateCastOrNull` to `DateTime64` gave NULL for the float -3, and the year 2024 for 2024.0 | The text of the float was parsed as a time | It is a count of seconds |
| A time `IN` a subquery of dates | ClickHouse truncates the left side, as it does a decimal to match an integer | Kept, because it agrees with `=`. Listed. |
| The type of `Decimal(12, 2) * UInt32` | ClickHouse keeps the precision. For `999.99::Decimal(5, 2) * 1001` it returns 1000989.99 as a `Decimal(5, 2)`. | Kept. Our readers refuse a value beyond its precision, so such an export would no longer load. Listed. |
| `range(false, toNullable(2))`, `multiIf(3, ...)` with a nullable branch, a time compared with `'1.5'`, an accurate cast of 1e-310 | ClickHouse drops an element, takes 3 as false, uses the current year, and truncates | Kept. Listed. |

**Saved rows.** Formats 1 and 2 stored `a <=> (b = c)` without its parentheses. Stored text is therefore parsed with the old precedence, and the printer now
adds parentheses, also in `SHOW CREATE TABLE`. Keys, TTLs and the defaults of parts that lack a column keep the old cast (`expr.Options.IsVersion2`).
The cost is that they do so in new tables too.

**Tests.** `internal/statements/query/testdata/planning.txt` and `TestQueryPlans` for the answers. `TestStoredExpressionsKeepValuesOfFormat2` and
`TestCreateStatementKeepsMeaningOfStoredNullSafeEquality` for saved rows.

**A failed attempt** gave arithmetic on a decimal and an integer the precision of the decimal. `999.99::Decimal(5, 2) * 2000` then had ClickHouse's type, but its
`Native` export got code 117, even for a `Decimal(18, 2)` column. With the precision of the storage it loads. The value is 1999980 with both types.
