# CRASH-819: on a very small disk, the journal had no space for a flush

**Found by** a model that wrote none of the code, as a tester, on real processes. v0.4 has the bug.

**How it showed.** On a disk of 100 MiB, fetches stopped at 10 MiB free, and further inserts ended the node with "a flush or compaction failed". It started again, and no row was lost.

**Cause.** The journal's reserve was a tenth of the disk, which is less than its logs and one flush.

**Fix.** It is at least 32 MiB, or a third of a disk below 96 MiB.

**Test.** `TestJournalOfSmallDiskHasSpaceForFlush` has the sizes. The script of the tester showed the effect.
