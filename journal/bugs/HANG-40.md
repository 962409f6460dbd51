# HANG-40: a stalled disk blocks its replica after some hundred inserts (partly open)

**Found by** an independent test of disk faults. After 400 inserts, `status` called a follower with a stalled disk unreachable, and advised starting it.
A stalled leader that stays because its followers have no link ([HANG-31](HANG-31.md)) saved 352 inserts. Then inserts failed, and reads on all nodes exceeded a timeout of 5 s.

**Cause.** Before it journals a snapshot, `writeJournal` syncs the directory of the parts while it holds the mutex of the group. Goroutine dumps of a follower and of a leader show that.

**Fix.** A periodic snapshot is encoded, the directory is synced in the background, and only then is the snapshot written. The journal keeps its entries meanwhile, so the order of durable writes is unchanged.
A node whose journal is stalled, and whose report takes over 1.5 s, answers that its disk blocks its replicas. `status` then advises checking the disk.

**Cost.** The encoded snapshot stays in memory during the sync, and takes one more journal write. The report has one more field, within version 6.

**What remains.** That sync was only the first of the calls that block. With the fix, the stalled leader of a new cluster saved 360 inserts. After 18,000 earlier inserts it saved 548, against 104 without it (one run each).
A goroutine profile then shows the journal write waiting in Pebble, which syncs its write-ahead log before it starts the next. These calls hold the mutex too: the renames of parts, reads of the block ID index,
and the syncs for an installed snapshot, a salvage and a detached file. The state machine requires each to finish before its next event. A queue before the journal would need a second index
for the block IDs in it, on which deduplication would depend, and would leave the renames. That was not tried.

**Tests.** `TestReplicaAppliesEntriesDuringDirectorySyncOfSnapshot` and `TestStatusNamesStalledDiskThatBlocksReport` fail without the fix. `TestSnapshotWaitsForDirectorySync` checks the order.
`TestExpectedFailureRenameHoldsMutexOfReplica` shows one remaining call, by its stack.

**Review.** An independent check saw `TestReplicaAppliesEntriesDuringDirectorySyncOfSnapshot` fail with the sync under the mutex, and found that the new expected failure shows only a cause, where the old one showed a blocked `GetStatus`.
