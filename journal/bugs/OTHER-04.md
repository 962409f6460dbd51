# A slow registry allowed stale reads

**Found by** the history check (`TestPromisesHoldUnderFaults`, TEST-02), and an independent test of the documented limits.

**Symptom.** With 1.3 kB/s from a healthy etcd, or on an overloaded node, a default read returned 10 of 150 rows, marked stale.

**Cause.** Any error of one read of the registry, or a duration over 2 s, counted as an outage. Commit 8ba2efa narrowed the promise to match.

**Fix.** etcd is unreachable only if every member has refused reads for 20 ticks of 100 ms, or has sent no byte for 50. Ticks are counted, so an overloaded node concludes later.
A check without a conclusion allows no stale read. The promise is restored.

Commit 4651145 waited for gRPC to give up a silent connection, and refused reads for 18 s meanwhile. Counting bytes lets the read wait and then succeed.
A member that sends nothing for 5 s cannot be told from an absent one.

**Cost.** In one run with a replica or two down, the first read took 3.5 s with all members killed, 5.8 to 6.5 s with all or two paused, and 8.7 s with two of three killed.
Later reads took 1.0 s with paused members, and at most 25 ms with killed ones. None failed.

**Tests.** `TestSlowRegistryAllowsNoStaleRead` fails without the fix. `TestOnlyLastingRefusalOrSilenceIsAnOutage` covers the new check.
