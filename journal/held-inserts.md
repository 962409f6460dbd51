# Salvage holds what it cannot prove

## Problem

Seven known issues had one cause: salvage had only two results, write or forget, and chose between them by guards that each covered one history.
It stored refused inserts (WRONG-34) and parts of inserts (LOSS-49, WRONG-61), undid drops (WRONG-100) and expiry (WRONG-20), and deleted a last copy (LOSS-72).
The replay that `ATTACH PARTITION` started raced with reads (WRONG-99), and the guard against that refused other reads (HANG-43).
The simulator ran none of those guards, because they were methods of `replica.group`.

## Decision

`replay.ClassifyInsert` returns Write, Skip or Hold for one insert. The server and the simulator call it under the ticket that would write the insert.
A file with a held insert moves to `detached/`, and `lodestone salvage` decides. [The protocol](../docs/protocol.md#salvage) has the table.

| | Before | After the move to `replica/recovery` |
| --- | ---: | ---: |
| Methods of `replica.group` | 122 | 87 |

The hold added no method to it. It replaced the deferred files and their read barrier (in `replica`, `query` and `scan`), the records of dropped retries,
and every decision that read a staging marker. Markers are written only until finalization, so an insert into several partitions then syncs its directory once instead of three times.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| A staged file whose entry was cut from the journal | Write it. The entry proves that it was not refused. | Holding every staged file, as first proposed. A follower applies an entry after the client has its answer, so the newest saved insert of an ordinary fork is often only staged. The scenario `assumed-lost-replica-returns` has that case. |
| A committed file without its sibling | Whole if the absent partitions are dropped ones whose IDs reproduce the record's hash of the partition set. The search stops after 4,096 steps. | Holding it: any `DROP PARTITION` on the abandoned branch would need an operator. Recording the replica's gaps at the fork: a second stored mechanism, which a lost journal defeats. |
| A detach that was attached again, with no drop between | Write it. | Holding it was needed only while a hold could end by itself. |
| Where a held file lives | In `detached/`, under its reason. It is never written without a command. | In `salvage/`, classified again at each version. That needs no new state, but a hold then ends without a command, after the operator may have sent the rows under another token. 76083bc would also replay the files after a rollback. |
| Discarding one insert of a merged file | A list of share hashes beside the files, which travels with each copy | Rewriting the file fails exactly when a hold is likely, as under a default that fails. One file for each insert costs a scan of the source for each. |
| A discard while a replica is down | Refused | That replica can have the absent sibling, and would then write the discarded insert by itself. |
| Replaying an `equal` or `conflict` insert under another generation | Refused | `replay --all` would double every retry without a token. |
| An attempt that the log proves unacknowledged | Set aside without a report, unless the shard has ever given up rows | Always setting it aside: in `void-during-replay` it is the last copy of a saved retry. Always holding it: each wipe under load would end `DEGRADED`. |
| The staged file of LOSS-72 | It stays while its partition lacks a part, and is held if a void removes rows of its block ID. | Moving it to `salvage/` at once: a replica that is only catching up would report every refused insert. |

## What failed

- Both peers offered the same held file to the third replica at once, which stored it twice. Offers are now serialized.
- I first inferred that a staged file in `salvage/` had no entry from its epoch, which precedes the history from part files. Seed 2051006231 then forked back to an earlier
  history, where the file looked logged, and a refused insert was written. That was 1 of 10,000 schedules. The file's name now records it.
- The first listing showed a held insert as replayable although its retry was in another shard. The command now runs those lookups. The periodic review does not, because each commits an entry.
- I expected the history checker with forks to pass without an operator. It did not: in 70 s with 5 forks, 17 saved batches stayed held because their partition was detached at the time.
  With an operator step, a run of 100 s with 5 forks lost and doubled nothing. It replayed 15 inserts, and discarded 5 that were `equal`, which 76083bc reports too.

## Cost

- A saved insert is absent until the command if its partition is detached, its table's TTL has changed, or a drop has followed it under a key such as `DEFAULT now()`. Its other partitions wait with it.
- After `--from-parts`, a saved insert that every replica had only staged is held.
- An insert of which the TTL has deleted one partition on the abandoned branch is held as `incomplete`.
- While a file is held, its replica reads its insert records every 8 s, or less often if that takes over 0.4 s.
- With 50,000 held inserts of two partitions, and six nodes on four cores of a busy machine, one run took 7 s to list them, 7 s to discard one, and 26 s to replay the others.
