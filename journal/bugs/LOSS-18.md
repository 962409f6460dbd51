# LOSS-18: an old disk, an empty disk and a wipe forked a shard without a flag

**Found by** an independent test of the documented limits. Unmarked reads had 10 of 20 rows, and the cluster was `HEALTHY`.

**Cause.** Without an untouched registry, three reports with two voters sufficed. The holders can be the empty disk and an old copy.

**Fix.** That case needs three voters, or `--assume-lost`. `status` names the command. A part file after every journal and the registry is a further sign of an old disk, because
only a committed entry gives a file its position. The oracle no longer accepts a fork beside an empty disk, nor counts a rejoined disk as an old one.

**Cost.** With one empty, replaced or corrupt disk and a damaged registry, a shard waits for an operator unless both other replicas have kept running. A replica
that never joined a new table looks the same, unless its catalog shows that it missed the creation. At least 8 of about 26,500 schedules ended in that wait.
The first journal write of a new table is now synced, which narrows that case (`TestEmptyJournalOfIntactDiskIsSynced`), as does [TEST-04](TEST-04.md#faults-of-the-product).

Tests that expected the automatic recovery now run the command, and require the same rows as before.

**What no rule can fix.** Stop a shard, and copy two disks. In one run, wipe the registry and start the shard. In another, first let those two save an insert or DDL,
and put the copies back. Every disk and key is then equal in both runs. The first must resume without an operator, so the second does too.

Evidence from outside the bytes was considered, and not built. The inode number of a file shows a copy by `cp` or `rsync`, but no snapshot of a volume. It would also stop the documented return to copies of all disks, which erases the coordinators.
A witness in another shard would need a further synchronous write for each insert, and a cluster of one shard has none.

**The wait beside two intact disks is needed.** A check that passed on 9e569eb erases one holder's disk, wipes the registry, and restarts the other holder and a lagging replica.
Take a second run, in which the holder's disk is copied at that point, both holders save a further insert, and the copy is put back. The disks and keys of both runs are equal.
Resuming in the first would lose that insert in the second, and the empty disk is a sign that a harmless restart lacks.

**Tests.** `TestDecide`, `TestEmptyOrOldDiskDoesNotOutvoteHolder/empty`, and the mutations `two-voters-need-flag`, `three-voters-suffice` and `later-file-shows-old-journals`.
`TestExpectedFailureTwoOldDisksAndWipeForkWithoutFlag` shows what remains.
