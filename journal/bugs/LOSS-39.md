# LOSS-39: the value of an added MATERIALIZED column was discarded as a duplicate

**Found by** an independent test of the fix of [WRONG-45](WRONG-45.md). After `ADD COLUMN m MATERIALIZED 9`, `{"id":1,"m":5}` was sent without a token, and again
with `insert_allow_materialized_columns = 1`. The second insert succeeded and stored nothing.

**Cause.** Input with a skipped field has a block ID from the original columns and the hash of its bytes. Only the alias covered the setting, so a lookup of that ID found the first insert.

**Fix.** The setting enters the hash of the bytes, from which both IDs derive. Hashes without the setting are unchanged, and 9e569eb refuses it.

**Cost.** Equal input with an unknown field counts twice if only one of the requests has the setting.

**Test.** `TestRepeatDoesNotDiscardValueOfAddedMaterializedColumn` fails without the fix.
