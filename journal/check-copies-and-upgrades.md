# Independent check of copies, upgrades and peer sessions

Someone who wrote none of this code ran it on real processes, by the docs. Each cluster had a network namespace of its own, on four shared cores.
Where a row says "under load", writers retried with tokens, and every node had to return each acknowledged row exactly once.

## Defects

| Found by | Defect | Fix | Test |
| --- | --- | --- | --- |
| History check, seed 7710001 | `OPTIMIZE FINAL` got code 246 beside inserts. It read parts whose renames were still in the disk queue. | It opens its snapshot as a query does. | `TestRemovalOfDroppedColumnsWaitsForQueuedRenames` |
| A firewall rule that drops only the established peer connections | A replica stayed out of sync for as long as the run lasted, over 60 s, also in 76083bc. One direction had reconnected, so nothing replaced the other. | A link is replaced once a reachable peer has not reported its heartbeats for 5 s. | `TestLinkIsReplacedIfReachablePeerReceivesNothing` |
| A rollback with a held insert | 76083bc said `HEALTHY` while saved rows were in `salvage-detached_*`, a name that it does not count. | Before finalization, `detached` and `unmatched` are stored as `retried`. | `TestUpgradeHoldsDeferredSalvageOfPreviousRelease` |
| `upgrade finalize` without etcd | `status` still said that nodes can be rolled back, although their directories refused that. | The text states the limit. | `TestFailedFinalizationNamesNextStep` |
| `upgrade finalize` on a node of 76083bc | The error was only `404 page not found`. | It says to upgrade every node. | The same |
| A clone's `DROP TABLE` on the same etcd | The action for the catalog named only `--abandon-ddl`. | It names the clone first. | `TestUnknownCatalogEntryNamesBothCauses` |

With the new link rule, three runs with dropped connections were healthy after 10 to 15 s. After a cut of 15 s, the cluster was healthy in 0.6 to 2.2 s, where it had taken 12 s.
`TCP_USER_TIMEOUT` was rejected on paper: it exists only on Linux, and also ends a stream whose reader applies backpressure.

## Left open

**A second replica that restarts within one check interval of the loss of a zone makes an idle shard wait** for the zone, or for `--assume-lost`.
The leader has not renewed its stamp by then, so two voters do not suffice. A restart about 2 s after the kill waited in one of three runs, and a simultaneous one in both runs.
Restarts 2 to 9 s after the election of etcd resumed in five runs of five, with four idle tables. The interval is 4 s up to 400 groups, and grows by 1 s for each 100 more.
A check of all groups right after an election would shorten the span, but cannot close it, and loads etcd when it is weakest. The runbook states the wait.

## Copies

| Tried | Result |
| --- | --- |
| A copy at other ports on the same etcd, with TLS and two shards, of directories that 76083bc wrote and this build opened once | All six nodes refuse to start. The original continues under load. |
| `relocate` with no flag, both flags, no or a bad `clone_id`, another node's name, or a running node | Each is refused, with the cause. |
| `relocate --clone`, repeated; then `TRUNCATE`, `DROP TABLE`, inserts and `upgrade finalize` in the clone | The original keeps its rows and its format version. |
| `relocate --move` with a reload, also away from a frozen process and with a second replica killed afterwards | Healthy, under load |
| Another IP address behind the same host name | No move |
| A clone with the original's host names, or without `address.json`, that runs inserts, `TRUNCATE` and `DROP TABLE` | The original's nodes exit with 3, and wait after their restart. After the keys are deleted, every row is there. A clone that lacks later DDL executes no statement. |
| 16 random runs in which such a clone and the original restart alternately eight times, with wipes, pauses, partial starts and restores, in both modes | No acknowledged row of the original was lost, and no row of the clone appeared. |
| etcd's directories and one disk rolled back, a second replica behind, the third down | Inserts and confirmed reads are refused. With the third, all rows return. |
| A power loss with a dead node | It waits. The one command that `status` names resumes inserts and DDL. |
| A node misses `DROP TABLE` and a wipe, and starts alone | Code 369, and code 60 once it reaches its peers |
| Three old disks beside a newer registry | It waits. `--adopt-registry` applies the later drop. |
| Two shards and five coordinators under load, in both modes: a wipe, a snapshot restore, elections, a rolling restart, the loss of each zone with etcd's leader, a restart of a second replica 8 s later, and another after a further election | Each resumes, in `manual` mode with a plain `restore` after the first two. |

## Upgrades

| Tried | Result |
| --- | --- |
| Unfinalized: sibling arrays, defaults and keys with corrected functions, a table without `ENGINE`, a `Distributed` table, `OPTIMIZE FINAL` after `DROP COLUMN` and with a TTL, `FREEZE`, `ATTACH BACKUP ... PARTITION`. Then a rollback of every process. | Equal rows and definitions on all six nodes. So they are after merges, a wipe, a new disk and `--from-parts` on 76083bc, and after a second upgrade with finalization. |
| Nine kinds of retry, from each build to the other, and after 76083bc has loaded a backup of this build | None is doubled. |
| Held and omitted rows, a rollback, a retry, an upgrade, `salvage replay` | Every row once |
| A rollback while unproven rows wait for a decision | 76083bc keeps them, as documented. |
| The first `CREATE` of a cluster of 76083bc on a node of this build; a new empty disk before finalization | The directories stay at version 4, and 76083bc opens them. |
| `upgrade finalize` with TLS: as reader and writer, beside an old or dead node, with `--assume-lost` of an old node that answers or of an unknown name | Refused, and no directory changes |
| The same: interrupted by a dead etcd, from four nodes at once, repeated, and with `--assume-lost` of a frozen old node | It completes. The old node is refused until it is upgraded. |
| After finalization: 76083bc on a used or an empty directory, and this build on an empty one | Refused, refused by its peers, and version 5 |
| History check with `-upgrade-from`, 60 s, 6 writers | Seed 7710001: two violations, both the first defect. Seeds 7710002 and 7710003, with its fix: none. |

## Peers and the shared catalog restore

| Tried | Result |
| --- | --- |
| A frozen node, a cut-off peer port, a restart behind the cut, and 30 reloads in 1.5 s, under load | Inserts and DDL continue on the other nodes. Each node ends with 27 to 35 sockets. |
| Seven shards in `manual` mode: `SYSTEM RESTORE REPLICA` on all 21 nodes at once, and on only the six that do not vote | No failure, in 0.3 s and 0.2 s |
| The same with one frozen node in each voting shard, with two frozen voting shards, after a restart of all voters, and on six shards with mixed builds | No failure, in at most 2.2 s |

**Wrong guesses.** Retries without a token seemed doubled across builds. They omitted a `DEFAULT now()` column, or were an `INSERT ... SELECT` without `ORDER BY ALL`, and both cases are documented.

**Not tried:** an external etcd, and a skipped Parquet column across builds.
