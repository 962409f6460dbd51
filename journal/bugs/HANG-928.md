# HANG-928: an archive that does not fit blocks the drops that would free the disks

**Open.** Found by a model that wrote none of the code, in a check of [HANG-980](HANG-980.md) on real processes.

**How it shows.** A view keeps a quarter of the rows of its source, and its next archive has 47 MB. On disks that refuse inserts, every drop of recent rows of the source gets code 242, and so does `DROP VIEW`.

**Cause.** Those rows exist only in the source until the archive has stored them. It can use half of the reserve of merges, which is 192 MiB on a large disk, and it covers all partitions.

**Not built.** An archive of one partition would need a boundary for each partition in the catalog, the readers and the backups.

**Remedy.** A partition without inserts since the last archive is dropped without one, and so is one of another table.

**Test.** `TestExpectedFailureLargeArchiveBlocksDropOnFullDisks`.
