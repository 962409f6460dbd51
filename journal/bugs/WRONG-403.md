# WRONG-403: an insert committed behind a finished expiry, and replicas then differed

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A large insert overlapped a whole expiry. After a drop of the TTL's column, one replica had half the rows of the others. After `Nullable`, every read failed.

**Cause.** An expiry outdates no ticket, and its end waited for none. Each replica applied it to the late part at its next read, when the end had already released the column.

**Fix.** The leader answers the request to finish only after the tickets from before the expiry are closed, and their entries applied. The second round then covers their parts.
[WRONG-401](WRONG-401.md) repairs the files that are late already, and those of a leader of v0.4.

**Option not taken.** Outdating the tickets, as a `DELETE` does, would rebuild a large insert at each expiry, possibly for ever.

**Cost.** `is_done` of an expiry waits for running inserts, and for up to a minute for a ticket whose writer has died. **Test.** `TestExpiryFinishesAfterTheInsertsThatPrecedeIt`.
