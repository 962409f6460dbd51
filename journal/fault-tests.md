# Fault and crash tests

The protocol had a simulator, but the code around it (files, journal, catalog, commands) had not met a damaged
disk. `test/faults` and `test/crash` were written by a model that wrote none of that code. All timings are from
a shared machine with a load average above 100.

## Crashing at every operation

The obvious design reruns a scenario once for each operation and injects the crash at the n-th. It was not
built: the order of operations differs between runs, so no run would be known to cover them all. Instead a
scenario runs once, with one lock around every operation of the three disks. Before each, the test copies the
disks and the registry, and later starts each copy as a shard of its own.

Pebble's `MemFS` tears files only at 4 KiB and never keeps an unsynced removal. `shardtest.Disk` therefore
splits each write in two, and a third kind of copy keeps everything, as after SIGKILL.

Eight scenarios have about 540 operations and 640 distinct copies. They take 49 s on 2 cores. Each copy is
recovered under one further loss (the other holder's disk, the registry, both or none); `-exhaustive` uses all, and passed
with 2,544 recoveries.

To see whether the test can fail, one sync at a time was removed:

| Removed sync | Noticed |
| --- | --- |
| Staged file; its directory; journal; merged file; salvage directory | Yes, all five |
| Parts directory before a journal snapshot | Not at first: a start renames the staged files that the snapshot still lists, and a finished merge syncs the directory anyway. Yes, once the scenario logged a merge that could not run. |

## Bugs found

| Bug | Fix | Regression test |
| --- | --- | --- |
| **Saved rows did not return after `--assume-lost`.** The adopted history expected parts that its replica had not fetched, and their only holder had merged them on the abandoned branch. The file matched no expected part and was set aside. The shard waited without end; after `--void-missing` it served 3 of 6 batches and was in sync. | When no peer has a missing part, the replica extracts it from the files that it has set aside, by block ID. A file that overlaps voided rows is salvaged. | `TestRowsMergedOnAbandonedBranchReturn` |
| **DDL on both branches of a forked catalog.** With equal versions the nodes kept different catalogs. With a longer abandoned branch, a table created later vanished with its rows. Columns added on each branch shared an ID, so salvaged rows showed one column's values in the other. | A catalog version carries the time of the last statement, so the later branch wins. `ADD COLUMN` skips a clock-dependent number of IDs. A replica reloads its schema when the bytes change, not the version. Salvage waits at most a minute for a column. | `TestSalvageAfterDDLOnBothBranches` |
| **A power loss while Pebble switched its MANIFEST discarded the journal.** Pebble syncs the directory only after it has moved its marker. It happened in 2 of about 600 copies, and needs a file system that reorders directory changes. | The journal syncs the directory before a marker is created or removed. | `TestCrashDuringFetch`, `TestCrashDuringSalvage` (by chance in each run) |
| The marker of a corrupt journal was neither created nor removed durably (found by reading). | Directory syncs. | `TestJournalMarkedCorruptIsReplacedOnce` |
| A data directory of another cluster was accepted if both had the default name (found by reading). | `init` and `cluster up` write a random `cluster_id`. | `TestForeignDataDirectoryIsRefused` |
| A replaced log or checkpoint value was noticed only after ten minutes: the watch sees deletions, and the periodic check counts keys. | The full read is paced at 4 KiB/s for each group: every 4 s for a small registry, 16 s at 64 KiB, 5 minutes at 1.2 MiB. A read of everything every 4 s was rejected on an estimate of 50 MB/s at 333 shards. | `TestPartialRegistryDamageIsRepaired` |
| `OPTIMIZE` waited without end for a merge that kept failing (found by reading). | It returns the error after the second failure. | `TestFailedMergeKeepsItsSourcesAndIsRepeated` |
| `restore --from-parts --dry-run` counted one replica's files: 80 of 120 rows. | It lists the files of all three. | `TestFromPartsAdoptsEveryReplicasFiles` |
| `restore` through a node that had just started on an empty disk covered only the catalog. | It first waits for the node's catalog. | `TestSalvageAfterDDLOnBothBranches` (under load) |

Refusing DDL until an assumed-lost replica returns would prevent a forked catalog altogether. It was rejected
because a shard with a full disk needs `DROP PARTITION` in that state.

## What remains

- If both branches of a catalog had DDL, that of the abandoned one is given up. A table that only it created
  stays on its holder's disk but is not listed. A column that only it added loses its values.
- The order of two branches rests on the wall clock.

## Two tests that were wrong

- The salvage test required that nothing is detached. A merge of common rows that only the abandoned branch logged
  is detached as `unexpected`, as the protocol says, and its rows are fetched. The test now merges those rows before
  the fork and keeps its assertion. Reading that log led to the first bug above.
- The catch-up test measured 1.10 once. It had counted only parts wholly after the replica's last block as lacked.
  When the stopped replica is the leader, its successor's merge barrier is a few entries early, so one part has rows
  on both sides, and all of it went uncounted. The test now counts that part's share of new rows, and always stops the
  leader. The limit is still 1.1.

## A replica stopped through 100,000 inserts

`go test ./test/faults -run Stopped -absent-inserts 100000`, with 20 rows in two partitions for each insert. Concurrent
inserts can share a log entry.

| Inserts, connections | Load | Largest registry | Most active parts | In sync after | Fetched / lacked bytes |
| --- | --- | --- | --- | --- | --- |
| 100,000, 100 | 77 s | 68,602 bytes | 206 | 1.7 s | 26,482,134 / 26,474,721 = 1.0003 |
| 100,000, 16 | 392 s | 66,848 bytes | 200 | 1.7 s | 26,327,771 / 26,327,771 = 1.0 |
| 6,000, 16 (default) | 27 s | 70,090 bytes | 174 | 1.6 s | 1,630,576 / 1,628,404 = 1.001 |

The registry and the parts were sampled 20 times. On 2 cores `test/faults` takes 72 to 86 s.

## Fuzzing

Six targets ran for 90 s each on one worker, 80,000 to 184,000 inputs each, with at most 4 MiB plus 1,024 times the
input allocated. They recompute checksums and hashes, and apply what decodes. They found nothing.

## A test that passed by accident

`TestCorruptJournalRecoversWithoutFetch` flipped a bit at a fifth of a 9 kB write-ahead log, and expected the replica to be recovering. It failed once. Pebble
finds such damage only through a later 32 KiB block, so in 24 of 24 trials it cut the log there and reported nothing. In 22 the remainder was too short to have
the table, which also makes a replica recovering.

A longer log was not enough. A new database's first log has no sync offsets (0 of 8 detected), and later ones understate them after large records (14 of 24). The
test now restarts the node, damages the start of a long log, and also requires that the journal was replaced. Undetected damage loses a suffix of the batches, which the
protocol treats as an old disk. The new version passed 48 of 48 runs, and `TestJournalWithoutItsEndCatchesUp` covers that other case.
