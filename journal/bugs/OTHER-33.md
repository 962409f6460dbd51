# OTHER-33: an idle node kept running although each fsync failed

**Found by** a test of disk faults. With `EIO` for every fsync, an idle node was still running after 25 s. The documents say that it exits.

**Cause.** Its only fsync is that of the periodic disk probe, whose error was only reported.

**Fix.** `EIO` in that sync stops the node. A lack of space does not. A failed sync of a new file in a table's directories still fails only its insert, fetch, merge or probe, because nothing uses that file.

**Cost.** Such a node no longer serves reads.

**Test.** `TestOnlyIOErrorInSyncOfProbeStopsNode` fails without the fix.
