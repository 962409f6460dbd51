# WRONG-450: a finished DELETE that a second forced catalog brings back skips merged files

**Found by** the model that fixed [WRONG-200](WRONG-200.md), by reading, and then shown on real processes. **Open.**

**How it shows.** A `DELETE` finishes. A replica returns on a disk from before it, and `--abandon-ddl` gives the delete up. That replica merges its old files. `--abandon-ddl --keep-catalog` then brings the delete back.
The merged files keep the rows. Before finalization, an unfinished delete does the same without an old disk.

**Cause.** That of WRONG-200. The end of a delete erases its condition, so it cannot be applied again.

**Now.** The second command, and its dry run, name each such delete and ask to repeat it. That removes the rows.

**Options.** The forced entry could reissue the finished deletes too. Replicas would then refuse the merged files, as they refuse any that precedes an erased condition. The table would be unreadable until
`--void-missing` and `salvage replay`, and the operator would still have to repeat the delete. The entry would also need the list of deletes that the abandoned copies lacked, across an interrupted restore. It was not built.

**Test.** `TestExpectedFailureReinstatedFinishedDeleteSkipsMergedParts`.
