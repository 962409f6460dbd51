# HANG-932: a second campaign on slow disks left its voter too little time

**Found by** the simulator, with seeds 990002 and 6300001 of the scenario `unmeasured-slow-disks`.

**How it showed.** The leader crashes, and each sync of the other two replicas begins to take 1.5 s. No replica accepted writes after 13 s. No row was at risk.

**Cause.** One timeout covers the candidate's promise and then the voters'. The first campaigns of `r2` and `r3` time out after 2 s, as designed.
If `r3` sends its `Prepare` just before its timeout, `r2` is still syncing that promise when its own second campaign starts. Its own promise then takes 2.7 s of the 4 s.
The remaining 1.3 s are less than the sync of `r3`, so a fourth campaign was needed.

**Fix.** After an earlier timeout, the voters get at least `prepareTimeout` (2 s) from the moment at which the candidate's promise is durable. First campaigns are unchanged.

| Option | Failing seeds of the scenario | Result |
| --- | --- | --- |
| No change | 36 of 5,000 | |
| A repeated `Prepare` starts no second sync | 32 of 5,000 | A wrong guess: both known seeds passed, but the fourth campaign remained. Not kept. |
| The voters get at least 2 s | 0 of 20,000 | Kept. With seed 990002, the second campaign of `r2` succeeds 9.2 s after the crash. |

**Cost.** A repeated campaign whose own promise is slow, and whose voter does not answer, ends up to 2 s later.

**Test.** `TestSecondCampaignSucceedsAfterRunningSync` fails with both seeds without the fix. The scenario and its limit are unchanged, and it still detects the mutation `seal-timeout-doubles`.
