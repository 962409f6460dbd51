# Function versions of stored expressions

**Problem.** 76083bc compiled every key and TTL with the functions of format 2, also in a new table. `PARTITION BY toYYYYMM(toDateTime64OrZero(s, 3))` put
`'1706695200123'` in 197001, while a query gave 202401. `DROP PARTITION 202401` then succeeded and kept the row.

**Decision.** Each key, TTL and default records the function version of its statement. A definition without one has the versions that 76083bc used.

| Option | Result |
| --- | --- |
| One version for the table | `MODIFY TTL` and `ADD COLUMN` on an old table would still get the wrong functions. |
| Defaults of new rows follow the build, as in 76083bc | The layout would need the cluster format version, nodes would compute different values while they learn of the finalization, and every correction would need another comparison in `HasCorrectedKeyDefault`. |
| A version for each expression, also for new rows | Chosen. The value follows from the definition alone. An old default keeps a wrong function until its table is copied. |

**Which tables to report.** A list of corrected function names misses implicit casts, and would name every table that calls `if`. The compiler instead records each
correction that it omits for the argument types at hand. Five call sites asked for the version before they looked at the types, and had to be reordered. A table
with `toYYYYMMDD(time)` and `time + INTERVAL 90 DAY` gets no notice. It is a notice and no problem, because no command ends it for a key.

**`toUnixTimestamp`.** Only the first date changed, to 0. Ignoring the zone, as ClickHouse does, would make queries disagree with old keys on every day.

## The TTL over a column of 7db1556

7db1556 kept rows that are older than a column of the TTL, until a merge stored the default. Two guards imitated that: one for parts without the column, and one for rows
with a constant default. Neither covered a TTL of two columns.

Such a TTL is now suspended, and both guards are deleted. No catalog entry is needed: a TTL without a function version that reads a column after the last key column is suspended, and
`MODIFY TTL` records the version. The cost is that tables of 7db1556 which never added a column are suspended too, and that `MODIFY TTL` resumes only after the finalization.
Until then the status has a notice instead of a problem, because a rolling upgrade waits for `HEALTHY`.
