# HANG-691: once a shard had been forced, an ordinary wipe stopped its sequential reads

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-206](WRONG-206.md), and a test on real processes. No release has the refusal.

**How it showed.** A power loss with a dead node needed `--assume-lost`. The node returned, and the cluster was `HEALTHY`. Later, beside 12 writers without retries, the replicas were cut off
from each other for 0.2 s, the leader was killed, and the registry was wiped. The shard restored itself and had every saved row. The old leader then held three attempts that only it had journaled,
and sequential reads were refused until an operator decided. That happened in 2 of 2 clusters, within two rounds. Two clusters that had never been forced set such files aside as `unsaved`, and refused nothing.

**Cause.** A loss stays in the manifest for ever, and any pending or held file counted beside it, whatever its age.

**Fix.** A replica omits from its report the files of each epoch that its history has begun with or after the last loss. The history has every saved insert of such an epoch, as in a shard that was never forced.
The replica tests each epoch, because the lowest one does not show whether a higher one is of another branch.
With the fix, both clusters held such inserts, and answered unmarked in all four rounds.

**Cost.** One flag in a report.

**Left.** Those attempts are still held as `unlogged`, so the cluster is `DEGRADED` until they are retried or discarded. A void under a running leader starts no epoch, so the files of that epoch count.

**Test.** `TestFileFromAfterForcedRestoreRefusesNoRead`, which failed on the previous build. It plants the file, because no signal makes only the leader journal an entry.
