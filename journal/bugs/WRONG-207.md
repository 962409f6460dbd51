# WRONG-207: an old disk replayed a discarded insert

**Found by** a model that wrote none of the code, by reading ([the check of recovery](../check-recovery.md)).

**Cause.** A discard is recorded on the three disks of its time. Salvage was content with the list of one peer, whose disk could be new.

**Fix.** Before it can write, salvage needs the lists of both peers. And each process of a shard that has given up rows copies its peers' lists, so a discard outlives the replacement of every disk.
Waiting alone would have missed two disks that are replaced in turn.

**A record that no disk has.** Salvage does not wait for a replica that `--assume-lost` has given up, because reads after `--from-parts` would wait for it too. And all three records can be lost.
So a discard now first commits a random marker to the catalog, which the disks store beside its keys. If salvage finds a marker of the catalog in no list, it holds every earlier insert as `reappeared`.
The keys themselves are not in the catalog, because their number has no bound. A discard therefore needs the catalog's quorum, and one that fails after its entry can cause such holds.

**A marker without its keys.** Another such model ran a discard on a new disk before the copy of the held file had arrived. That disk stored the marker alone, and an old disk later replayed the insert.
The marker is now sent in a second request, and a replica stores it only together with the lists of the peers that have run the discard. `TestMarkerOfDiscardIsStoredWithKeysOfAllReplicas` failed before that.

**Left.** A discard before the finalization of cluster format version 5 has no marker, and `--abandon-ddl` can give one up.

| Rejected | Because |
| --- | --- |
| Holding the files while a peer is down | Provable rows would then need an operator. |
| Adding the copies to the replica's own keys | A held file with the same name would be given up, and not listed as `reappeared`. |

**Cost.** Salvaged rows return only once a replica that is down has started, if necessary on an empty disk. Two calls for each such table at a start.

**Tests.** `TestOldDiskWaitsForOnlyRecordOfDiscard`, `TestDiscardOutlivesDisksThatHaveRunIt`, and `TestOldDiskHoldsInsertAfterLostRecordOfDiscard`, which failed on the previous build.
