# LOSS-211: a first row of strings was taken for a header

**Found by** a model that wrote none of the code, by reading the manual, which described it as a limit.

**Cause.** In a format with names, a line of strings that omits a column was refused if most of its cells were no names. With exactly half, as in `type,x`, it was a header: the row
and every value of the other column were lost.

**Fix.** Half suffices for the refusal, which names the ways out.

**Cost.** A real header such as `a,note` for the string columns `a` and `b` is refused too, although ClickHouse accepts it. It needs `INSERT INTO t (a)`. A test that accepted it now has only that column.

**Not changed.** A line in which most cells are names at their own positions stays a header. A line of only separators is still skipped if a column is neither a string nor `Nullable`:
spreadsheets write it for an empty row, and the bytes equal a row of defaults, so a refusal would reject their ordinary exports.

**Test.** `TestLineWithColumnNameIsNotAlwaysHeader`.
