# WRONG-103: WITH FILL and shadowed WITH items differed from ClickHouse

**Found by** an independent comparison of SQL with ClickHouse 26.7.

**Fixed.** `ORDER BY id, day WITH FILL FROM x TO y` returned no row for empty input, because there was no `id` to copy. It now has the default.
`STEP 300` on a `UInt8` advanced by 44, because the sum wrapped. It now ends the sequence. `TestFillBeyondClickHouse` fails without either fix. Neither has a cost.

**Kept,** and listed among the [differences](../../docs/sql.md#differences-from-clickhouse). A named subquery uses the `WITH` items of its definition, as in standard SQL.
A `Float32` key is rounded after each step, so `STEP 0.1` reaches 0.70000005. No fix of that was tried.
