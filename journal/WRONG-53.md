# WRONG-53: an outage of the source ends the window of INSERT ... SELECT (open)

**Found by** an independent test of the core. A shard that `INSERT ... SELECT` reads is down for a whole window. The next retry without a token is doubled.

**Cause.** As in [WRONG-52](WRONG-52.md).

No fix was attempted.

**Test.** None.
