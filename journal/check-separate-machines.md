# The history check on separate machines

**Question.** Do the promises for tokens, streams, the insert queue, rollups, views, deletes and column changes hold through power loss,
one-way partitions, clock skew and registry damage? One machine cannot show the first and the third.

**Answer.** No saved row was lost, doubled or changed. Two errors of `REPLACE PARTITION` were wrong, and are fixed.

## Method

Six storage machines with three cores, three coordinator machines with two, and a client machine ran two or three clusters of two shards at once.
Each had its own [history check](history-check.md), with `-config`. A power loss killed the processes and dropped their unsynced writes.

| Fault | First schedule, scripted | Second schedule, random |
| --- | --- | --- |
| Power loss of one storage machine | 4 | 5 |
| Of a whole shard | 5 | 8 |
| Of all coordinators | 1 | 0 |
| Of everything, within 2.5 s | 3. After two, the coordinators' disks were erased. | 0 |
| One-way partitions of 7 to 12 s: replicas, shards, coordinators, the client | 7 | 7 |
| Clock steps, in both directions, on storage and coordinator machines | 3 times, by 2 minutes to 6 hours. The last undid the skew. | 9 times on all nine, by up to 2 hours. At the final check they spanned 8 hours. |

## Runs

The registry faults are wipes of all keys or some, and old keys that are copied back. The last column excludes the tables of streams, views, deletes and column changes, which only `auto` runs have.

| Schedule | Commit | Seed | Restore | Seconds | Registry faults | Result | Acknowledged inserts; queued; final rows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First | 89c42e37 | 3200101 | `auto` | 385 | 23 | **Fault 1** | 46,294; 1,203; 11,326,380 |
| First | 89c42e37 | 3200102 | `manual` | 385 | 27 | No violation | 41,613; 1,372; 9,970,206 |
| Second | 04ca1e3d, before its last rebase | 3200105 | `auto` | 320 | 37 | No violation | 52,733; 1,637; 11,618,971 |
| Second | The same | 3200106 | `auto` | 320 | 0 | No violation | 50,786; 2,157; 9,375,702 |

No log had a panic. The only errors in the logs were for tokens that the check reuses on purpose while they are queued.

## The check can fail

| Seed | Change | Result |
| --- | --- | --- |
| 3200103 | A build that syncs neither journals nor received parts, under the first schedule | Part files were empty, every journal of the permanent tables was lost, and the check reported that the cluster does not recover. It was stopped there, before the final reads. |
| 3200104 | An unrecorded `DROP PARTITION` during 12 s without faults | 49 violations, 39 of them for missing acknowledged inserts |

## Faults

1. **A refusal contradicted itself.** The first catalog entry of a `REPLACE PARTITION` had an unknown outcome, which no reader sees. The retryable error
   said "not executed", and then quoted "may or may not take effect; do not repeat it". Test: `TestUnconfirmedStartOfReplacementPermitsRepeat`.
2. **A corrupt part of the source gave the permanent code 246**, although two replicas were intact. The build without syncs showed it, and a zeroed file reproduced it in the real one.
   The statement now uses the next replica. Test: `TestReplacePartition/corrupt_source`.

## Not covered

Kafka, `ADD SHARDS`, `BACKUP` and `RESTORE`, the upgrade and forced restores run only on one machine. So do rows that expire: a fast clock expires them early.
These runs had no full disk, no packet loss, and no rule for when a read may be stale.
