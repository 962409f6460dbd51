# HANG-305: after one failed read, sync or open, no delete of the table finishes

**Found by** a model that wrote none of the code, as a tester, on real processes by a recorded history, and with a low limit of open files.

**How it shows.** Reads of a pack get `EIO` during a merge, or one replica has no free descriptor for 6 s. Afterwards no `DELETE` reaches `is_done`, that replica keeps a file with the deleted rows, and `status` is `HEALTHY`.

**Cause.** A file stays in `parts/` outside the inventory. `publishFiles` returns after a failed sync of the directory, and `PrepareDetach` only logs a failed unpacking. Nothing removes that file, and `waitForReplacedFiles` waits for its removal.

**Fix.** [Every file has an owner](../file-ownership.md), which repeats a failed step. A pack that stays unreadable is detached as a whole.
The same mistake left temporary files with deleted rows after a failed rename or unlink. The wait of a delete also took a failed listing of `parts/` for an empty directory, and so did the evidence of a restore.

**Tests.** `TestDirectoryConvergesAfterFailedFileCalls`, `TestFileIsDeletedAfterFailedSyncOfItsName`, `TestFailingDeletionLowersHealthUntilItSucceeds` and `TestUnreadablePackIsDetachedAndReplaced`.
Without the fix, the first fails for renames and unlinks. For the other kinds of call a later fetch or merge happens to reuse the name, which the second and the last test rule out.
