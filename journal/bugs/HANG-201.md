# HANG-201: the simulated operator omitted the flag that the status named

**Found by** a model that wrote none of the code, in the simulator (`TestGrowthSchedules`, seed 3401141772). A shard stayed read-only after an interrupted second `--assume-lost` and an old disk.

**Cause.** The second forced epoch had reached only the registry, which then lacked the last entries of two journals. Step 3 of [a restore](../../docs/protocol.md#3-check-that-the-registry-is-the-groups-own) counts such a registry as wiped,
because that of a clone looks the same. The shard rightly waited for the replica with the old disk, and named it. The simulated operator passes only the flags that the faults can make necessary, and took each untouched registry as proof.

**Fix.** In the test only. The operator takes no registry as proof that has only epoch starts after the journals, and lacks the last entries of two of them. That is one row of the table in step 3.

**Options.** The operator could pass the flag whenever the status asks for it. A group that asks wrongly would then converge, and the check would miss that. So the operator derives the case from the journals and the registry.

**Tests.** The scenario `interrupted-second-fork-beside-old-disk`, which checks that the group waits for that replica, and does not converge with the earlier operator; and `TestRegressionGrowthSchedule`.

**A second reader** compared `resemblesClone` with that row and with `isRegistryContradicted`. The operator omitted one of its conditions, that the registry lacks the *newest* journaled entry, so it could pass a flag that the group must not need.
It now checks that too. The scenario fails with 3 of 3 seeds without the operator's rule. The seed no longer does, because later changes have shifted its schedule.
