# HANG-777: a seal, or the operations of a long history, exceeded a log entry

**Found by** a model that followed [a lead](../limit-leads-catalog.md#the-size-of-a-logged-definition) on the size of definitions.

| Cause | How it showed | Fix | Test |
| --- | --- | --- | --- |
| A seal adds its partition IDs to the definition, and its entry in the catalog lacks that definition. | On real processes, a drop of 8,000 partitions from a view's source with a definition of 890 KiB waited for its timeout. Its error advised a repeat, which would meet the same size. | The statement gets code 36, and the advice to split it. | `TestSealKeepsDefinitionWithinLogEntry` |
| The first change after `--from-parts`, or after a foreign generation, has all operations that affect no rows. | Only in a unit test: 150,000 deletes gave a change of 1.2 MB, which no leader can log. | Above 1,000 operations it keeps the last of each kind and partition. | `TestFirstChangeAfterRebuildOmitsRepeatedOperations` |

**Limit.** That change still grows with the number of distinct partitions that such operations have named.
