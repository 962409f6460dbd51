# LOSS-22: --abandon-ddl destroyed values, and let a shard start empty

**Found by.** An independent test of the documented limits.

**Symptom.** Salvage replayed rows without the values of an abandoned `ADD COLUMN` and deleted their file, and `status` was healthy. In another case
two empty disks began a table anew while the third held its rows.

**Cause.** A column that the definition lacked counted as dropped. A group that the catalog listed as unstarted counted as empty, although a forced
generation can have given up the record of its start.

**Fix.** A definition lists the column IDs that forced generations have skipped. Before salvage or a merge rewrites a part with such a column, it
links the file into `detached/`. `status` is `DEGRADED` while a node has such a file, or parts of a table that the catalog neither has nor has
dropped.

A group that was unstarted at a forced generation gives no vote to empty replicas. The simulator's exception for this case is gone. Without the
exception, the former rule fails in 20 of 40,000 schedules. One schedule, 25048, fails with the new rule: there `--from-parts` replaces a history
without any entry, which the oracle does not expect.

A sibling: without a current witness, two caught-up disks and an empty one vouched for the catalog, although the empty one and an old copy can have
been the two holders of a statement. The catalog now waits for the third disk, or for `--assume-lost` of the empty one. The operators of both
simulators give that flag.

**Cost and limits.** The values stay in files, and no query returns them: a repeated `ADD COLUMN` is another column. In a shard that had logged the
column, `status` reports them only after a merge. A shard that had never seen a table at a forced generation needs an operator, as does a cold start
with a wiped registry and an empty disk in most voting shards.

**Tests.** `TestAssumedLossNeedsSecondFlagForCatalog` and the scenarios `empty-and-old-disk-and-wipe` and `empty-disk-and-wipe` fail on 9e569eb.
`TestForcedGenerationProvesNoDropAndNoEmptyGroup` covers the state.

**Returning the values.** The runbook only said to load them from their source. A temporary cluster on the kept catalog and files now reads them
(`TestAbandonedValuesAreReadableInTemporaryCluster`, with one shard). A first attempt also copied the live parts, whose replayed rows made the kept ones duplicates.
If no copy of the abandoned catalog remains, only the source has them.

**Advice.** `status` and `restore` named `--abandon-ddl` where `--assume-lost` sufficed. They now name that command (`TestEmptyDiskAndWipeGetNoAdviceToAbandonDDL`).
