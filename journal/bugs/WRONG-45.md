# WRONG-45: five more retries without a token were doubled

## Found

An independent test of the fixes of [WRONG-07](WRONG-07.md) and [WRONG-23](WRONG-23.md). Three retries were doubled after `DROP COLUMN`: a typed string for a
`DateTime64`, an array of pairs for a `Map`, and a row that omitted a `DEFAULT currentUser()` column.

## Cause

The field of a dropped column is hashed with another conversion than an insert uses, and its maps were sorted before that conversion. The retry then selected
another shard. The hash of the bytes included every default that is not deterministic.

## Fix

- A field with another type than its dropped column makes the node look up the bytes in the other shards. Changing the conversion would change stored hashes.
- The maps of a dropped column are sorted after the conversion.
- The hash of the bytes omits the defaults if none depends on the time, a random value or another column. The definition records the drop of such a
  column, because its value had a part in selecting the shard.
- A sibling: that hash now covers `insert_allow_materialized_columns`. The same bytes with it were a duplicate, which discarded the value.

## Cost

An insert with such a field, or after the drop of such a default, needs every shard for one window. The definition has a new field.

## Unknown fields

Input with an unknown field was identified by its bytes, because two events can differ in that field alone. Another order of keys doubled its retry.
The readers of JSON, CSV and TSV now report the skipped values in a canonical encoding, and the block ID covers that instead. For one window after the upgrade,
the old ID is looked up in the same shard (`TestStoredIdentitiesMatchRetriesAndBackups`).

Twelve inserts of 500,000 JSON rows with two unknown fields took 233 to 306 ms each on ae6e74a, and 373 to 620 ms now, in alternate runs on a busy machine.
Without unknown fields they took 98 to 201 and 109 to 319 ms. An insert with a token does not encode them.

## Binary formats

Native, RowBinary and Parquet report their skipped columns, and each is hashed by its name. The first version kept the width of integers, and failed its test because
the Parquet reader widens them. Parquet now decodes those columns, range by range, so a file can need more memory than before. Twelve inserts of 500,000 Parquet rows
with one stored and two skipped columns took 52 to 108 ms each on ae6e74a, and 189 to 254 ms now, in alternate runs on a busy machine. An insert with a token does not decode them.

## Left

Two runs of `lodestone sql` around an `ALTER` now count once, by a third block ID (`TestSameBytesCountOnceUnderAnotherFallbackToken`).

A Parquet file keeps the earlier rule if a skipped column cannot be decoded: a `FLOAT16`, a decimal of over 38 digits, or a damaged page. No vector holds such values, and refusing
the file would break loads that work. So does Native input with over 4 MiB of hash state, which is about 16,000 skipped names (`TestExpectedFailureManySkippedNativeColumnsDoubleRetry`).

No record of 9e569eb has a hash of its bytes, so its retry across both the upgrade and such an `ALTER` is doubled as it was before.

## An empty field in CSV and then in TSV

An unquoted empty CSV field is omitted, and one of TSV is an empty string, so that retry is stored again. [Equating them](LOSS-54.md) discarded a distinct insert.
A refusal was built too, in the commit "Attempt refusals for WRONG-45 and LOSS-307", and reverted. Each insert without a token also hashed its values with empty strings as omitted, and a match of that identity got code 117.
It covered only stored `String` columns, and only a retry in TSV. It refused that retry, and had these costs on two shards and three shared cores:

| Ordinary use | Without it | With it |
| --- | --- | --- |
| CPU-seconds of the cluster for 12 TSV inserts of 500,000 rows with an often empty column, in three alternate runs | 2.58, 2.57, 2.70 | 2.84, 2.97, 3.20 |
| Inserts with an empty string that are saved while the other shard is frozen, in one run | 103 of 200 | 69 of 200 |
| The distinct CSV inserts `1,u,,1` and `1,u,"",1`, where the third column has `DEFAULT 'none'` | Both saved | The second gets code 117 |

Unlike those of [WRONG-209](WRONG-209.md), these costs never end, and every table with a window has them. `TestExpectedFailureRetryInTSVOfEmptyCSVFieldIsDoubled` shows the open case.

## Test

`TestTypedRetryCountsOnceAfterDropColumn` fails in each of its three cases without the fix. `TestValuesOfSkippedFieldsIdentifyInsert` fails on ae6e74a, and
`TestValuesOfSkippedBinaryColumnsIdentifyInsert` without the fix of the binary formats. `TestExpectedFailuresOfUndecodableParquetColumn` shows what that leaves.
`TestRepeatDoesNotDiscardValueOfMaterializedColumn` fails without the fix of the sibling.
`TestExpectedFailureRetryAcrossUpgradeAndAlterIsDoubled` shows the record of 9e569eb, and `TestRetryCountsOnceAfterDropColumn` covers the native block.
