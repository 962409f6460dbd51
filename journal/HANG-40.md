# HANG-40: a stalled disk blocks its replica after some hundred inserts (open)

**Found by** an independent test of disk faults. After 400 inserts, `status` called a follower with a stalled disk unreachable, and advised starting it.
A stalled leader that stays because its followers have no link ([HANG-31](HANG-31.md)) saved 352 inserts. Then inserts failed, and reads on all nodes exceeded a timeout of 5 s.

**Cause.** Before it journals a snapshot, `writeJournal` syncs the directory of the parts while it holds the mutex of the group. A goroutine dump of the follower shows that. For the leader it is inferred from the insert count.

**State.** No fix was attempted. That sync must precede the snapshot on the disk, so moving it out of the mutex changes the order of durable writes and needs the crash tests.

**Test.** `TestExpectedFailureStalledDiskBlocksStatus` covers the follower.
