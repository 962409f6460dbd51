# WRONG-52: full disks end the window of a large insert

**Found by** an independent test of the core. An insert without a token needs temporary files, and full disks refuse its retries for a whole window. The next retry is doubled.

**Cause.** The refusal precedes any request to the leader, whose clock keeps running. The fix of LOSS-12 added that clock.

**Fix.** A duplicate needs no file. After a failed write, an insert with a time window discards its rows but hashes the rest of its input, and is looked up.
A retry succeeds, and a new insert gets the error of the write. A retry that has to write a dropped partition again logs its refusal as in [WRONG-53](WRONG-53.md).

Stopping the clock was not chosen: smaller inserts are still possible, and a new, equal one would be discarded ([LOSS-44](LOSS-44.md)).

**Cost.** A new insert without a token is refused at the end of its input instead of at the first failed write.

**Test.** `TestLargeRetryNeedsNoTemporaryFiles` fails without the fix.
