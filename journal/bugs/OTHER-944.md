# OTHER-944: The end of a delete interrupts ATTACH BACKUP

**Found by** CI. A model that wrote none of the code then met it in 1 of 12 tries, with exact rows after the repeat.

**How it showed.** `ATTACH BACKUP` began about 0.7 s after an asynchronous `DELETE`. All nine replicas answered "DDL changed the table during the load", with code 341, although no client ran DDL. A repeat loads the rest.

**Cause.** A load needs one table version throughout, and the entries that end a delete, or begin or end an expiry, raise it.

**Fix.** The node of the statement repeats the interrupted step with the new version, if the confirmed catalog differs in nothing else (`HasOnlyDeleteProgressSince`). A statement of a client, also a `DELETE`, still
gives code 341, because a repeat could return rows that it has dropped. Repeating the whole statement was rejected by reading: its checks take the rows that were loaded under an earlier version for those of clients, and can refuse the rest.

**Cost.** A repeat reads the backup again, and skips the inserts that the shard has. The end of an archive still interrupts a load into the target of a view.

**Tests.** `TestOnlyStatementOfClientInterruptsLoadOfBackup` holds the checks, and then the load, at a named pipe until the delete has ended. It fails without the fix, and requires code 341 beside a drop.
`TestStatementOfClientIsNoDeleteProgress` and `TestExpiryIsDeleteProgress` have the other changes. `TestReplacePartition` again loads its backup without a wait for its `DELETE`.
