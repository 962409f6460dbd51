# OTHER-14: the retry of saved split JSON was refused after a column was replaced

**Found by** an independent test of the fix of [LOSS-37](LOSS-37.md). After `DROP COLUMN b, ADD COLUMN c`, the retry of pandas' `split` JSON with `b` got code 117.

**Cause.** The check for a misspelled name in `columns` did not know the dropped columns.

**Fix.** It accepts their names.

**Cost.** A new insert with that list skips `b` and gives `c` its default, as other formats with names do.

**Limit.** From reading the code: a retry with a name that never was a column is still refused if an `ALTER` has made the counts of names and columns equal.

**Test.** `TestRetryOfSplitJSONSucceedsAfterColumnIsReplaced` fails without the fix.
