# TEST-13: the check of disk IDs ignored the admissions before `--from-parts`

**Found by** the simulator. Seeds 980025731 and 980053421 ended with "that was not its last admitted disk", from the cross-check of [TEST-12](TEST-12.md).

**Cause.** In both, every journal was lost, old keys were copied back into the registry, and `--from-parts --assume-lost` rebuilt the shard while one replica was down.
`Decide` kept the registry's disk ID for that replica. The traces show that it was the last admitted disk:

| Seed | Absent replica | Last epoch start with its report, on that disk | Rebuild |
| --- | --- | --- | --- |
| 980025731 | r2 | 6.883 s | 23.769 s |
| 980053421 | r1 | 1.084 s | 4.230 s |

`confirmReplacedDisk` searched only the ancestors of the entry. A rebuilt log has none before the rebuild, so the search never reached the admission.

**Failed attempt.** Clearing the disk ID of the absent replica in `Decide` passes both seeds, but loses rows. A former disk of that replica then counts as a voter.
Beside an old copy of a second disk and a wipe, the shard elected a leader without a flag and without a saved insert, in 3 of 3 seeds. With the ID it waits.

**Fix.** At a rebuild, the search continues in the log of the registry that the candidate read. It still requires that the simulator ran the replica on that disk,
and still stops at the last epoch start of all replicas. After a rebuild without a valid registry, any inherited ID is a violation. The product is unchanged, so there is no cost.

**Tests.** Both seeds in `TestRegressionSchedules`, and the scenario `replaced-disk-returns-after-from-parts`. All three failed without the change.
The mutation `rebuild-keeps-disk-ids` is the failed attempt. `rebuild-names-admitted-disk` shows that the check still rejects a wrong ID in a rebuilt log.
