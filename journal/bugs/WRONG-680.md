# WRONG-680: a retry doubles the rows that a replaced view of a Null table has queued

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-571](WRONG-571.md), and then on real processes.

**How it showed.** The target has `insert_queue = 1`, and one of three shards is down. 30 inserts with tokens are acknowledged. A second view with the same query is created, and the first is dropped.
The inserts are repeated while the shard returns, and 11 were stored twice. Without the two statements, none was.

**Cause.** A retry looks for the token of another view only in its home, which does not know a queued insert. `MODIFY QUERY` waited for the queue, but `CREATE` and `DROP VIEW` did not.
By reading, that wait was not enough either: an insert can be queued between it and the entry of the catalog.

**Fix.** Each statement that can move a row between the views of one `Null` table and target seals the queue and waits for its delivery, as `DETACH` does: a drop of such a view, a further view,
and a change of the query or the columns while there are several views.

| Option | Why not |
| --- | --- |
| Only the drop waits | Tried first. The new view was then created and the old one stayed, so both wrote every insert until the shard returned. |
| Only the creation waits | After a drop, the `Null` table would have no view, and discard its inserts until the shard returned. |
| Look for the other tokens in the queues | Up to 16 further lookups for each insert and view. |

**Cost.** If the target has an insert queue, as each table of v0.4 does until `insert_queue = 0`, these statements get code 242 and have no effect while a shard is down. They take one more entry of the catalog.
If views read the target, its inserts get the retryable code 242 during the seal. Neither duration was measured.

**Tests.** `TestViewIsReplacedAfterDeliveryOfItsInserts`, `TestChangeOfSiblingViewsNeedsSealedQueue`.
