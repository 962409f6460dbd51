# OTHER-15: the status missed inserts that were refused for their temporary files

**Found by** an independent test of the fixes of [CRASH-04](CRASH-04.md) and [OTHER-01](OTHER-01.md). With 1 MiB above the reserve of each disk, an insert that spills
got code 285 on every node. `lodestone status` said "every shard accepts inserts", and exited with 2.

**Cause.** Only staging recorded a refusal. A spill fails before that, and the probe of 4 KiB succeeded.

**Fix.** A node records a failed write to a temporary file, and reports it for all its replicas, until it stages an insert or has 64 MiB above the reserve.
The size of the failed write would be too low a bound: the earlier files of the insert are deleted, and its remaining rows are unknown.

**Cost.** An idle node with less than 64 MiB above its reserve keeps the report even if the refused insert would now fit.

**Test.** `TestRefusedSpillIsReportedUntilInsertOrProbeSucceeds` fails without the fix.
