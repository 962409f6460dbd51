# OTHER-27: with one cut link, `status` called a writable shard read-only

**Found by** an independent test of link faults. All six nodes saved inserts, but the one without a link to a leader reported `CRITICAL`, "there is no leader", and advised a restore.

**Cause.** A shard counts as writable only by its leader's own report, which was requested only directly.

**Fix.** The report of a node that does not answer is requested through the other replicas of its shard. If it arrives, the status uses it, and names the link as a `DEGRADED` problem.
To trust the followers instead would hide the refusals that only the leader knows, such as the part limit.

**Cost.** A peer method, within version 5. A node that keeps its links but is too slow to report delays the status by up to 4 s instead of 2 s. A frozen node does not, because
a relay without a link refuses at once. A status names only the links of the node that answers it.

**Test.** `TestStatusWithoutLinkToLeader`, whose second case shows `CRITICAL` if no relay has a link.
