# LOSS-200: a void kept a merged file that lacked an insert of its range

**Found by** a model that wrote none of the code, in the simulator (`TestDeleteSchedules`, seed 3400550670). A salvage replay was acknowledged with one partition unlogged. That was fixed for extracted files,
and a design review then showed the same fault for merged ones.

**Cause.** An abandoned branch had let an insert expire, and had merged its neighbors. The adopted history still expected that insert, within a part that was then lost. `FindLosses` took the merged file as a survivor
of its whole range. The record of the insert stayed live, so its retry was acknowledged as a duplicate, without rows.

**Fix.** A merged file from before the last forced epoch is no survivor. The void hands it to salvage, which checks each insert.

**Options.** Reading the insert records of each candidate would keep most such files, but the void is planned from file names alone, and replicas would need a new call.

**Cost.** After a forced restore, `--void-missing` can count rows as lost that salvage then returns or holds.

**Left.** A void of an earlier release has not recorded whether its survivor had a gap. It did report the missing rows as lost. A retry of such an insert with its token stays a duplicate for the deduplication window.

**Tests.** The scenarios `abandoned-merge-lacks-insert` and `extracted-file-lacks-insert`, each with a mutation. The second fails only without both rules, because this one also covers extracted files.

This rule also covers `abandoned-merge-within-lost-part`, so that scenario fails only without both it and `overlapsTombstone`. The latter is not redundant: `voided-merge-within-lost-part` needs it without a forced restore.
