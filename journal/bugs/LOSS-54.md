# LOSS-54: inserts that differed in a skipped field counted as one

**Found by** a search for siblings of [LOSS-50](LOSS-50.md). A field that the table lacks tells two inserts without a token apart. It did not in three cases:

- It was inside the JSON object of a tuple.
- The statement had a column list.
- Within one window after `DROP COLUMN`, the insert followed an equal one without the field.

**Cause.** The tuple parser did not report the field, and a column list disabled the ID of the bytes. The lookup after a drop used the values alone.

**Fix.** The skipped values enter the block ID and the digest of the values ([WRONG-45](WRONG-45.md)). That holds for the binary formats too, and for the native protocol, which ignored every skipped column.

**Limit.** In a Parquet file with a skipped column that cannot be decoded, a column list still selects the values that count, as in ClickHouse. Identifying such input by its bytes would double retries that count once now.
Until its window ends, a record of 9e569eb matches what it matched there. It has no hash of a skipped value in a tuple or beside a column list,
so it is the same whether the next insert repeats that value or changes it: `TestExpectedFailureStoredInsertHidesInsertWithOtherSkippedField`.

**Regressions**, from an independent test of the fix:

- The name of a skipped column was hashed for each row. Four requests with a name of 2 MiB blocked a node's inserts for over 30 s.
  A name of 64 bytes or more is now replaced by its hash, once for a header (`TestLongSkippedNameIsNotEncodedForEachRow`).
- The encoding of a skipped JSON array of 60 MiB took a node to 735 MiB. Its elements are now hashed every 64 KiB, and one run peaked at 155 MiB (`TestLongSkippedArrayHasShortDistinctEncoding`).
  A long skipped string or object is still copied, because its encoding must not change. The insert is charged twice the longest encoding of a row in each batch
  (`TestCopiesOfLongSkippedValueAreReserved`). That charge does not move the end of a batch, but a node with little memory refuses such a row earlier.
- A skipped number, boolean or NULL had another encoding in JSON than in CSV and TSV, which doubled a retry in the other format. They now have the same.
  An unquoted empty CSV field still differs from an empty string, as it does in a `String` column. Equating them would discard an insert that differs only there.
  So its retry in TSV is doubled: `TestExpectedFailureEmptySkippedFieldDoublesRetryInTSV`.
  A build that equated them stored one row for the CSV inserts `1,` and `1,""`. No other encoding helps: TSV has one empty field for both, and equality of block IDs is
  transitive, so a field that matched both would equate them.

**Test.** `TestValuesOfSkippedFieldsIdentifyInsert` fails in all three cases on ae6e74a.
`TestValuesOfSkippedBinaryColumnsIdentifyInsert` covers the binary formats, and `TestExpectedFailuresOfUndecodableParquetColumn` the limit.
