# OTHER-16: a small Parquet file with NULL columns was refused

**Found by** an independent test of the fix of [CRASH-05](CRASH-05.md). One million rows in one row group, with 8 columns of NULLs for `FixedString(64)`
or 40 for `UUID`, got code 117. 9e569eb loaded the first file at a peak of 1,652 MiB.

**Cause.** `fillNulls` reserved and built the replacements of a whole row group before the insert could divide it.

**Fix.** If the replacements exceed 16 MiB, the reader returns the row group in batches of about 4 MiB, and replaces the NULLs of each. That also covers columns with
a few values. Each batch reserves the row group again, and has the types of the undivided one. The first file now loads at a peak of 589 MiB.

**Cost.** One more copy of such a row group, batch by batch. The row group is not charged between two batches, as during a spill.

**Test.** `TestParquetNullsAreReplacedInBoundedMemory` fails without the fix.

## A row group was decoded whole

With the default memory limit, one million rows of 35 nullable 64-bit columns got code 117, as on 9e569eb. That is pyarrow's default size of a row group.

**Fix.** A row group of more than an estimated 16 MiB is decoded in ranges of about 4 MiB and at most 8,192 rows. Each column keeps only its dictionary and its current page.

**Cost.** One more copy of the values, and the strings of a dictionary are expanded. One million rows of 8 `LowCardinality` columns load in 0.39 to 0.44 s instead of 0.13 to 0.14 s,
and of 8 integers in 0.36 to 0.41 s instead of 0.28 to 0.39 s (three runs each, not alternated). The 35 columns load in 2.0 to 3.4 s.

**Tests.** `TestRowGroupAboveMemoryLimitIsSaved` and `TestLargeRowGroupIsReadInRanges`.

A Native block is not divided either, so the replacements of its NULLs count toward the limit of one block.
