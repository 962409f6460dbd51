# LEAD-23: a schedule waits for a second assumed loss

**Found by** the simulator, with seed 990015314 on c3a264b.

**Symptom.** Shard 2 takes no insert after the faults end. Its registry is stale, r2 is unverified, and r3 has an empty journal. The shard waits for r3,
while the simulated operator keeps naming only r1.

**Open.** It is not traced whether the wait or the simulated operator is wrong. The seed passes on 2fafad6, whose simulator has other events.

**Test.** `TestExpectedFailureScheduleWaitsForSecondAssumedLoss`.
