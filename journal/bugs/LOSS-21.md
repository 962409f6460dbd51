# LOSS-21: a flipped bit in the newest write-ahead log removed synced entries

**Found by** an independent test of the documented limits. A replica that had returned 60 rows returned 10, and `lodestone inspect` passed its journal.

**Cause.** Pebble takes damage near the end of its newest log for a torn write. The count of batches detects only gaps.

**Fix.** After each sync of the log, and before anything is acknowledged, the number of the last batch is written to `journal/synced-batch` and synced. A journal that ends before it is
corrupt, and is recovered from the peers.

Searching for valid records after the damage would miss the last record and a truncation. Without its own sync, the number could be old after a power loss. Neither was built.

**Cost.** A second `fdatasync` for each sync of the journal; not timed. The replica now counts as an empty disk, so it rejoins only when all three answer.
The first start after the upgrade has no such file, and a damaged one shows nothing.

**Tests.** `TestDamageInNewestLogLosesAllKeysOrNone` flips a bit and truncates at every offset. `TestTornWritesAfterSyncKeepKeys` is its control.
