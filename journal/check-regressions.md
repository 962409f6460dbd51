# The reproductions of old bugs, run again

A checker who wrote none of the code ran the 135 scripts that reproduce the bugs of 9e569eb against 7b9a323c, and the failing ones against 76083bc.
Adapted copies, repeats and the slowest scripts ran on 21efecc2, and 73 mostly short ones again on 51bf7919. The machine was overloaded, so no figure here measures speed.

| Result | Scripts |
| --- | ---: |
| Pass unchanged. Five needed a repeat: with a longer timeout, with less load, or after a fix below. | 112 |
| Fail on 76083bc too | 9 |
| Outdated by a deliberate change, and pass on 76083bc | 14 |

No run lost or doubled a row against the present promises.

## Two regressions, both fixed

| Script | Fault | Fix |
| --- | --- | --- |
| HANG-12 | The column name of a nested array literal copied all elements at each level. With 500,000 at depth 450, the query ignored `max_execution_time = 1` for over 25 s. | One copy: `TestColumnNameCopiesNestedArrayLiteralOnce` |
| CRASH-07 | The search for passwords ran a regular expression twice over each statement other than a query. A text of 1 MB took 257 ms of CPU time, against 13 on 76083bc. | A search for its words comes first: 27 ms, in one run. `TestHideSecretsCutsEachKindOfSecret` checks that no secret is missed. |

**Wrong guess:** that HANG-12 had regressed after 7b9a323c, on which its script passed. That build has the same fault. Probably the load let the timeout expire before the name was computed.
By reading, an array that is no literal is still scanned once for each level of nesting, without a copy.

## Outdated scripts

| Bug | Change | Adapted copy |
| --- | --- | --- |
| WRONG-05, WRONG-06, WRONG-07 (`DROP COLUMN`) | A table without `ENGINE` is a `MergeTree`. | Passes with `ReplicatedMergeTree` |
| CRASH-05 (expansion), CRASH-06 (two scripts) | `limits.memory_mib` no longer defaults to 2048. | Passes with that value |
| LOSS-14, WRONG-20 | A forced restore stops at unproven rows. | Passes with `--keep-unproven`, and with `--omit-unproven` |
| LOSS-20 | The setup restarts etcd and two replicas without the third, so the shard waits. | Passes if all three start first |
| LOSS-23 (detached rows) | Salvage holds the insert on all replicas. | Passes with `lodestone salvage replay` |
| WRONG-10 | `ATTACH BACKUP` into a table with rows needs its partitions. | Passes with `PARTITION` |
| WRONG-13 | `read_scope = 'replica'` needs the queues of other shards. | Passes with `insert_queue = 0` |
| WRONG-08 | After an upgrade from v0.1, an insert without a token gets code 242. | None: the retry is refused. |
| WRONG-14 | The control sends 20240131 as a time, which is refused. | None: its other cases pass. |

The new default engine could also make a script pass without testing deduplication. 22 that create such tables were therefore repeated with `ReplicatedMergeTree`, with the same results.

## Scripts that fail on both builds

- WRONG-19 (two scripts) and WRONG-07 (two, one of them with the earlier engine) report the same accepted differences.
- LOSS-09 and LOSS-10 copy commands of an earlier runbook. OTHER-01 expects the revisions of a snapshot restore of 9e569eb.
- OTHER-03 runs `OPTIMIZE` just after it has killed a replica, and got code 341 in two of three runs on each build.
- The random power losses expect recovery without an operator, and now stop sooner: a shard with a dead node waits after a power loss of all machines.
  Without that check, and with disks erased only in a single node's loss, 26 power losses and 4 wipes kept all 1,086 saved inserts.

## Other checks

**Stress.** On 21efecc2 with 2,048 MiB a node, the four scripts for late events, a slow leader, concurrent large queries and a frozen shard pass.
So do the eleven scenarios, which verify every row. The overload ran for 60 s instead of 630.

**An ad platform's SQL.** On three shards of 7b9a323c, 150 statements went to the nodes in turn. 29 of their 36 results equal ClickHouse's, and 7 of the 12 sections pass:
rollups, reach, campaigns, transformation tools, attribution, invoices and raw messages. The other results are refused, or follow a refusal:

| Section | Refused by name |
| --- | --- |
| Erasure | `CLEAR COLUMN` |
| Fraud correction | `UPDATE`, `* REPLACE`, `_partition_id`, `OPTIMIZE ... DEDUPLICATE` |
| Schema migration | `merge()` |
| Retention | A column's TTL |
| Slow queries | `EXPLAIN ESTIMATE`; `data_compressed_bytes` of `system.columns`, as an unknown column |

**The README.** Its commands, apart from `make test`, work on 04ca1e3d: in a fresh clone, and after `go install` from the repository's URL. The modules came from a local cache.
