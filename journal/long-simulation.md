# A million schedules

**Problem.** The first 6,000 schedules passed. The protocol's model had needed up to 1.2 million to show some holes.

The first long run was stopped before its end, after 99 failures. Tracing some of them gave five faults. Each has its seeds in
`test/simulation/regression_test.go`.

| Fault | Why it was missed | Fix |
| --- | --- | --- |
| Two replicas that were behind the registry's checkpoint elected a leader without the third, which alone had the block IDs. A retry was doubled. One old disk was enough. | The design took this path to mean two lost disks. | The group waits for the third replica. |
| The same with that replica assumed lost. The first fix let this case through. | | The journal is adopted instead of the registry, so the later rows return through salvage. |
| Salvage left out a dropped partition of an insert, so the client's retry was a duplicate without those rows. | The index had no fact about that partition. | The entry records the skipped partitions. |
| `--from-parts` with only staged files gave a history at index 0. Followers never installed it, and removed their staged files. | | That history starts at index 1. |
| A replay waited, as a duplicate, for rows that no replica held. The operator voided them, the wait ended with success, and salvage deleted the only copy. | "No gap" was taken for "held". | A void ends such waits with an unknown outcome. |

After the fixes, schedules 0 to 999,999 gave 73 failures, which `docs/guarantees.md` lists. Only one or two of each kind were
traced, and the kinds were assigned by profile, message and fault count. The two schedules in which no insert succeeds
(146581, 494216) are among the 53 without convergence: a partition stays at the simulator's limit of 40 parts, for a
reason that was not traced. No limit of the simulator was changed.

Ideas that have not been built: salvage, not remove, the expired staged files of a partition that has a void; write the list
of an insert's partitions into each of its parts; model the extraction.
