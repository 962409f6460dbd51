# HANG-02: a leader with a stalled, full or unreadable disk stayed the leader

**Found by** independent tests of the core and of client histories. With a stalled `fsync`, one DDL statement stopped all inserts and reads. With a full disk,
the healthy replicas reached 6,002 parts and expired nothing. With EIO from the block ID index, every retry got code 242. `status` named none of it.

**Cause.** The leader uses its own catalog, files and index, and no handover rule looked at its disk.

**Fix.** Each replica reports its worst impairment of the last 30 s, and the version of its table (`replication/impairment.go`). The rule observes the effect,
such as a missing part that has not arrived for 5 s, and not the errno, so it covers a full, read-only or hanging file system alike. A leader hands over once a verified
follower has been strictly less impaired for 5 s. The preferred replica gets the leadership back only if it is not more impaired. `status` names a stalled or unreadable journal.

Ending the process on a failed read was rejected: the node still serves as a follower. A plain timeout of the impairment was rejected for the index, which followers
rarely read, so that three bad disks would take turns. The failed read is repeated every 5 s instead.

After the fix, the healthy replicas of both full-disk reproductions have as many parts as in their controls: 1,243 and 1,249.

**Cost.** The handover takes 5 to 10 s, and its election waits another 2 s for a stalled replica. A leader that fetches one large part for over 10 s hands over too.
A stalled leader stays if it lacks two better followers, because it still confirms reads. [HANG-33](HANG-33.md) is the exception. A stall causes a handover only once the group writes; `status` [shows it earlier](OTHER-28.md).

**Tests.** The scenarios `leader-cannot-*`, each with a mutation, and `TestLeaderWithStalledDiskHandsOverAndReportsIt`. Against alternation: `all-disks-slow`,
`all-disks-full`, `all-indexes-unreadable`, `disks-stall-in-turn`, `two-journals-stalled` and `successor-never-campaigns`.
