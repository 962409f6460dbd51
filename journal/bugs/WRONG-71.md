# WRONG-71: a Parquet map exchanged its keys and values

**Found by** an independent test of the queries and formats, against ClickHouse 26.7. A map loaded into `Array(Tuple(value String, key String))` had its keys in `value`.
A list of such structures was exchanged in a `Map`.

**Cause.** The entries of a map have no field names, so they convert by position.

**Fix.** At any depth, the Parquet reader names the entries of a map whose target has `value` before `key`. It refuses the reverse.
The names are those of the target, such as `Value` or `keys`. A first version always used `key` and `value`, so other spellings got code 70.
`CAST` stays by position, as in ClickHouse, and so do other typed formats.

**Cost.** A retry of such an insert across the upgrade has other values, like those of [WRONG-14](WRONG-14.md).

**Test.** `TestParquetMapEntriesMatchByName`.

**Review.** An independent check found that the changed case `Tuple(Value, Key)` requires exact rows where it required a refusal, and saw it fail with the fixed names `key` and `value`.
