# WRONG-75: a Date outside the range of DateTime wrapped

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. After an unmatched `LEFT JOIN`, `greatest(date, time)` in Berlin was 2106-02-07.
`least(toDate('2149-06-06'), time)` was a day of 2013.

**Cause.** The start of the day was narrowed to 32 bits. East of UTC, that of 1970-01-01 is negative.

**Fix.** As in ClickHouse, that day becomes the next midnight in every cast. A day after 2106-02-06 saturates in a conversion to a common type, and still wraps in
`toDateTime` and `CAST`, as ClickHouse's does. So does a `Date32`.

**Cost.** Keys, TTLs and the defaults of older parts still wrap, because saved rows depend on them.

**Tests.** `TestDateOutsideDateTimeSaturates`; `TestStoredExpressionsKeepValuesOfFormat2` for saved rows.

## toUnixTimestamp

`toUnixTimestamp(toDate(0), 'Europe/Berlin')` was then 82800, and 0 in ClickHouse. That looked like saturation, which was a wrong guess: ClickHouse 26.7 ignores
the zone of every `Date` and `Date32`. Queries now do the same (`TestUnixTimestampOfDateIgnoresTimeZone`), but still refuse an unknown zone.

The difference affects ordinary days, so all expressions of a table keep the local midnight, also for new rows. Otherwise one column would have two meanings, and a retry
could reach another partition. So does the operand of `PARTITION`, which must select what the key computed (`TestUnixTimestampInTableDefinitionKeepsTimeZone`).

**Cost.** The call has one value in a query and another in a default. An `INSERT` that has it in `SELECT` or `VALUES` has other values in a retry across the upgrade, as in [WRONG-14](WRONG-14.md).
