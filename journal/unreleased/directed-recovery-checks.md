# Directed checks of recovery: additions

Commit 4651145 added this text to [the entry](../directed-recovery-checks.md). It describes that commit, whose work is not in the product.

## A third set: placement

143 directed scenarios and 20 random sequences ran once on 0ca1958, with up to three shards. 109 of the scenarios and 15 other sequences had run on 79ade19.
Most sent concurrent 10,000-row inserts with `priority=1`, retried some through other shards, and counted each insert's rows in concurrent reads, at the end, and after a resend of all.

| Area | Scenarios |
| --- | --- |
| Faults | A wipe with a replaced disk; a snapshot restore with an old disk; forks of one, two and three shards; voids; a shard of empty disks; `--from-parts` of one shard and of all |
| Crossed with (89) | A body half sent before the fault, so that its grant precedes it; a drop and reload; continuous load; no tokens; pending inserts, also with a drop; an added shard; data of 7db1556; `ADD COLUMN` and a detach |
| Kills and pauses (5) | Of leaders, whole shards and all processes, and during merges, with parts large enough for direct I/O |
| Half-sent bodies (5) | Across `TRUNCATE`, `EXCHANGE TABLES`, a table created again, `CLOSE SHARD` and a disconnect |
| Others (44) | Faults during the upgrade; one token in three named shards; growth from one shard; an abandoned addition or drop; backups after a void |
| Sequences | Five forced restores, which can adopt an earlier branch, with drops or pending inserts. Every removed disk returns at the end. |

No insert was doubled or destroyed, and dropped rows returned only where `--abandon-ddl` had given up the drop. One scenario failed on both commits:
after `--abandon-ddl` gave up `MODIFY SHARD COUNT`, 60,000 saved rows of the added shard were absent although its nodes ran. The command did not mention them, and `status`
said `HEALTHY`. Adding the shard again returned each once. `status` now reports those rows as `CRITICAL`, with that statement.

Nine other failures on 79ade19 were errors of the scripts, which expected rows that a flag had given up, or omitted the second `--abandon-ddl` after a divergence.
The data was on tmpfs, so the kills say nothing about direct writes to a device. No power loss, network partition or clock skew was tried.
