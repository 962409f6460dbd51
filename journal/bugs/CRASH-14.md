# CRASH-14: a frozen process resumed, and its replacement exited

**Found by** an independent test of node replacement. The replacement had restarted once around a wipe of the registry, or 17 times. No row was lost.

**Cause.** Neither etcd nor the replacement still listed the frozen process, because a peer passed on only the last predecessor. It superseded what it found in etcd.

**Fix.** A peer passes on the last 64 processes that it has counted as the replica. A process overrules a claim by one of those, and lists it, so that it exits.

**Cost and limits.** Up to 64 IDs for each peer in a report of processes. The fault remains after more restarts than that.

**Test.** `TestFrozenProcessDoesNotEndRestartedReplacement`.

**After a restart of both peers** the fault remained, because they kept that list only in memory. [LOSS-202](LOSS-202.md) stores it.
