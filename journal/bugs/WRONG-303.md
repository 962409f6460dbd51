# WRONG-303: the rows of a refused REPLACE PARTITION appeared later

**Found by** two models that wrote none of the code: one by a design review, one by a test on real processes. A `DETACH PARTITION` during the copy made the statement fail with code 242.
After `ATTACH PARTITION` and a replacement of another partition, the table showed the rows that some shards had copied.

**Cause.** The detach covered the hidden copy. The cancellation was a drop, which spares detached rows. `Replacements.Shown` is one range of versions, which is right only if each canceled copy is gone.
The simulator's oracle modeled the cancellation as the same plain drop.

**Fix.** A detached copy is attached before its drop, in the same entry. The oracle now expects that a cancellation leaves no row.

- A replacement that finishes also ends the other pending ones of its partition. Their detached copies stayed in the same way, and are attached too.
- Only the first node canceled the replacement of a node that had died. If that was the first node itself, the copy stayed. Now each node of shard 1 does.
- The replay of the catalog finds the copies that v0.4 has left, as `Table.CanceledCopies`. The nodes of shard 1 drop them, and log that. Both use operations that v0.4 knows, so they need no finalization.

**Options.** Splitting `Shown` at each cancellation needs no attach, but keeps the files, and each cancellation would enlarge every later definition.

**Cost.** One more table version for a cancellation after a detach.

**Left.** A table that was restored or copied from one that showed such rows has them, and its catalog has no record of their origin.

**Tests.** `TestUnfinishedReplacementLeavesNoDetachedCopy`, `TestCanceledCopyOfEarlierReleaseIsDropped`, the scenario `detached-copy-is-canceled` with its mutation, and `TestReplacePartition/interruption`, which now kills the first node.
