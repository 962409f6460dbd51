# WRONG-57: a forced load doubled a retry after an assumed loss

**Found by** an independent test of the fixes. After `--assume-lost`, a client repeated a lost insert without a token. A backup that had it was refused, and `allow_non_empty_tables = 1` doubled it.

**Cause.** The adopted history lacks the first attempt, so the retry gets another origin ID. 53779da added those IDs, and took two of them as proof of two inserts.

**Fix.** They prove it only if the history has known the first. A part's name has its log position. If that is on an abandoned branch, or precedes a `--from-parts`,
an equal insert with its generation is a conflict even with the setting: the load stores the others and fails with code 117. Salvage sets such rows aside for the same reason.
After a drop the retry can have a lower generation, so dropped rows of such a part conflict with every equal insert of a client.

**Cost.** A distinct equal insert after a forced restore also gets code 117, and its rows must be sent again with a token. A reservation has one more origin rule.

**Test.** `TestLoadDoesNotDoubleRetryOfLostInsert` fails on ae6e74a in both its cases.
