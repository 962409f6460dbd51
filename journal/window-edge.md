# An equal insert of uncertain age is refused

## Problem

The clock of a shard is exact only while one leader logs it. Four known issues guessed where it was not:

| Issue | Cause | Effect |
| --- | --- | --- |
| [LOSS-44](bugs/LOSS-44.md) | A crash loses the time since the last entry | A new insert is discarded |
| [LOSS-30](bugs/LOSS-30.md) | Part files lack idle time and dropped inserts; a replay has the clock of the replay | The same |
| [WRONG-87](bugs/WRONG-87.md) | Replays count as inserts | A retry is doubled |
| [WRONG-53](bugs/WRONG-53.md) | A forced restore loses logged refusals | The same |

Each has two histories with the same stored state, so only a refusal is right in both. It had been rejected for also hitting the harmless one.

## Decision

The age of an insert is an interval. An equal insert is new if the lower bound is outside the window, a duplicate if the upper bound is inside, and otherwise gets code 117.

- **The lower bound is the record's clock.** For that, no replay counts as an insert, in the log or when part files are indexed.
  A salvage of rows that no client can have had acknowledged is no replay, but their commit: `replay.IsLateCommit`.
- **The upper bound is `isCertainlyInside`.** A replay, a record from a part file and a record from before a forced restore have none. Each later epoch adds the time that it can have left unlogged.
- **A forced restore counts as a refusal** of each insert that can have had one: that with a source query, or with an absent partition.

## Options

**A bound in each epoch start** would tell a crash from a handover, which loses almost nothing. It needs a field in entries, checkpoints and records, so it would work only after
`upgrade finalize`, beside the old rule. The manifest already lists its epochs, and `LacksRecords` already stores a clock. The bound is derived from those, and no field is new.
The cost: a handover also widens the refused span, by 61 s of a window of an hour.

**A sixtieth for each epoch** was the first version. After 59 epochs it refused every retry, and repeated registry wipes can cause that many in minutes.
A leader now logs the clock after 1, 2, 4 and more seconds of its epoch, so an epoch hides at most as much time as it has logged, plus 3 s. A retry after 5 minutes and 900 elections
is still a duplicate. That adds at most 6 entries to each epoch of an idle shard with an open window. The wall clock in the epoch number would give the same bound for free, but one fast clock
makes all later epochs seem 1 ms long.

**Giving every indexed record the clock of the restore** would delete `InsertOrder`. It would also refuse equal inserts to rows of any age for a window after `--from-parts`, and
76083bc would discard them after a rollback.

**Deleting `HasUnknownAge`, `IsUncounted` and `RecordLoss*`** was the plan. All three are stored, and 76083bc reads them during an upgrade. `RecordLoss*` became the one bound of a forced restore.
`IsUncounted` is now `IsReplayed`, and set for every replay. `HasUnknownAge` is read in one line, and the separate rule for reloaded rows is gone.

## What failed

The first version compared the clock of an entry in flight with the window. That clock is the last logged one, so it refused the concurrent attempt of a fresh insert after idle time.
The simulator's new check of each refusal found it in at least 5 of 1,500 schedules. The simulator's exception for indexed records is gone.

Every salvage first counted as a replay. A registry wipe alone can leave an unacknowledged insert to salvage, so its retry got code 117 without any flag. That was first taken for
the cause of the history check's violations. Their cause was the `--assume-lost` that ends each run, after which the check repeats saved batches. It now accepts that refusal only
without a token, after a disaster or that restore, and if an earlier attempt can have saved the rows.

A report's `HasInserts` was derived from the insert count, which a shard with only salvaged rows no longer has. It now also uses the time of the last insert.

## Limits

- The clock has whole seconds, and an outage lasts from when the leader notices it until it notices the end. The 0.5 s until the next storage probe are within that resolution.
- An epoch that 76083bc has led logs only each sixtieth, so the bound for many short epochs does not hold for it.
- An equal insert whose earlier rows are all dropped is written, whatever its age. In the uncertain span it inherits only a prefix of their origin, and [a later load of their backup is refused](bugs/LOSS-13-backup.md#an-equal-insert-of-uncertain-age).
- [WRONG-86](bugs/WRONG-86.md) remains. The shard never saw those retries, so it has the history of a new, equal insert after the window. `docs/clients.md` has it.
