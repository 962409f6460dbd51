# LOSS-28: a transient EIO set the intact last copy aside for ever

**Found by** an independent test of read errors. The file passed `lodestone inspect`, while `restore` said that no replica had its rows.

**Cause.** A read error moves a part to `detached/` as `broken`, so that it is fetched. Nothing read it again. Salvage did the same.

**Fix.** When a peer cannot supply missing rows, and before a restore counts losses, a replica verifies its `broken` files of those rows, and moves the intact ones back.
Salvage leaves an unreadable file in place, reports the error, and tries again.

**Cost.** A file with damaged bytes is read once more by each process, and an unreadable one at each failed fetch. One unreadable file holds up its replica's salvage.

**Tests.** `TestLastCopyReturnsAfterTransientReadError`, `TestSalvageIsRepeatedAfterFailedRead`.
