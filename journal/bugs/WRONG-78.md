# WRONG-78: the equality of a tuple with a literal NULL was always NULL

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. `NOT ((id, x) = (100, NULL))` omitted the rows with another `id`.

**Cause.** `compareTuples` returned NULL for any literal NULL field. ClickHouse does so only for an ordering, and for two constants.

**Fix.** `=` and `!=` with a tuple that is not constant use three-valued logic.

**Cost.** Keys, TTLs and the defaults of older parts keep the old value, because saved rows depend on them.

**Tests.** `TestOtherFieldDecidesEqualityOfTupleWithNull`; `TestStoredExpressionsKeepValuesOfFormat2` for saved rows.
