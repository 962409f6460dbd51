# OTHER-533: views with a constant 0, a CAST or an ifNull of a sum were refused

**Found by** a model that wrote none of the code, by running common rollups beside ClickHouse. The usual way to fill one summing table from two sources, `count() AS clicks, 0 AS views`, got code 48.
So did `CAST(count() AS UInt64)`, `ifNull(sum(x), 0)` and `DEFAULT 0.0`. v0.4 refused them too.

**Cause.** The list of proven forms lacked them, and it compared the text of a default with `0`.

**Fix.** A constant is evaluated. A `CAST` is linear if its type holds every sum, and `ifNull` or `coalesce` if the other value is 0.

**Cost.** After a rollback, v0.4 refuses an `ALTER` of the tables of such a view, as it does for `sum(price * 2)` of a `Decimal`.

**Test.** `TestOnlyProvenFormsOfAggregatesAreAccepted`.
