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

**Files that are staged after the void.** The verdict says which blocks have a record from before the void, and the writer names the file after one of those. The existing rule then holds it.
Writers and leaders of v0.4 still choose the first ID, and a replica without that record cannot apply the rule. A writer that gives up removes its staged files, while it still has their source.

**Cost.** A crash in the void's epoch can hold the refused inserts that were staged then, in the partitions with voided rows.

**Tests.** The scenarios `last-copy-follows-unlogged-block` and `last-copy-is-staged-after-void`, and the mutations `staged-before-void-is-held` and `staged-name-shows-void`.
The second scenario replaces an expected failure that had chosen the name itself, instead of running a writer.
