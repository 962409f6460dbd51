# HANG-305: after one failed read, sync or open, no delete of the table finishes

**Found by** a model that wrote none of the code, as a tester, on real processes by a recorded history, and with a low limit of open files. **Open.**

**How it shows.** Reads of a pack get `EIO` during a merge, or one replica has no free descriptor for 6 s. Afterwards no `DELETE` reaches `is_done`, that replica keeps a file with the deleted rows, and `status` is `HEALTHY`.

**Cause.** A file stays in `parts/` outside the inventory. `publishFiles` returns after a failed sync of the directory, and `PrepareDetach` only logs a failed unpacking. Nothing removes that file, and `waitForReplacedFiles` waits for its removal.

**Options, not built.** Retry the publication or the detach, or reconcile the directory with the inventory while the replica runs.

**Test.** `TestExpectedFailureFailedSyncBlocksDeletes`. The unreadable pack has no test.
