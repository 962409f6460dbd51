# LOSS-36: a row of a repeated upload was taken for its header

**Found by** an independent test of the fix of [LOSS-15](LOSS-15.md). After 6 of 16 resets, `insert_file` with `CSVWithNames` succeeded with a part of its rows, and
with defaults in most columns.

**Cause.** That fix trusted every format with names. A header needs only one cell that names a column, and the file had the value `campaign` beside a column of that name.

**Fix.** A stream that can be a remainder needs a header of at least two names, all of them columns. Otherwise it gets the retryable code 210. Refusing every such
stream would have made the driver's default call fail on each new connection.

**Cost.** A complete file with one column, or with a column to skip, is also refused when it opens a connection.

**Limit.** A remainder whose first line consists only of two or more column names is a valid file. On a used connection, at a node that did not see the first attempt,
nothing marks a request as a possible remainder. Parquet and gzip files are safe there.

**Tests.** `TestRowOfPossibleRemainderIsNoHeader` fails without the fix. `TestExpectedFailureOfRemainderOnUsedConnection` and
`TestExpectedFailureOfRemainderWithRowOfColumnNames` show the limits.
`TestExpectedFailureOfCompleteStreamOnNewConnection` shows the refusal of a complete file.
