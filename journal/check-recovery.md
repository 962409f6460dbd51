# An independent check of held inserts and unproven rows

The rules of [held-inserts.md](held-inserts.md) and [forced-restore-decisions.md](forced-restore-decisions.md) were tried on real processes, by a model that had not written them.
Each cluster came from `lodestone cluster up`, with one coordinator and one or two shards. Each history ran once, and followed the runbook and `lodestone status`.

## What was tried

| History | Result |
| --- | --- |
| `--assume-lost`, a detach, and the return of the old disk with 61 inserts, in two shards | All were held. A replay before `ATTACH PARTITION` wrote nothing, and the attach started none. |
| Then a client's retry, a repeated discard, and both commands with a replica down | The retry ended its hold. The discard was refused without the replica. The replay wrote the insert, named the node, and exited with 2. |
| Then five rounds of three concurrent replays, with `kill -9` of a replica after 30 to 150 ms | Each insert was stored once, and the replicas were equal. |
| `salvage` and `restore` as `reader`, `writer` and without a user | Refused, with the name of the role or a failed authentication |
| `DROP COLUMN`, `ADD COLUMN`, `DROP PARTITION` and `TRUNCATE` while inserts are held, with retries without a token | Those retries made their inserts `equal`, and were not doubled. The replay omitted the dropped partition and column. `TRUNCATE` ended the holds. |
| An expiry and `REMOVE TTL` that the adopted replica has missed | The shard refused inserts and reads, also after a failover, a restart, a wipe and the return of the lost replica. After the omission, the newer insert returned alone, and the expired ones were held. |
| `--void-missing` and `--from-parts` on merged parts, with a failover and `--omit-unproven` | Whole inserts returned alone, and only the partial ones were held. A retry or a replay completed them. The shard took inserts while the void waited. |
| Four rounds of `--from-parts --omit-unproven --keep-unproven`, with `kill -9` of the leader, a repeat, and `salvage replay --all` | The count and the sum equalled those from before, at up to 323 rows. |
| A fork, a drop, and the return of the old disk while another replica is down | The saved rows returned without a command, and the dropped ones did not. |
| Two runs of `--assume-lost` with `--abandon-ddl`, each with its own drop; either catalog and either history, with and without a restart | Each choice was required, and worked as printed. The other branch's inserts were replayed, or held as `undated` if its catalog was given up. |
| 14 plain faults under five writers: leader kills, wipes, rollbacks, kills of the shard, and a missed change of the TTL | 20,924 acknowledged inserts of three partitions were each stored once and whole. Nothing was held, and no flag was needed. |

## What failed

| Defect | Fix | Test |
| --- | --- | --- |
| An old disk replayed a discarded insert by itself. Rows that the operator had sent again under a new token would count twice. | Salvage first reads the discards of its peers, and holds such an insert as `reappeared`. | `TestOldDiskDoesNotUndoDiscard` |
| A backup returned a discarded insert. When a later recovery held it, the old discard set it aside: the cluster listed nothing, and lacked the row. | A discard gives up only the files that were held then. Any other copy is listed again. | `TestDiscardDoesNotCoverRowsThatBackupHasReturned` |
| `--omit-unproven 01 --keep-unproven`, with a mistyped ID, published the rows that were meant to be omitted, and exited with 0. | With both flags, a dry run must list each omitted ID in some shard. | `TestVoidOmitsRemainderOfInsert` |
| The error of an undecided restore named `lodestone restore --void-missing --keep-unproven` without the operator's `--table`, and after a dry run it lacked `--assume-lost`. It did not say that a partial omission has no effect. | It says to repeat the command with the decision. | `TestVoidStopsBeforeItLeavesPartialInsert` |
| `--void-missing` did not list the other partitions of an insert that a backup had loaded after its expiry. | The range extends across the tombstones of the TTL too. That also lists harmless parts, but only where a partition has both expired and remaining rows. | `TestVoidListsPartitionsOfRetryAfterDrop` |
| The staged file of a refused replay was deleted unless the void covered its first block ID. | It goes to salvage, which reads all its IDs, if any void follows the record of that ID and its partition has voided rows. | `TestStagedFileOfRefusedReplayGoesToSalvageAfterLaterVoid` |

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where an old disk learns of a discard | From one peer or both, before it writes | A log entry: the disk can belong to another history, and the entry would need format version 4. Both peers: provable rows would wait for a node that is down. |
| What it does with that insert | Holds it | Discards it: the same share can have returned from a backup, which is the second defect. |
| Where a mistyped ID is found | In a dry run over all shards | In each shard: a correct ID is often absent from one of them. |
| Which staged files go to salvage after a void | Those whose first block ID was logged before it | All of the void's epoch: the next failover would hold every refused insert. |

## Left

- The first dry run of `--from-parts` lists no unproven parts. It says so, and the restore then stops before it publishes a row. For the same reason, an ID in that first command is not checked.
- An old disk still replays a discarded insert if no replica that ran the discard answers.
- A staged file whose first block ID was never logged is deleted after a void. The report of the void has counted those rows as given up.
- A restore report counts all rows of a file with a held insert. `lodestone salvage list` has the exact number.
