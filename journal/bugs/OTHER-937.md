# OTHER-937: after a forced restore, a returning replica keeps unmerged files

**Open, and not traced.** Found by the simulator, with the growth seed 8400601572, in one of 200,250 new schedules. It fails at 2a0647d9 too.

**How it shows.** A replica returns from the branch that `--assume-lost` has given up. A minute later it reports that it is in sync, without a gap.
But it has ten files where the manifest has three parts, and some of their ranges overlap. No check of rows had failed until then. It was not seen on real processes.

**Test.** `TestExpectedFailureReplicaKeepsUnmergedFilesAfterFork`.
