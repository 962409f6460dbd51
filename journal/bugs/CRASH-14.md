# CRASH-14: a frozen process resumed, and its replacement exited

**Found by** an independent test of node replacement. The replacement had restarted once around a wipe of the registry, or 17 times. No row was lost.

**Cause.** Neither etcd nor the replacement still listed the frozen process, because a peer passed on only the last predecessor. It superseded what it found in etcd.

**Fix.** A peer passes on the last 64 processes that it has counted as the replica. A process overrules a claim by one of those, and lists it, so that it exits.

**Cost and limits.** Up to 64 IDs for each peer in a report of processes. The fault remains after more restarts than that, or if both peers have restarted too.

**Test.** `TestFrozenProcessDoesNotEndRestartedReplacement`.

**Why the remainder is open.** Once no process and no key knows the frozen process, its messages equal those of a new process that starts on an old copy of the disk,
and that one must prevail. To tell them apart, the counted processes would have to be stored on disk, which has not been tried.
`TestExpectedFailureFrozenProcessEndsReplacementAfterRestartOfPeers` shows it.
