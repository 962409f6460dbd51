# LOSS-35: a load after a mistaken TTL confused equal inserts

**Found by** an independent test of the fix of [LOSS-13](LOSS-13-backup.md). After a load of expired rows, an equal insert outside the window was discarded.

**Cause.** A loaded insert kept its old window only if the catalog showed a drop. The TTL leaves no record there.

**Fix.** A tombstone in the manifest counts as a drop too. It has no further cost.

**Test.** `TestLoadOfExpiredInsertKeepsItsWindow`.
