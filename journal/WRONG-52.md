# WRONG-52: full disks end the window of a large insert (open)

**Found by** an independent test of the core. An insert without a token needs temporary files, and full disks refuse its retries for a whole window. The next retry is doubled.

**Cause.** The refusal precedes any request to the leader, whose clock keeps running. The fix of LOSS-12 added that clock.

No fix was attempted.

**Test.** None.
