# LOSS-925: the incremental backup of a clone took a file with the deletes of its original

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** Each cluster had deleted another row of one part. The clone's backup, based on the original's, restored the wrong row.

**Cause.** A part is identified by the count of its deleted rows and the version of the delete, which are unique only within one cluster.

**Fix.** A base of another cluster, or of v0.4, supplies only files with an equal checksum. A first version excluded only parts with deleted rows, and a second tester showed that columns were swapped in the same way. Before finalization a backup names no cluster, so it cannot tell.

**Left on disks.** Such a backup cannot be told from a correct one. The changelog says to replace it.

**Test.** `TestCloneKeepsItsDeletesApart`.
