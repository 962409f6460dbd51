# LOSS-404: the TTL removed rows after SYSTEM STOP MERGES had returned

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** An operator stopped a wrong TTL, and saw all rows. Seconds later they were gone.

**Cause.** Only the leader's search read that flag. The expiry could then wait for an archive, and its plan did not look for a later stop.

**Fix.** The plan refuses an expiry while the catalog has the stop, so the two statements have one order.

**Cost.** None. **Test.** `TestNoExpiryFollowsStopMerges`.
