# WRONG-96: a parameter of the year 9999 in Unix seconds became a time of 1978

**Found by** an independent test of the clients on 2fafad6. The JavaScript client sends the `Date` 9999-12-31 as 253402214400.
`WHERE at < {until:DateTime64(3)}` returned no rows, and `VALUES` stored 1978-01-11. ClickHouse 26.7 reads seconds.

**Cause.** The parser reads 12 digits as milliseconds. Inserts and casts refuse an ambiguous unit, but parameters had no such check.
Nor had the string in `at < '253402214400'` or `at IN ('253402214400')`.

**Fix.**
- A parameter is read as seconds if those are in the year 9999 (`ExpectsUnixSeconds`). A type that cannot hold that time refuses it with code 457.
- Other numbers from 100000000000 to 253402387199 get code 457. Most are seconds to ClickHouse, and all were milliseconds of 1973 to 1978 to 9e569eb, so either reading
  would silently change the values of some program. The upper bound covers the end of 9999 in every time zone.
- In an array of `DateTime64(3)`, an unquoted integer still counts ticks, as in ClickHouse. It is refused if it is also a second of the year 9999.
- A comparison and `IN` refuse the numbers that `toDateTime64` refuses as ambiguous, with code 53. Keys, TTLs and defaults keep their values.

**Failed attempt.** The first version also refused a table definition with such a comparison, because the type checks of DDL and of a stored TTL compiled it as a query.
They now set `IsTableExpression`.

**Cost.** Those refusals. Write such a time as a date. An insert that stored the misread value has other values when it is retried after the upgrade.

**Tests.** `TestParameterInUnixSecondsIsNotReadAsMilliseconds` and `TestComparisonRefusesAmbiguousUnixTime` fail without the fix.
