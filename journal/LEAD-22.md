# LEAD-22: a simulated shard waits for a second assumed loss (open)

**Found by** 200,000 schedules from seed 970,000,000 on efe0e6d. Seed 970038707 ends with "no insert succeeds", after many wipes, rollbacks and lost disks.

**What the trace shows.** The simulated operator repeats `--assume-lost r1`. The replicas refuse, because they take the disk of r2 for an empty, replaced or old one, and say so.
No safety check fails. Whether they or `chooseFlags` misjudge that disk is not traced.

**Test.** `TestExpectedFailureScheduleWaitsForSecondAssumedLoss`. A change of the protocol can shift the seed, and then needs a directed scenario in its place.
