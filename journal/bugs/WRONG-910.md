# WRONG-910: Two backups loaded an insert and its retry of uncertain age

**Found by** a model that wrote none of the code, on real processes. It was a regression of the fix of [LOSS-13](LOSS-13-backup.md#an-equal-insert-of-uncertain-age).

**How it showed.** An insert without a token in a restored table was frozen and dropped, and so was its retry. `ATTACH BACKUP` of both with `allow_non_empty_tables = 1` succeeded, and gave two rows.

**Cause.** The retry had an unrelated origin ID. Only the window of a client's live record showed that it can be a retry, and reloaded rows have no window.

**Fix.** Such an insert inherits the high 32 bits of the origin ID. A load beside an equal insert with that prefix and another origin gets code 117, in either order. This replaces the comparison of clocks.

| Option | Result |
| --- | --- |
| Compare the clocks of the two dropped records | Not built. The index deletes those after their windows, and the double would return. |
| Refuse every load beside equal reloaded rows | Not built. Distinct equal inserts of two backups have to load. |
| **Inherit a prefix of the origin** | Part files and backups keep it, and no field is new. |

**Cost.** Two distinct equal inserts share a prefix with a probability of 1 in 2^32, which causes a refusal. A prefix of zero, which is as rare, counts as unrelated.
An insert with an `insert_fallback_token` loses the origin that derives from its token, as it does when it inherits a whole origin.

**Tests.** `TestLoadBesideEqualInsertOfUncertainAgeIsRefused`, `TestStatementsOnThreeShards/uncertain`.
