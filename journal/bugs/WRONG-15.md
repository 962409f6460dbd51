# WRONG-15: Defaults and VALUES lacked their node and user

**Found by.** An independent test of DDL and TTL.

**Symptom.** `hostName()` stored an empty string in a default and in `VALUES`, and `currentUser()` in a default stored `default`. `TTL
coalesce(expires_at, created_at + INTERVAL 30 DAY)` was refused if `expires_at` was not nullable.

**Cause.** Defaults were compiled once for a table, without a session. The TTL was compiled again over only the columns that had survived constant
folding.

**Fix.** An insert compiles again those defaults that depend on the session. Its content hash still takes their values without a session, so a retry
through another node and stored block IDs match. A partition value such as `DROP PARTITION hostName()` is refused. The TTL compiles over all columns.

**Cost and limits.** One compilation of those defaults for each insert into such a table.

**Tests.** `TestInsertsSeeTheirNode` and `TestTTLCanMentionEliminatedColumn` fail on 9e569eb. `TestDefaultsSeeTheirUser` covers the user.
