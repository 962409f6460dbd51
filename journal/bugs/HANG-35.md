# HANG-35: a candidate that received no votes starved the only replica that could win

**Found by** the enumeration of faults for [HANG-33](HANG-33.md), in the simulator only. r1 has a stalled disk, receives only from r3 and sends only to r2. r3 lacks etcd. r2 and r3 reach each other, but had no leader after 45 s.

**Cause.** r1 repeated its pre-vote at every tick, because no answer arrived. Each one ended or postponed the campaign of r2, which has a worse rank.

**Fix.** A candidate asks only the replicas whose heartbeats it receives. It already waited for no other.

**Failed attempt.** A candidate that waits for etcd refuses pre-votes, which looked like a second cause. Letting it vote changed none of the 3,534 outcomes, so that was dropped. The remaining failures were [HANG-34](HANG-34.md).

**Cost.** A replica that has just started is not asked until its first heartbeat has arrived.

**Tests.** The scenario `candidate-receives-no-votes`, with a mutation, and `TestStallCombinations -all-stall-combinations`.
