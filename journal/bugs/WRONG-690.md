# WRONG-690: a held insert without a copy stopped counting when its replica went down

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-206](WRONG-206.md), and a test on real processes. No release has the mark.

**How it showed.** A replica returned after `--assume-lost` and held six inserts. A disk fault kept its peers from storing their copies, and it was killed.
A read with `select_sequential_consistency = 1`, which had been refused, then answered without those rows, under the same leader. Without a disk fault, the same state lasts as long as the copy.

**Cause.** The leader ignored the held files of an unresponsive replica, and assumed that its peers had copies.

**Fix.** They count as pending until the leader has seen held files on another replica too. The message then asks to start every replica.

| Option | Result |
| --- | --- |
| Always count the last report | After a replay on the peers, reads would stay refused until the replica returns. |
| The replica reports that it has made its copies | The same, if it dies between the copy and the report. |
| The leader remembers that a peer has had held files | Chosen. It needs no new field. |

**Left.** The leader does not compare the files. If the peers held others, and those are resolved, the files of the stopped replica no longer count. `lodestone salvage` then exits with code 2, and names it.

**Test.** `TestHeldInsertWithoutCopyCountsWhileItsReplicaIsDown`, which failed on the previous build.
