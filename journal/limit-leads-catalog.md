# Two leads at the limits of the catalog

A test of v0.4 at its limits left both untraced.

## The size of a logged definition

A leader refuses an entry above 1,088 KiB. If that entry has the table's definition, the shard can follow no further DDL. These are the ways in which such an entry grows.

| Source | Bound | Evidence |
| --- | --- | --- |
| A statement that changes the definition | 900 KiB, the limit of an entry of the catalog, which has the whole definition | By reading. A comment of 151,000 `<`, which JSON escapes, gave 890 KiB. That table took inserts. |
| Pending deletes and expiries | 800 KiB, since [HANG-400](bugs/HANG-400.md). Data of v0.4 can still exceed it. | `TestUnfinishedExpiriesFitOneLogEntry` |
| Operations beside the definition | 1,000 of about 145 bytes | On real processes, that table logged 1,000 drops with IDs of the maximum length. |
| A seal | None, now 900 KiB | Reproduced and fixed: [HANG-777](bugs/HANG-777.md) |
| Operations of a history from part files | None, now one of each kind and partition | Reproduced in a unit test and fixed: [HANG-777](bugs/HANG-777.md) |
| A forced generation | About 35 bytes for each pending delete, and 100 in each generation | By reading |

Not examined: the detached ranges and stream offsets in the first change after `--from-parts`, and definitions migrated from format 1.

## Idle tables

One shard, one coordinator and 4,000 empty tables, on a tmpfs and shared cores. Each figure is CPU time over 20 s, in cores.

| | Coordinator | Each node |
| --- | --- | --- |
| Before, after the creation | 0.27 to 0.84 | 0.31 to 0.37 |
| Before, after a restart | 1.56 to 1.64 | 0.28 to 0.35 |
| After, and after a restart | 0.05 to 0.07 | 0.24 to 0.27 |

My first guesses, the 4,000 watches and the periodic checks, were wrong. A profile had 92% of the coordinator's samples in the index scan of a range request: [HANG-776](bugs/HANG-776.md).
The nodes use what [the manual](../docs/operations.md) states, under 0.01% of a core for each table.

The restart showed another bug: the tables [elected no leader](bugs/HANG-775.md) for minutes.
