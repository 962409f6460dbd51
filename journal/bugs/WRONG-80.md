# WRONG-80: WITH FILL truncated the step of a Decimal

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. `STEP 0.29` stepped by 0.28. `FROM` and `TO` had the same error.

**Cause.** The literal is a float, which `CAST` truncates. ClickHouse refuses a float for a `Decimal` key.

**Fix.** The constants are converted through their shortest text. A `DateTime64` key still steps by 0.28, as in ClickHouse.

**Cost.** None known.

**Test.** `TestFillOfDecimalUsesWrittenDigits`.
