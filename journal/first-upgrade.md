# The first upgrade

Format version 2 and the new catalog had been tested on one archive of one healthy table, and nobody had followed
[the procedure](../docs/upgrades.md). These runs loaded real clusters with 7db1556 and upgraded them.

## Runs

Most clusters had two databases, `Distributed` names, dropped tables, added and dropped columns, 36 drops in one table, detached partitions,
stopped merges and backups. Every row was compared with the answer of 7db1556. Then came retries with and without tokens, `ATTACH PARTITION`,
`ATTACH BACKUP`, DDL, merges of old with new parts, a wipe and a fork. The runs marked * had a few tables and checks of their own.

| Run | Result |
| --- | --- |
| The procedure: 2 shards, `manual`, with definitions that new DDL refuses | Passed, except for the two changes below |
| 1 shard with a wiped registry, or with an empty disk; 6 shards with a rolled-back registry | Passed |
| TLS*; no tables*; shards added before and during the upgrade*; SIGKILL in a merge* | Passed |
| SIGKILL under inserts, and 12 more for each node during its first starts | All 487 acknowledged inserts, once each |
| SIGKILL under DDL*, five times, of which three left unequal catalog files | Passed |
| About 40 pending statements, a lagging replica and a wiped registry | Passed |
| Earlier `--assume-lost`, with salvage not begun and with salvage interrupted | Passed |
| Earlier `--void-missing` and `--from-parts` | The same rows. The old `--from-parts` had already undone the detaches. |
| Node by node, under inserts and DDL; one node left on 7db1556* | Shards refuse inserts until all their nodes are upgraded. Status names the mismatch. No loss. |
| 7db1556 on an upgraded directory | Refused, and no file changed |
| One node gone, and `restore --assume-lost` | **Exit code 3 in 4 of 4 runs** |
| Back to copied directories, and a second upgrade | **The first upgrade's witness blocked the catalog.** Erasing the coordinators, now in the procedure, passed. |

The restore failed because only a background task migrated the catalog, 10 s after its start, and the restore gave up earlier. A longer
timeout would have hidden that. The restore now proposes the first entry itself, and does not wait for a node that is assumed lost: 3 of 3 passed.

## Stored bytes that mean something else

A part that is older than a column computes it at each read, so two fixes elsewhere change existing rows:

- After `ADD COLUMN d DateTime` and `TTL d + INTERVAL 1 DAY`, 7db1556 still served the older rows, and the new build expired them within 15 s.
- A default of `toDateTimeOrNull('2024-03-01T12:30:45Z')` became NULL, and one of `cityHash64(x, [1])` changed. `OPTIMIZE FINAL` before the
  upgrade did not help, because it leaves a single part alone.

Suspending such a TTL in the migration would stop the retention that 7db1556 documented, also for tables without such parts. Keeping the old
values would need a second implementation of each changed function. Neither was built. Both cases are steps of the procedure.

## Unknown formats

An intact value of version 3, and one with an unknown field, were planted in each of 19 locations. No later version was overwritten.

| Fault | Found by | Now |
| --- | --- | --- |
| A footer with a further field, or an unknown column type, was corrupt: a staged part was deleted, and others were set aside. | Planting; the type by reading | It is an unknown format. |
| A restore replaced a checkpoint chunk with an unknown field. Damage to the head hid such fields in every key but the replica records. | Planting; the head by reading | Each key is decoded by its kind. |
| An unknown kind of registry key was garbage, and an unknown journal section was skipped. | Reading | Both stop the reader. |
| An unknown field of `identity.json` was ignored. | Planting | The node does not start. |
| Status advised waiting, or empty disks. It did not show why salvage failed. An unknown registration was logged only for debugging. | Planting | Each is named. |

Once, a replica record that was planted beside a running leader was overwritten. A leader's writes are conditional only on `claim` and `head`.
That remains, because a later release writes a record only as the leader, after it has changed both.
