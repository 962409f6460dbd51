# WRONG-40: a float for a DateTime64 was refused or stored as another time

**Found by** an independent test of the fix of [WRONG-14](WRONG-14.md). Unix milliseconds, which pandas keeps as floats beside a null, got code 70. 157766400000.0, a time
of 1975, became the year 6969, and 20240131.0 a day of 1970.

**Cause.** That fix made every typed float a count of seconds.

**Fix.** The length of the number gives its unit again, as for text. A number with two readings is refused with its row and column: the digits of a date or a time, and 12
digits up to 253402300799, which are milliseconds of 1973 to 1978 or seconds up to the year 9999. SQL casts are unchanged, so no stored default changes.

**Cost.** 9e569eb accepted those ambiguous numbers, as a date and as milliseconds. ClickHouse reads seconds.

**Test.** `TestTypedValueIsStoredExactlyOrRefused` fails without the fix. Its two cases of 20240131 now expect a refusal.
