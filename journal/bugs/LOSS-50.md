# LOSS-50: equal inserts of two users counted as one despite DEFAULT currentUser()

**Found by** an independent test of insert identity. Two users sent equal rows without a token, and omitted a `DEFAULT currentUser()` column. The second insert stored nothing.

**Cause.** The hash took that default without a session ([WRONG-15](WRONG-15.md)), and ignored it if the column was unlisted or `MATERIALIZED`.

**Fix.** An insert has a scope, which enters its block IDs and digests but does not select the shard. The scope names the user if any row takes a default that calls
`currentUser()`. A retry has the same user, so that holds for unlisted columns and `INSERT ... SELECT` too. For one window after the drop of such a column, the user's scope is looked up.

For one window after the upgrade, the ID without a scope is looked up. That lookup has the digests of the scope, so it matches no record that this build wrote for another user.
If it finds dropped rows, the retry is written under the old ID, where an older backup finds it. The same now holds for unsorted maps ([WRONG-23](WRONG-23.md)).

A sibling: a default that read a `hostName()` column and was not deterministic itself entered the hash with the node's name, so a retry through another node was doubled.

**Rejected.** With the user only in the digests, the inserts would be generations of one block ID. By reading, one could inherit the origin of the other after a drop, and a backup would skip its rows.

**Cost.** One or two more reservations in those windows. An insert with a scope gets code 242 if the columns change while it runs. The attempts with one fallback token
are compared without digests if they have a scope or the columns have changed. A retry with a scope does not match a record of ae6e74a, which was not released.

**Left.** 9e569eb stored `default` for every user, in the rows and in the hash. Nothing tells its retry from the equal insert of another user, so both are duplicates until its window ends.

**Tests.** `TestEqualInsertsOfTwoUsersKeepTheirDefaults` fails on ae6e74a. `TestStoredIdentitiesMatchRetriesAndBackups` uses data that 9e569eb wrote.
`TestExpectedFailureStoredInsertHidesEqualInsertOfOtherUser` shows what is left.
