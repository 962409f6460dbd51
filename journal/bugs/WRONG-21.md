# A stale read showed a state that the shard never had

**Found by** independent tests of DDL and of power loss.

**Symptom.** A replica that was fetching an insert returned an empty table after a later `DROP PARTITION`. Another returned 0 for the saved values of a column that its peers had dropped.

**Cause.** A snapshot limited inserts to the index before the first missing part, while drops applied up to the applied index. Separately, a peer sent a part that it had
merged after `DROP COLUMN` to a replica that had not applied that statement.

**Fix.** The journal stores the index of the last drop, TTL drop, void, detach or attach, and a replica refuses a snapshot below it with code 369. An installed manifest
counts as such an entry unless its version and tombstones are unchanged. A peer refuses a fetch from before its last change of columns. A merged or fetched file is published
only once the applied schema is durable, because a crash could otherwise bring the column back; that wait has no test of its own.

Serving the older state instead was not built: the dropped files would have to outlive their drop, also across restarts.

**Cost.** Such a replica answers no stale read until its fetch ends, even while the registry is missing. The journal's state and the fetch request each have a new field.

**Tests.** The scenarios `drop-after-missing-insert` and `snapshot-with-drop-after-missing-insert`, and `TestFetchRequiresTheColumnsOfTheSender`, fail without the fix.
The simulator's oracle had the product's mistake, and now compares a read with the state at the read's own index.
