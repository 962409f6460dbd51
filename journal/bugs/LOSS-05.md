# LOSS-05: one failed read deleted the staged file of a saved insert

**Found by** an independent test of power losses. The rename of a saved part was undone, one `pread` failed with `EIO` at the next start, and the intact file was unlinked.

**Cause.** The start took every `part.ErrCorrupt` for an interrupted write. That error includes `EIO`.

**Fix.** A read error fails the start, and names the file. A file with wrong bytes stays in place, uncounted, until the replica is in sync. It is then deleted, or
moved to `detached/` if the history has a void, was derived from parts, or lacks the end of the replica's journal.

Two options were not built. Moving every such file to `detached/` would fill it after ordinary crashes. Starting without the unreadable file would let a fork cut its entry unnoticed.

**Cost.** A staged file that stays unreadable keeps its node down until an operator moves it.

**Tests.** `TestStartKeepsStagedFileThatFailsVerification`, `TestDamagedStagedFileStaysUntilReplicaIsInSync`, `TestSalvageIsRepeatedAfterFailedRead`.

## The other removals of a replica

| Removal | Proof | Result of the review |
| --- | --- | --- |
| A dropped part, or the source of a merge | An applied entry, after the journal's sync | Unchanged |
| A staged file | A committed entry has closed its ticket. | No proof after a fork: [LOSS-27](LOSS-27.md), [LOSS-29](LOSS-29.md). It could also go to the wrong entry: [LOSS-26](LOSS-26.md). |
| A replayed file | The commit of the replay | No proof without a token: [LOSS-13b](LOSS-13b.md) |
| A salvaged file that is set aside as broken | Its bytes | `EIO` counted too, and a failed listing ended the salvage as complete. Both are now repeated and reported. |
| Temporary files, failed transfers and merges | The inventory never had them. | Unchanged |
| A dropped table | The catalog | Unchanged |
