# OTHER-960: a file of an old disk was held although the table had its rows, detached

**Found by** the external history check, seed 95347, which ended `DEGRADED` with one `salvage-detached` file and no forced restore. Its logs gave the schedule, and a test on real processes then showed the same status. No row was lost or doubled.

**How it showed.** A replica returns on a disk from before a finished `DELETE`. Its files precede an erased condition, so they go to salvage, which removes each once the table has its inserts.
One of their partitions was detached meanwhile, and the others were truncated. That file was held for as long as its partition stayed detached.

**Cause.** Salvage holds a detached share unless the verdict shows that the table's copy is detached too: a visible copy can be a retry, which a drop would remove. Two paths lost that evidence.
The verdict for an insert with a dropped partition reached the classification without its `DetachedPartition`. And a verdict named only one of several detached partitions.

**Fix.** The verdict lists them all, and both paths pass them on. The next review removes the files that are held for this cause. A leader of v0.4 still names only one.

**A wrong guess.** The log's "a file precedes a DELETE whose condition is erased" looked like the cause. It was the wait for the replica's fetches, and had ended after 0.5 s.

**Not shown.** The file was still held 24 s after the last `ATTACH PARTITION`. By reading, a review pauses for 20 times its own duration, up to a minute, and the shard's disks had stalled for 7 s shortly before. That is unchanged.

**Test.** `TestOldDiskHoldsNoFileOfDetachedPartition`, with a case for each path.
