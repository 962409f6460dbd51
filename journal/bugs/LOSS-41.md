# LOSS-41: --assume-lost began an empty history without recording the loss

**Found by** the simulator, with seed 920029373, during the [review of the checks](TEST-04.md). All three disks were copies from before the shard's start.
`--assume-lost` ended the wait, and the empty history began without a warning, in an epoch that was not forced.

**Cause.** The flag named only voters, which the epoch start did not count as lost.

**Fix.** If the flag gives up a log that the catalog records as started, the epoch start names those replicas, and is forced (a364b81).

**Cost.** None measured.

**Test.** `TestStartedGroupDoesNotStartEmpty` fails without the fix.
