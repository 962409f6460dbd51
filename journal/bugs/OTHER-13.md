# OTHER-13: a sum of Decimal128 quotients got code 407

**Found by** an independent test of the fix of [WRONG-27](WRONG-27.md).

**Cause.** `sum(x / c)` became `sum(x) / c`. With two scales of 18 the dividend is scaled to 36 digits, which overflows above 170. ClickHouse 26.7 wraps there:
it returns 39.34 for 1,000 rows of 2.5 divided by 3.

**Fix.** A 128-bit division whose scaled dividend overflows uses long division. Only errors become values, so no stored default changes.

**Cost.** One division for each digit of the divisor's scale in those rows; not timed. A divisor of 38 digits can still overflow.

**Tests.** `TestPlansBeyondClickHouse` fails without the fix. `TestQueryPlans` compares the sums that ClickHouse does not wrap.
