# HANG-981: one full replica blocks the drop that would free it

**Open.** Found by a model that wrote none of the code, on real processes.

**How it shows.** One replica has a smaller disk, and has stopped fetching at the reserve of its journal. The drop of a partition of a view's source that has one row since the last archive gets code 242 after 25 s, each time.

**Cause.** The drop needs an archive, which waits until every replica holds every insert. This is [HANG-203](HANG-203.md) with a replica that is up.

| Not built | Why |
| --- | --- |
| An archive on two replicas | It has counted a batch twice after a forced restore. |
| The third replica need only have logged the inserts | A fork to it would keep their block IDs, so it may be safe. But its stale reads of the target could lose rows that they had derived before, and the history check has no fault that would exercise it. |

**Remedy.** A partition without such rows, or one of another table, is dropped without an archive. The replica then catches up.

**Test.** `TestExpectedFailureFullReplicaBlocksDropFromSourceOfView`, which also requires the drop once the disk has space.
