# WRONG-91: a retry was doubled after a salvage into an empty shard

**Found by** a search for siblings of [WRONG-07](WRONG-07.md). `--assume-lost` left a shard without rows of a table, a column was dropped, and a salvage returned the rows.
Retries without a token that now selected another shard were stored again: 27 rows for 24.

**Cause.** A shard without partitions recorded no fence for the `ALTER`. It answered that no earlier insert was within the window, so the nodes stopped asking it.

**Fix.** A history with a forced restore records each fence.

**Cost.** For one window after such an `ALTER`, inserts without a token need that shard too, as they need one with rows.

**Test.** The last step of `TestSalvageDoesNotDoubleRetryInOtherShard` fails without the fix.
