# WRONG-64: a Parquet TIME became a bare number in a string column

**Found by** an independent test of the clients. 10:20:30 was stored as `37230000` or `37230000000`, depending on the unit of the file.

**Cause.** The fix of [WRONG-14](WRONG-14.md) applied the unit only for columns that hold a date or a time.

**Fix.** It also applies for a column that holds only strings, which gets `1970-01-01 10:20:30.000`, as [the manual](../../docs/formats.md#parquet) says.

**Cost.** As for WRONG-14, a retry of such a file across the upgrade has other values.

**Test.** `TestParquetTimeKeepsItsUnit`.
