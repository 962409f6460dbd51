# Every file has an owner

**Problem.** A failed rename, sync or unlink was logged, and its file stayed where nothing knew of it. Deletes then waited for it for ever, or finished beside it ([HANG-305](bugs/HANG-305.md)).

**Decision.** A file belongs to the inventory, to the call that writes or publishes it, to the queue of retired files, or to the failed cleanups of `partstore/cleanups.go`.

| Failed step | Owner afterwards |
| --- | --- |
| The move to `detached/`, the deletion of a part, or any unlink in `tmp/` | The failed cleanups, which are repeated every second, and which the end of a delete waits for. A new file of that name cancels one. |
| The rename of a new part | The publication deletes it. The other files of its batch go on. |
| The sync after that rename | The publication repeats it, and then adds the files to the inventory. |
| Unpacking | Each part is either packed or an ordinary file. The pack changes only after a sync of those files. |
| An activation or a salvage, for lack of a descriptor | The queue of disk calls repeats it, and counts as stalled after 5 s. Any other error stops the node, as before. |

**Options, judged by reading.**

- A periodic comparison of the directory with the inventory would also catch unknown leaks. But a file outside the inventory is usually on its way in or out, so the comparison needs the same ownership, and then lists 100,000 names.
- Undoing a publication after a failed sync is unsafe: the name can have existed before, and a file that returns from `detached/` can be the only copy.
- Publishing in the background would free the merge worker. But a delete could then finish before a file with its rows enters the inventory. The blocked merge or fetch is what it waits for.

**Wrong guess.** The first version gave up a pack at its first read error. `TestLivePartsSurviveFailedChanges` showed that one transient error in a compaction then costs a fetch of every part, so it takes two in a row.

**On real processes.** One replica got windows of 2 to 3 s with failed opens, reads, stats, listings, links or unlinks, beside 20 inserts a second and a delete before each window. In six runs of 45 to 70 s, two of them
only without descriptors, every delete finished, the rows were exact, no stray file stayed, and the health returned. One run found [CRASH-730](bugs/CRASH-730.md). Two more had failed renames too, at which an activation stops the node.
Failed reads left up to 2,800 `broken` files in `detached/`, which only an operator removes.

**Cost.** While the sync of a directory fails, it occupies the merge workers of that table's merges.
