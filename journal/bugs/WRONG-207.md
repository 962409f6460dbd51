# WRONG-207: an old disk replayed a discarded insert

**Found by** a model that wrote none of the code, by reading ([the check of recovery](../check-recovery.md)).

**Cause.** A discard is recorded on the three disks of its time. Salvage was content with the list of one peer, whose disk could be new.

**Fix.** Before it can write, salvage needs the lists of both peers. And each process of a shard that has given up rows copies its peers' lists, so a discard outlives the replacement of every disk.
Waiting alone would have missed two disks that are replaced in turn.

**Left.** Salvage does not wait for a replica that `--assume-lost` has given up, until the log shows that it has rejoined. After `--from-parts`, reads wait for the salvage, so they would wait for that replica too.

| Rejected | Because |
| --- | --- |
| Holding the files while a peer is down | Provable rows would then need an operator. |
| Adding the copies to the replica's own keys | A held file with the same name would be given up, and not listed as `reappeared`. |

**Cost.** Salvaged rows return only once a replica that is down has started, if necessary on an empty disk. Two calls for each such table at a start.

**Tests.** `TestOldDiskWaitsForOnlyRecordOfDiscard`, `TestDiscardOutlivesDisksThatHaveRunIt`.
