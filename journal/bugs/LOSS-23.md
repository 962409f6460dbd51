# LOSS-23: salvage hid saved rows, and left detached ones on one disk

**Found by** an independent test of the documented limits. After a forced fork, an insert whose token was reused lay in `detached/` while the cluster was `HEALTHY`. Rows of a
detached partition waited on one disk, whose loss left half of an insert.

**Cause.** Nothing reported the files that salvage had set aside. A partition is detached up to a block number, so no entry can add detached rows to it.

**Fix.** `status` is `DEGRADED` while `detached/` has a file that can hold saved rows which the table lacks. A conflicting insert is not replayed under another ID,
because the other one can be its corrected repeat. A client that corrects an insert and one that reuses a token for other rows send the same requests,
and no disk records which was meant. A replay doubles the rows of the first. The test also runs the runbook's steps, which return exactly the absent rows.

Files of detached partitions are copied to the peers' `salvage/`. A salvage is complete only when one peer has them, and they are offered again every 5 s, which reaches an absent or
replaced disk. After the attach, each replica offers its copy, and the block IDs make the rows count once.

**Cost.** Three copies of those files, and a new peer method. A conflict needs an operator, and its file stays on the disks that had it.

**Tests.** `TestSalvageKeepsAndReportsRowsThatItCannotDecide`, and `TestSalvageKeepsDetachedRowsUntilAttach`, which now erases the holder.
