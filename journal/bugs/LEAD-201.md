# LEAD-201: a stalled leader could start an expiry after a change of the TTL

**Found by** a model, by reading. It was not reproduced on real processes.

**Cause.** A leader drops the parts that have expired as a whole, looks for other expired rows, and then proposes an expiry. The proposal did not name the TTL that it had examined.
The suspicion that rows expire by the old TTL was wrong: the entry always has the catalog's present one. But that TTL's whole parts had not been dropped, so their inserts stayed in the table without rows.

**Fix.** A periodic expiry names the table version that the leader has examined. Its plan is empty if the TTL has changed since, and the next check starts again.

**Cost.** None. **Test.** `TestPeriodicExpiryNeedsTheTTLThatTheLeaderHasExamined`.
