# LOSS-38: a default stored a value outside its type, and the export was refused

**Found by** an independent test of the fix of [LOSS-10](LOSS-10.md). `total Decimal(9, 2) DEFAULT cost * 2` stored 12000000, and the table's export failed to load with code 117.

**Cause.** Only supplied values were checked. Arithmetic keeps the type, so nothing converted the result. `Date32`, and both types within arrays, tuples and maps, behaved alike.

**Fix.** An insert checks the results of `DEFAULT` and `MATERIALIZED`. A part that is older than its column still computes them unchecked: an error would block its
reads and merges, and any other value would be wrong. So a copy must accept them. A `Decimal` or `Date32` that arrives with the column's own type is stored unchanged if the
column's expression has that result for the row. With `insert_allow_materialized_columns`, which the runbook's load has, every such value is.
That covers random defaults, and the results of queries that 9e569eb stored.

Refusing the `ADD COLUMN` was rejected on paper: it needs a scan of every shard with inserts stopped, and does nothing for existing tables.

**Cost.** One more pass over each column with an expression; not timed. An insert whose default overflows is refused, also if it repeats one from before the column or the upgrade.

**Text formats** follow the same rule for a column with an expression: their parsers accept what the vector holds, and the insert checks the range. The error then
names the row and the column, but not the line. A date as text needs a year of four digits. A dropped column keeps such a value too, because it identifies a retry.
`insert_allow_materialized_columns` does not waive that check for text. At first it did, and an independent test stored 12345.5 in a `Decimal(5, 2) DEFAULT 0`.

**A regression**, from an independent test of that change: 9e569eb skipped such a value of a dropped column, so the same bytes had another hash after the upgrade, and counted twice.
[WRONG-69](WRONG-69.md) did the same to `0.000` and to a Unix time of ambiguous unit. `DROP COLUMN` now records its function version, and a column that an earlier release
has dropped keeps that release's parser (`TestCorrectionsKeepStoredInsertsExact`). Undoing the change would double the retry of a stored value after a drop instead.
A further test found that the numbers which [WRONG-14](WRONG-14.md) corrected, such as `19753.0` for a date, needed the same (`TestLegacyDroppedTimeIsParsedAsInFormat2`).

**Test.** `TestComputedValueOutsideItsTypeIsRefusedOrExported`.
`TestTextExportOfDefaultOutsideItsTypeLoads` and `TestRetryOfTextOutsideTypeOfDroppedColumnIsDuplicate` cover text.

**A sibling.** Without that scan, `ADD COLUMN x Enum8('a' = 1) DEFAULT n` was also accepted beside a row whose `n` is 2. Reads of `x` and exports then failed.
ClickHouse 26.7 accepts that statement too, and fails the read.

**A failed attempt** refused each added default whose expression can fail. It refused `price * quantity` of a decimal, `toUInt8(text)` and `intDiv(10, n)` on a table
whose rows were all valid. It still accepted the `Enum8`, which fails in the conversion; covering that would refuse more. Whether a default fails depends on the rows,
so no check of the definition alone is exact.

**The scan** was built later, without stopping inserts. If an added default reads a column, the statement first runs one query that computes it for every row
(`TestAddedDefaultThatFailsForStoredRowIsRefused`). It refuses nothing valid, and costs a read of those columns. It could not see rows that are detached, arrive during the query, or return later, and one of those broke the reads and merges of the column.

**The final fix** [checks the stored rows](../stored-expressions.md), detached ones included. Any other failing row has the default value of the type, and the status has a notice
(`TestUncheckedRowsAreKeptAndReported`). A seal of the table, and a check in every attach, salvage and load, would still not repair an existing table.
