# DROP TABLE waited for a fetch

**Found by** an independent test of the core.

**Symptom.** `DROP TABLE` did not answer while a peer fetched a part slowly, and all other DDL got code 242.

**Cause.** The removal of a group waited for its stream handlers under the catalog's lock, and a handler that was blocked on its connection ignored the cancellation.

**Fix.** Stopping a group closes the connections of its handlers: fetches, staging, snapshots, salvage copies and evidence.

**Cost.** The caller of such a stream gets a transport error.

**Tests.** `TestRemoveGroupDoesNotWaitForPeer` fails without the fix.
