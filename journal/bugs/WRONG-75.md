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
the zone of every `Date` and `Date32`. `TestExpectedFailureUnixTimestampOfFirstDateIsNextMidnight` shows the value.

**Failed attempt.** d52e9b9 ignored the zone in queries. Keys and defaults had to keep it, because saved rows depend on them. A filter on the expression of a partition key
then selected other rows than `DROP PARTITION` with the same value, and the results for ordinary days changed silently. It was reverted, and the difference is
[listed](../../docs/functions.md#differences-from-clickhouse). `TestUnixTimestampOfDateAgreesInQueryAndTable` guards that agreement.
