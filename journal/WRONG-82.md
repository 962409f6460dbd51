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

**Cost.** Earlier builds refuse a catalog with such an entry as an unknown format.

**What remains.** A shard that has logged the lost generation skips a drop, detach or attach that is committed before it changes over, as while it has no leader.
Its log and the catalog are then those of a run in which it saved its rows after that statement, beside nodes that still had the lost generation.
Applying the drop would lose those rows, so it keeps them. `TestExpectedFailureGroupOfOtherGenerationSkipsPendingDrop` shows that. The oracle has no exception for it.

**Tests.** `TestDropTakesEffectAfterGenerationNumberIsForcedTwice`, the scenario `generation-number-is-forced-twice`, and the mutation `generation-offsets-versions`.
The simulator's generations now have distinct IDs. The mutation `generation-skips-versions` removes the offset too, so that it still removes the whole skip.
