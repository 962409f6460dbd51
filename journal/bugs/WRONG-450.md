# WRONG-450: a finished DELETE that a second forced catalog brought back skipped merged files

**Found by** the model that fixed [WRONG-200](WRONG-200.md), by reading, and then shown on real processes.

**How it showed.** A `DELETE` finishes. A replica returns on a disk from before it, and `--abandon-ddl` gives the delete up. That replica merges its old files. `--abandon-ddl --keep-catalog` then brings the delete back.
The merged files kept the rows, and the command only named the delete.

**Cause.** That of WRONG-200. The end of a delete erases its condition, so it cannot be applied again.

**Fix.** A node that gives up its copy of the catalog reports the first finished `DELETE` of each table that this copy lacked. The forced entry *reopens* the deletes from that one on: they are unfinished and reissued.
A file of the kept history needs only a new name. One of an abandoned generation with an earlier insert gets the condition, if a backup has kept it, and otherwise goes to salvage like any file that precedes an erased condition.
Reads are refused until the operator voids the missing rows and replays the file. If a replica still has an insert without the deleted rows, the replay skips it. Otherwise it returns them, and the operator repeats the `DELETE`, as the commands say.
Which one happens depends on whether that replica has fetched the merged parts in time. The test forces each case, and requires its exact rows before any further `DELETE`.

| Rejected | Because |
| --- | --- |
| Distrust every file of an abandoned generation, without a stored field | A table with any earlier `DELETE` would become unreadable, although that generation usually had it. |
| Reissue them and leave them finished | `FinishedVersion` is one boundary. It would pass the deletes that are still unfinished, and erase their conditions. |

**Cost.** The fields `reopened_deletes` and `is_reopened` of cluster format version 5. The affected shards refuse reads until two further commands have run.

**Without the abandoned copy.** That list is in the memory of the command, which can die before its forced entry, and the copy can be lost. So each forced entry first asks the leaders of the tables with a `DELETE`
for the definition that they have logged. If its generation is not in the catalog, its state of deletes tells which ones that generation lacked, and those are reopened.
A file beside the replaced copy was rejected, because it would not survive the loss of that disk. The question delays the command by 0.7 s or more if such a shard has no leader.

**Left.** A definition has only the version of its last finished delete. If the abandoned generation has finished one of its own, that hides the earlier ones, and the command only names the table.
Reopening all of them was rejected: that delete has renamed every file, so the whole table would go to salvage, although such a generation usually had them all.
A shard without a leader is not asked, and neither is any if no entry has to be forced. Before finalization the command only names the delete, as it does for all but a table's last 1,000 finished ones.

**Tests.** `TestReinstatedFinishedDeleteHoldsMergedParts`, `TestReinstatedDeleteIsFoundWithoutAbandonedCatalog`, `TestReopenKeepsFinishedVersionBelowPendingDeletes`. `TestExpectedFailureReinstatedDeleteNeedsAbandonedCatalog` shows what is left. The simulator does not model it.
