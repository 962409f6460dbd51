# CRASH-730: a node panics if its journal rotates while no file descriptor is free

**Found by** the model that fixed [HANG-305](HANG-305.md), on real processes, with a limit of 3 open files for 3 s at a time beside inserts and deletes.

**How it shows.** The node ends with `fatal error: sync: unlock of unlocked mutex`, in Pebble's `rotateWAL`. No row was lost.

**Cause.** Pebble panics if it cannot open its next write-ahead log. A flush that cannot open its table also stops the node.

**Fix.** The file system of the journal repeats a call that lacks a descriptor, for up to a minute. Spare descriptors would not do: any other goroutine can take one between its release and the open.

**Cost.** The journal stalls meanwhile. A shortage of over a minute still ends the node in that way.

**Test.** `TestJournalWaitsForDescriptor`.

**Result.** One of four runs of 30 s ended in the panic before the fix, and none of 16 after it.
