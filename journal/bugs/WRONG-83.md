# WRONG-83: a partial retry that nearly full disks refused was doubled

**Found by** an independent test of the fix of [LOSS-44](LOSS-44.md), which caused it. An insert without a token had lost one of two partitions to a drop. Its retries got
code 285 for a whole window, because the disks had space for a small file but not for the part. The next retry doubled the other partition.

**Cause.** The clock no longer stopped, and only an insert with temporary files logged that refusal. A retry that timed out in its node's queue, with code 202, logged none either.

**Fix.** Both log their refusal as in [WRONG-53](WRONG-53.md), so the retry after the window gets code 117. A timed-out retry whose rows are all saved succeeds.

**Cost.** An insert with a time window that times out takes a lookup of at most 2 s. The error of a partial retry waits for its report, for at most 5 s.

**Test.** `TestRefusalOfBufferedPartialRetryIsReported` fails for both codes without the fix.
