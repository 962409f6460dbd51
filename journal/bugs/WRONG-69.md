# WRONG-69: a Unix time was read in the wrong unit

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. An export with `date_time_output_format = 'unix_timestamp'` turned 9999-12-31 23:59:59.999 into 1978-01-11,
and its `0.000` was refused. `toDateTime64('63072000000', 3)`, which clickhouse-go binds for 1972, was the year 3968. ClickHouse refuses both numbers.

**Cause.** The count of digits alone selected the unit. Each unit overlaps the next: times near 1970 in the finer one are the far future in the coarser one.

**Fix.** `hasAmbiguousUnit` refuses the numbers for which both readings are plausible. `docs/formats.md` lists them. It applies to text formats, typed strings and SQL casts.
Keys, TTLs and the defaults of older parts keep the old reading, and so does a default that no longer compiles without it.

**Rejected on paper.** Refusing every number of 11 or 12 digits, as ClickHouse does, would refuse the milliseconds of 1973 to 2001, which load correctly.

**Cost.** Refused now: milliseconds of 1973 to 1978 with a fraction, as pandas writes them beside a null; integers for nine hours of 1978-01-11; whole seconds after 2299 for a
`DateTime64` with a scale. An insert fails if its default casts such text. Up to 10 digits are still seconds, and a comparison with a string is unchanged.

**Tests.** `TestUnixTimeWithAmbiguousUnitIsRefused`; `TestStoredExpressionsKeepValuesOfFormat2` for saved rows.
