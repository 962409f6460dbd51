# LOSS-203: a DELETE in a test cluster applied to later restores of the original backups

**Found by** a model that wrote none of the code, by reading the manual, which asked for `read_only` in a test cluster.

**Cause.** A record named no cluster, so a restored table with the backup's name counted as its successor everywhere.

**Fix.** That of [LOSS-303](LOSS-303.md). The cluster of the backup ignores the others, also in the records of 81409328. A third cluster cannot tell a test from a successor, and is refused until `apply_deletes_of_clusters` says which.
Making foreign backups read-only by default was rejected: after a disaster, the erasures of the new cluster would be recorded nowhere. [The design](../delete-records.md) has the options.

**Cost.** One more setting in a restore that follows deletes in other clusters.

**Test.** `TestDeleteRecordsOfThreeClusters/histories`.
