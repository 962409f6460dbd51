# HANG-16: a slow recovering replica caused repeated elections

**Found by** an independent test of the core. An empty node with a slow disk or link caused 11 to 30 epochs in 25 s, and often did not rejoin.

**Cause.** The leader ended its epoch to admit the replica. The election succeeded without the late vote or promise and reset its timeouts, so the next one missed it too.

**Fix.** Such an election waits up to 2.4 s for the vote, and the delay between attempts doubles from 2 to 64 s. That alone left the slow disk outside, with 2 epochs in 25 s.
A replica whose recovering state is durable therefore sends its promise before the sync. It is no voter, the epoch admits only that process, and its first acknowledgement follows the sync.
A crash in between leaves it recovering, as if its disk had been erased again. A candidate, and a replica that lists its files for `--from-parts`, still sync first.
A longer wait for the promise was rejected, because the shard takes no inserts meanwhile.

**Cost.** An attempt for a replica that answers appends but sends no vote interrupts the shard for 2.4 s instead of 0.3 s.

**Tests.** The scenarios `recovery-over-slow-link`, `recovery-on-slow-disk` and `recovery-without-votes`, each with a mutation.
