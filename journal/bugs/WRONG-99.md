# WRONG-99: reads after ATTACH PARTITION lacked rows that waited for salvage

**Found by** an independent check of histories with forced restores. Two unmarked reads during or just after `ATTACH PARTITION` lacked rows from `salvage/`. One had two of an insert's three partitions.
On a cluster of 2fafad6, each of 10 reads that directly followed an attach lacked rows. With the fix, none did.

**Cause.** The rows of a detached partition are replayed only after the attach is logged. Nothing ordered a read after that replay.

**Fix.** A replica records the files that its salvage defers. Once its log has attached the partition of one, it gives no confirmed read until the replayed rows are readable there.
A wait in `ATTACH PARTITION` alone was rejected, because it does not cover a concurrent read.

**Cost.** Such a read waits for up to 1 s on each replica, and gets the retryable code 369 while the salvage lasts or fails. Other DDL delays it only until the replica's log and catalog have the same version.

**After a restart** the records were gone, as an independent test of the fix found. A replica now also records each file that it finds at its start or receives from a peer.
Such a file delays reads if an attach of its partition can have followed its rows. [HANG-43](HANG-43.md) exempts reads of other partitions.

**Left.** A replica cannot wait for a file that it does not know: it had no copy before the attach, or has only just abandoned the file's branch. Nor can its leader tell, because the log has no
record of the file, and its holder can be down. A complete fix needs such a record, and so another log format. That was not tried. The rows appear when the salvage ends.

**Tests.** `TestReadAfterAttachWaitsForDeferredSalvage` and `TestRestartedReplicaRefusesReadsUntilSalvageAfterAttach` fail without the fix.
`TestExpectedFailureReadAfterAttachLacksSalvageFilesOfPeers` shows a replica without a copy.
