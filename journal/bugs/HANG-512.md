# HANG-512: The removal of old backups by age stopped backups and deletes

**Found by** a model that wrote none of the code, on real processes. v0.4 does not have it.

**How it showed.** After the objects older than the last backup were removed, as an expiration rule of a bucket does, `BACKUP` got code 36, and `DELETE` code 341. The `RESTORE` of the last backup then got code 608.

**Cause.** Only the first backup wrote the identity of the destination, so it was its oldest object.

**Fix.** Each backup renews its time. In a directory it only sets the time, because a write would give the identity to the mount point of a volume that was unmounted since the proof.

**Cost.** One request for each table of a backup.

**Test.** `TestRemovalOfObjectsByAge`.
