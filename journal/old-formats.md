# Old formats in one place

## Problem

Data of 7db1556 and 9e569eb must still open whole after a full stop. The review of 76083bc found that mentioned in 73 files of 19 packages. A change to
the catalog's quorum count, to `greatest`, or to the footer of a part had to know those releases. The goal was a migration that runs once, and for
the rest one file for each owner.

## Counts

The files are those under `internal/`, without tests, `clients` and `format/compress` (whose matches are about LZ4), that match this without case:

```text
legacy|7db1556|9e569eb|(version|format) ?[12]([^0-9.]|$)|older ?(insert|record|identit)|earlier release
```

"In code" first removes comments and string literals. A dedicated file is named `legacy.go`, `version1.go`, `migration.go` or `older_*.go`, or is in the package `migration`.
The review did not record its pattern. This one gives 71 files there, for its 73.

| | 76083bc | Before (0644498) | After (64dec69) |
| --- | ---: | ---: | ---: |
| Files that match, and their packages | 71, 17 | 80, 25 | 60, 25 |
| Files that match in code, and their packages | 58, 14 | 58, 20 | 39, 18 |
| Of those, dedicated files | 3 | 5 | 10 |
| Other files, and their packages | 55, 13 | 53, 18 | 29, 14 |
| Matching lines of code in those other files | 162 | 131 | 55 |

The packages rose before this work, because `ingest`, `manifest` and `replica` were split. The pattern finds names, so it misses a rule that tests for an
absent field, and a call of a moved function such as `mustSuspendTTL`.

## What moved

| Owner | Before | After |
| --- | --- | --- |
| Catalog | Conversion in `ddl`; steps and branches in `install.go`, `maintain.go`, `files.go`, `abandon.go`, `quorum.go` and `decide.go` | The pure package `migration`, its I/O in `migration.go`, and its evidence rule in `consensus/migration.go` |
| Data directory | Two separate steps in `openDataDirectory`; the old catalog group in three files | `migrateDirectory` and `isTableUUID` in `replica/legacy.go` |
| Parts | Three booleans, tested 14 times in three files | A table of record sizes. An old record is padded with zeros, and one parser reads it. |
| Functions of format 1 | `Builder.IsVersion1`, tested in six other files | Replaced binders in `version1.go`. `bindExtreme`, `bindCast` and `hashFamily` take a parameter instead. |
| Layout | Four files | `legacy.go` |
| Ingest | In `token.go`, `input.go` and `fence.go` | `legacy.go` of `insertid` and of `contentid` |

`deadcode ./cmd/lodestone` now names no function for an old format. `part/version.go` had no caller, and is deleted.
One behavior changed: a node that refuses the directory of another node no longer writes `older-inserts` into it.

## What could not move

| Option | Why not |
| --- | --- |
| Convert the catalog file offline, before the node starts | This was the first guess. The copies of the nodes can differ, and the newest must win, so the step needs a quorum and a round. Until then a node serves reads from its own file. |
| Drop `LegacyVersion` and `WithLegacy` | The first entry stores the version under the hash chain, and it is how a late node with a newer file is found to have diverged. A node of 76083bc sends and expects these fields. |
| Delete the old catalog group when the directory opens | It would remove a method of `catalog.Host`. But it would delete a second copy of the catalog before the first entry is durable. |
| Rewrite log entries of format 1 | The hash chain covers their bytes, and the other replicas and the registry compare those hashes. |
| Rewrite block ID records and checkpoints | A directory that 76083bc has opened still has them, and its upgrade is rolling. Every such node would scan all records at its start, for two decoders of 45 lines that the migration would need too. |
| Rewrite parts | They are immutable terabytes, and backups have the old formats as well. |
| Drop part version 3 | No release wrote it, but it has a golden file, and costs one number. |
| Store the values of old defaults | That rewrites parts. |
| A separate parser for the dropped columns of format 2 | `textvalue/temporal.go` keeps six tests of `IsVersion2`, and `cast/text.go` two of `Version1Text`. A frozen copy would repeat three functions and the scanners that they call. |
| The calls of `omitsCorrection` | They select the functions of 76083bc, which an unfinalized cluster still gives to new tables. The next correction adds one the same way. |
| Stored fields without effect (`requires_backup_list`, `expired_rows`, `reloaded_rows`) | The decoder refuses unknown fields, and the catalog's log is never compacted. |

The 55 remaining lines are those tests, the constants of function versions, stored and sent fields, and calls of the dedicated files.

## Checks

- `TestRowsAndTokensSurviveFinalization` is new: the fixtures had been checked whole only before finalization. It compares every row on every node of all three, and sends
  other rows and a retry under each token. It does so before and after finalization, and after a restart and a wipe. It found no fault.
- `TestMigrationOfDirectorySurvivesCrashAtEachOperation` fails if `identity.json` is written before the marker.
- The old and the new rule for the first catalog entry gave the same result for 300,000 random observations of 1 to 7 shards.
- 6,615 calls of the rewritten functions, with function versions 1, 2 and 4, gave the same value, type or error before and after. 9,067 of the 19,845 results were values.
