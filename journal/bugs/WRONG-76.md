# WRONG-76: Unix milliseconds were NULL in toDateTime64OrNull

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. `toDateTime64OrNull('1706695200123', 3)` was NULL, and `OrZero` gave 1970.

**Cause.** The syntax of those functions read every number as seconds.

**Fix.** As in ClickHouse, an integer from 253402300800 counts the ticks of the type. A result after the year 9999 stays NULL.

**Cost.** Keys, TTLs and the defaults of older parts keep the old value, because saved rows depend on them.

**Tests.** `TestLargeUnixTimeOrNullCountsTicks`; `TestStoredExpressionsKeepValuesOfFormat2` for saved rows.
