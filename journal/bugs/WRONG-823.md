# WRONG-823: A restore from a read-only destination returned rows that its own cluster had deleted

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** With `read_only`: `RESTORE`, `DELETE`, `DROP TABLE`, `RESTORE`. The rows were back, although the catalog had the `DELETE`.

**Cause.** `isExpected` exempted such deletes, for test clusters. But a recovery cluster can have read-only keys too.

**Fix.** The exemption is gone. The condition is erased and was recorded nowhere, so the restore gets code 608, which names `read_only`.

**Cost.** A test cluster that deletes rows under the name in the backup needs a newer backup, or `allow_deleted_rows = 1`. Deletes under another name do not count.

**Test.** `TestReadOnlyDestinationDoesNotReturnDeletedRows`.
