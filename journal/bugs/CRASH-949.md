# CRASH-949: a finalization through a node of v0.4 ended the rollback

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** The first node of the cluster file still ran v0.4. `lodestone upgrade finalize` exited with 0 and finalized nothing, but v0.4 then refused the directories of the upgraded nodes.

**Cause.** v0.4 checked only for its own version, and asked every node to exclude "the previous release", without saying which.

**Fix.** The request has the version, and a node refuses an older caller. The command fails if the cluster does not end at its own version.

**Test.** `TestFinalizationThroughPreviousReleaseKeepsRollback`.
