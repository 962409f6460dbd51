# LOSS-16: loads succeeded without their data

**Found by** an independent test of file loading. The last row was found while looking for the same mistake elsewhere.

| Input | Cause | Fix |
| --- | --- | --- |
| A Parquet struct `geo` for the columns `geo.country` and `geo.zone`; a Native tuple too | Only top-level names were matched | Tuples, and arrays of them, are expanded |
| Concatenated Parquet files | The offsets of the last footer addressed the first file | Refused if a file ends within as many bytes as the footer leaves unreferenced |
| Rows piped to `lodestone sql -q` whose INSERT ends with a header, a comment or rows | Any inline text replaced standard input | Refused |
| Native blocks after `INSERT ... VALUES /* comment */`, for which ch-go reported success | The comment counted as inline data | Inline text without rows gets code 108 |

A search of the whole Parquet file for the boundary would refuse valid values that contain it. `lodestone sql` waits for the first byte or the end of standard input before it
runs statements whose inserts all have inline text, and says so after a second.

**Failed attempt.** The first fix waited 250 ms, so that an inherited idle pipe would not block the command. A producer that started later was ignored. No timeout can be right: until
its first byte, a slow producer is the same as an idle pipe.

**Cost.** An inline insert that inherits an open, idle pipe, as under `ssh` without `-n`, waits until that is closed. An inline insert within `while read` needs `< /dev/null`. A struct is decoded whole, also its unused fields. An insert
whose struct was skipped before the upgrade has other values after it.

**Tests.** `TestTuplesFillDottedColumns`, `TestConcatenatedParquetFilesAreRefused`, `TestPipedDataBesideInlineDataIsRefused`,
`TestInlineInsertWaitsForLateInput` and `TestBlocksAfterTrailingCommentAreNotIgnored`.
