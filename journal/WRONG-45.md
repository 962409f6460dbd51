# WRONG-45: five more retries without a token were doubled (one is open)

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

## Left

Two runs of `lodestone sql` around an `ALTER` now count once, by a third block ID (`TestSameBytesCountOnceUnderAnotherFallbackToken`). No fix was tried for this case:

- Input with an unknown field that is encoded again, such as with another order of keys. Its values cannot identify it, because two events can differ in that field alone.

No record of
9e569eb has a hash of its bytes, so its retry across both the upgrade and such an `ALTER` is doubled as it was before.

## Test

`TestTypedRetryCountsOnceAfterDropColumn` fails in each of its three cases without the fix. `TestExpectedFailuresOfInsertIdentity` shows the unknown field.
`TestRepeatDoesNotDiscardValueOfMaterializedColumn` fails without the fix of the sibling.
`TestExpectedFailureRetryAcrossUpgradeAndAlterIsDoubled` shows the record of 9e569eb, and `TestRetryCountsOnceAfterDropColumn` covers the native block.
