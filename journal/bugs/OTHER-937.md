# OTHER-937: after a forced restore, a returning replica keeps an unused file

**Open, and not traced.** Found by the simulator, with the growth seed 8400601572, in one of 200,250 new schedules. It fails at 2a0647d9 too.

**How it shows.** A replica returns from the branch that `--assume-lost` has given up. It merges three parts, removes them, and then gets the same three again.
A minute later it reports that it is in sync, and still has the merged file beside them. No check of rows had failed until then. It was not seen on real processes.

**Test.** `TestExpectedFailureReplicaKeepsUnusedFileAfterFork`.
