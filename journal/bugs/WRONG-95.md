# WRONG-95: Parquet strings for a time were parsed with the syntax of CAST

**Found by** an independent test of the clients on 2fafad6. The Parquet strings `03/01/2027`, `03/12/2027` and `03/13/2027` were stored in January, December and March.
`27-03-01 10:00:00` became 2001-03-27, and `2027-03-01 25:61:61` a time of the next day.

**Cause.** The second fix of [OTHER-18](OTHER-18.md) added the flag `nullsAreDefaults` to the conversion of every Parquet batch. `Mode.GetTimeSyntax` recognized an insert by the
equality of all other flags, so it chose `CastSyntax`. 9e569eb does not have that flag.

**Fix.** The flag `inserted` selects `InputSyntax`, which refuses a spelling with two readings.

**Other comparisons of modes.** All test named flags, except these two, which are unchanged:
- `GetTimeSyntax` gives plain `Lossless` the input syntax. `accurateCast` of an array in a query also has `FloatSeconds`, and gets `CastSyntax`. Its result for `['03/01/2027']` is that of ClickHouse 26.7.
- `convertWithMode` tests for the zero mode before it adds the version flags.

**`date_time_input_format`** does not apply to a value that the input declares as a `String`. ClickHouse 26.7 also refuses `03/01/2027` in Parquet and `Native` with `best_effort_us`.
It refuses `03.01.2027` too, which Lodestone reads as January 3, as it does without the setting. [Formats](../../docs/formats.md#settings) states both rules.

**Cost.** Files with such strings are refused again. Rows that were misread must be loaded again.

**Test.** `TestTypedStringsUseInputSyntaxForTimes` fails without the fix.

## A string with an exponent lost digits in a Decimal

The same test suspected this from the code. The Parquet or `Native` string `1e-7` was stored as 0 in a `Decimal(18, 6)`, while `0.0000001` was refused.
The check counted the characters after the point. An insert now also refuses a value from which the parser drops a nonzero digit (`ChecksScale`).
SQL functions and formats without types are unchanged. The cost is that the retry of such an insert is refused after the upgrade.
`TestTypedStringWithExponentMustFitDecimalScale` fails without the fix.
