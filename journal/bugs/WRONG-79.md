# WRONG-79: a conditional removed the padding of a FixedString

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. `if(c, toFixedString('a', 3), 'b')` had one byte, and three in ClickHouse.

**Cause.** The branches were converted to `String` as by `CAST`. ClickHouse's `if` copies their bytes.

**Fix.** With one condition, `if`, `multiIf`, `ifNull` and `coalesce` keep the bytes. More conditions, `CASE x WHEN`, `transform` and arrays remove the padding, as in ClickHouse.

**Cost.** Keys, TTLs and the defaults of older parts keep the old value, because saved rows depend on them. New rows of such a default have the padding.

**Tests.** `TestIfKeepsPaddingOfFixedString`; `TestStoredExpressionsKeepValuesOfFormat2` for saved rows.
