# WRONG-70: an exported Unix time was loaded as a date

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. With `date_time_output_format = 'unix_timestamp'`, 1970-08-23 06:15:31 is `20240131`, which loaded as 2024-01-31.
ClickHouse has the same loss.

**Cause.** Eight digits that form a date are read as YYYYMMDD. Ordinary files depend on that, so the reader cannot change.

**Fix.** The writer pads exactly those numbers to 10 digits. Their value as a number is the same.

**Cost.** Those bytes differ from ClickHouse's. Earlier exports still load as dates. Other times of fewer than 9 digits are refused with row and column, as before.

**Test.** `TestUnixTimestampExportIsNotReadAsDate`.
