# LOSS-212: a staged last copy was deleted after a void

**Found by** a model that wrote none of the code, by reading ([the check of recovery](../check-recovery.md)).

**Cause.** The name of a staged file has only its first block ID. After a void, the file was kept only if that ID had a record. A refused replay can begin with an
insert that was never logged, and continue with the last copy of a voided one.

**Fix.** The inventory notes which staged files it has when it first sees a void. In a partition with voided rows, those are held as `unlogged`.

| Rejected | Because |
| --- | --- |
| Holding every refused file of the void's epoch | An epoch can last for months, and each refused insert would need an operator. |
| The last ticket in the void's entry | A stored field, for the same result except after a restart |
| Reading every block ID of the file | Reconciliation performs no I/O on parts, and runs under the replica's mutex. |

**Limit.** A replay that is staged after the void is still judged by its first ID. Its source stays on disk until the replay commits, so a loss needs that disk too.

**Cost.** A crash in the void's epoch can hold the refused inserts that were staged then, in the partitions with voided rows.

**Test.** The scenario `last-copy-follows-unlogged-block`, and the mutation `staged-before-void-is-held`.
