# WRONG-82: a drop succeeded without effect after two forced generations

**Found by** reading the code while tracing seed 960005023 ([TEST-08](TEST-08.md)). The simulator gave every forced generation the ID 0, so it never ran the rules for two different ones.
It was shown in the simulator and in the catalog's test cluster, and not on real processes.

**How it showed.** `--abandon-ddl` forces a generation, which a shard logs. Every copy of that catalog and etcd are lost, and the command forces another from an older copy.
Both get one number if the clock is before 2026, or behind an earlier generation. The next `DROP PARTITION` succeeded, and the rows stayed.

**Cause.** Equal numbers gave equal table versions. The command saw no shard ahead of the catalog, and the shard saw nothing to log, so it stayed in the lost generation.
It changed over only with the drop, and a shard logs no drop while it changes to a generation that does not descend from its own.

**Fix.** A forced entry adds a random offset below 2²⁴ to the versions, as it does to the column IDs. The shard is then behind, and changes over at once, or ahead, and the command passes it.
The offset is a new field, `version_offset`, so stored entries keep their versions. Two equal offsets have a probability of 2⁻²⁴.

Changing the generation at an equal version was not built. It misses a shard that is one version ahead, which would take the next statement for logged.

**A second way, with correct clocks.** With distinct IDs, seeds 950048593 and 950064268 failed. The drop or detach was committed while the shard had no leader, and so before it had
changed over. The client was told that it would finish later, and the shard skipped it. Such a statement on a table with a forced generation is now refused with code 242,
unless every shard confirms within 5 s that it has logged that generation.

**Cost.** A table that existed at an `--abandon-ddl` keeps that check. While one of its shards is down, a drop, detach or attach is refused instead of pending, and delays other DDL on its node by those 5 s.
Earlier builds refuse a catalog with `version_offset` as an unknown format.

**What remains.** A later fork of the shard can adopt a journal that is still in the lost generation. It then skips the drops, detaches and attaches of the second.
Its log and the catalog are those of a run in which the second generation was forced first, with a fast clock, and the rows were saved after the drop.
Applying the drop would lose those rows, so no rule is right for both. `TestExpectedFailureForkToLostGenerationUndoesDrop` shows that. The oracle has no exception for it.

**Tests.** `TestDropTakesEffectAfterGenerationNumberIsForcedTwice` and `TestDropIsRefusedUntilGroupHasLoggedForcedGeneration`; the mutations `generation-offsets-versions` and `drop-needs-logged-generation`,
with their scenarios; and both seeds in `TestRegressionSchedules`. The mutation `generation-skips-versions` removes the offset too, so that it still removes the whole skip.
