# The black-box history check

The simulator runs the protocol, but not the servers, the ingest path, the query coordinator or etcd. `test/history`
runs all of them as real processes. It was written from the list of promises and the manual, by a model that wrote none of the
product, and before reading the insert, replication or query code. After the [fork rules](fork-rules.md) and the catalog were replaced, another such model
listed the promises again, and [narrowed the exceptions](#narrowing-the-exceptions).

```sh
go test ./test/history                                   # the checker's unit tests, and two short runs
go run ./test/history/cmd/history -duration 30m -seed 7  # a local cluster; -restore manual, -shards N, -round-duration and -disasters vary it
go run ./test/history/cmd/history -config lodestone.toml -user admin -password-file admin.password -damage-registry
```

The last form runs the clients against a cluster whose machines someone else breaks.

## Promises

| Promise | Source | Rule |
| --- | --- | --- |
| Saved inserts survive crashes, wipes, rollbacks and one lost disk | P1, P4 | Every answer that is not marked stale has each batch acknowledged before it began. At the end, every replica is read in full. |
| A retry counts once | P2 | Exact row counts and checksums, and one shard for each batch. Retries change node, protocol and format; some race, some follow a disconnect, and some come minutes later. A batch with `insert_deduplicate=0` and one attempt is present at most once. |
| `INSERT ... SELECT` is atomic, reads no stale data, and can be retried with a token | statements.md | A batch can be a copy of a saved one. All rules apply to it. |
| 202, 241, 242, 252, 285 and 4xx store nothing | clients.md | A visible batch needs an attempt that was not refused and began before the read ended. A third of the failed batches is never retried. |
| An insert is atomic, also with 319 or no answer | clients.md | Every answer, stale or not, has all partitions of a batch or none, unless a drop explains it. |
| Reads do not go backwards | guarantees.md | What any answer had, every later unmarked answer has. |
| `select_sequential_consistency=1` is never stale | statements.md | Direct. |
| By default, a result is stale only while the registry is damaged or unreachable | P3, guarantees.md | A stale answer overlaps an outage, or the 3 s after it in which a replica can reuse a failed check. An outage lasts from a fault of etcd, its keys or a link to it until the next recovery, or while a node is paused. Every third round has no such fault but pauses. |
| DDL with an unknown outcome never gets a retryable status | statements.md | Code 341 is not retryable, except for a repeat with `IF [NOT] EXISTS` that only waits. Any retryable reply counts as a refusal, so a drop that got one must remove nothing. A quarter of those is not repeated. |
| A pending drop takes effect once, in order | statements.md | It counts as successful from the end of the table's next successful drop. |
| Dropped partitions and tables stay dropped; a repeat reloads only what was dropped | runbook.md, statements.md | Rows whose attempts all ended before a successful drop are absent after it. |
| Bad data, an aborted body, and a token with other rows store nothing | clients.md | Never acknowledged, never visible. |
| Each offset of a stream is stored once, and an answer that declares it consumed is true | streams.md | Two producers for each of four streams cut other batches in every attempt, while streams move. No read repeats a record. Each has what earlier successes, overlaps and reads of `system.streams` have declared consumed. After a last pass from offset 0, only voided records may be absent. |
| The duplicate header is true | clients.md | Another attempt can have saved the batch. |
| Old rows read an added column as its default | statements.md | A quarter of the reads, and the final ones, compare it. Old added columns are dropped, and every node gets an insert that supplies the newest one by name. |
| Successful DDL is in effect on every node | statements.md | A script adds, drops and adds a column again, detaches, attaches, truncates and reloads. A random node must return the exact rows after each step. |
| A wiped registry is never an unknown table; faults cause only retryable errors | statements.md, clients.md | The code of every reply. |
| While the registry is missing or stale, inserts are refused and reads continue | P3 | One wipe and one rollback at the start of a `manual` run. Later a restore command can always be pending. |
| Concurrent restores converge | P5 | Restores run in pairs during the faults and on six nodes at the end: once on the healthy registry, and twice after a wipe. Merges are stopped then, and each shard must keep its one digest. |
| A restore copies no data that a replica has | README | `fetched_bytes` does not grow during those three restores. |
| One disk of a shard is enough | P1, P2 | A local run ends by erasing the ensemble and two disks of every shard, and restoring with `--assume-lost`. Saved batches are repeated, and every replica must return the same rows as before. |
| A shard that may lack saved inserts waits | runbook.md | For 4 s it acknowledges no insert, and a dry run without a flag says so. Two replicas that restart with an untouched registry do not wait. |
| Only a flag gives anything up | guarantees.md | No exception for a disaster without one, or for `--from-parts` with an untouched registry. |
| No flag brings dropped rows back, or loses rows because they followed a drop | protocol.md | No exception. Only a drop that `--abandon-ddl` gives up can be undone. |
| `--assume-lost` and `SYSTEM DROP REPLICA` hide only what the named node alone has, until it returns | guarantees.md | Only whole inserts since the survivor's last `SYSTEM SYNC REPLICA` may be absent, and none that the survivor had returned. All are present once the holder is in sync, or, without it, after they are sent again. |
| `--void-missing` loses exactly the rows that it reports | runbook.md | The newest parts of one partition are deleted. No answer lacks them before the command, which follows its dry run, and none lacks other rows. The reported count equals the rows that the next complete read lacks, give or take unknown and repeated inserts. The rows return with their holder. |
| `--from-parts` keeps every saved row | P4, runbook.md | No exception for saved inserts. Unknown and refused attempts of the last 10 minutes may appear, also in part. |
| A dry run makes the same decision | protocol.md | Both succeed, adopt the same position and give up as many rows. Fewer are allowed if some are in a partition that can be dropped or expire meanwhile. |
| Drops, detaches and column changes hold on every branch | protocol.md | Each disaster has a table with random statements before, during and after the damage. Every replica must return the exact rows, also after all partitions are attached. |
| No shard depends on another | catalog.md | While one is down, every other node saves an insert. With three shards, it goes into a table that is created then. |
| A TTL drops only expired rows, for good | statements.md | An eighth of the batches has rows that expire 0 to 49 s after the time of their partition. All rules apply until then. Once an answer lacks them after a success, no later one has them, unless a fork or a loss of journals in its shard came between. At the end, every fully expired partition is gone. |
| A delete removes the matching rows of earlier inserts, no others, and for good | deletes.md | Half of each batch belongs to one of eight users, who are deleted in turn while batches are retried. Half of the reads use a projection. Only a retry of an insert that a forced restore gave up, or the replay of one held as `deleted`, may store them again. At the end every delete is done. |
| A backup has whole inserts, each once | runbook.md, statements.md | A replica is frozen under inserts. The copy is loaded into the full table, and again after `TRUNCATE`. The result is checked as a read at the time of the freeze. |
| `RESTORE` returns what `BACKUP` has seen, without later deletes | backups.md | The tables of tokens, streams, deletes and a view are copied in turn under faults, most with a base. A read of the copy is checked as a read that began with the `BACKUP`. Retries change nothing in it, and it has the records of exactly its consumed offsets. |
| The cluster recovers, and nothing crashes | runbook.md | After each 30 s of faults, every node saves an insert, passes `CHECK TABLE` and gets in sync. Only a node with a flipped journal may exit. |

Inserts have 1 to 800,000 rows in up to 5 partitions of 3 tables. They use the native protocol, or HTTP with Native in LZ4
frames, RowBinary, Parquet, Values, TabSeparated, CSV or JSONEachRow. Some come back to back on one connection, with a `priority`.

Faults overlap: SIGKILL, SIGTERM and SIGSTOP of one to three nodes of a shard or coordinators; SIGKILL of everything; partitions in five
directions through a proxy for each link, with held bytes delivered late or discarded; wipes of everything, a subtree or
a key; old keys copied back; snapshot restore; an erased ensemble; an erased disk; an old copy of a disk; deleted parts; flipped bits in
parts and journals. Only one disk of a shard is damaged between recoveries.

In a local run, a disaster in one shard follows each recovery, while the clients keep running. The check then acts as the runbook's operator, and injects
more faults, except to disks, while the shard recovers. `check_exceptions.go` has every exception to the rules, each limited to that shard. Twelve disasters rotate:

| Damage | Variants |
| --- | --- |
| One replica lags, one disk is erased, and the holder is down | The holder is lost; it returns; its disk is replaced, and returns after a second fork. |
| One replica lags, and two disks are empty. Their originals return one at a time. | No flag, with or without a wipe; `--assume-lost` |
| An old disk with a matching snapshot, or with keys copied back, while the holder is down | The holder returns before or after `--assume-lost`. |
| The newest parts are deleted | From every disk; from all but that of a stopped node |
| All journals are deleted | With or without the registry |
| The whole shard is down | |

With one shard, the holder also logs a drop that `--abandon-ddl` gives up, and the same flag ends the divergence when it returns.

Not covered:

- With `-config`: disasters, the rule for stale reads, and rows that expire, because the clocks of other machines can be wrong. In `manual` mode: backups.
- Disasters in two shards at once, and `INSERT ... SELECT`, token conflicts and backups during one.
- Abandoned DDL other than one `DROP PARTITION`, and whether the command's text names it.
- The count of a `--void-missing` that follows `--assume-lost` is compared only with its dry run.
- A backup that is copied to another node or loaded after `--void-missing`, exports, and a `MODIFY TTL` to another expression.

Power loss, full disks, clock jumps
and partitions between coordinators occur only on separate machines. A drop without a reply, or an insert with an unknown outcome, may
take effect at any later time, which weakens the rules for that partition or batch.

## Design

A general linearizability search is unnecessary, because a set of batches with drops has direct rules. Each read returns
a count and checksum for each batch and partition in a range of 300 batch IDs, so its cost does not grow with the run.

Two mistakes in the first version:

- **Clients waited for each reply.** Within a moment all of them waited for the one paused node, and the rest of the
  cluster was idle during the fault. That version found nothing in the 11 minutes that it checked. With clients that start
  requests at a fixed mean rate, fault 2 appeared after 14 seconds.
- **The check was quadratic.** A read without an upper batch ID was compared with every later batch. The first 30-minute
  run was stopped after 17 minutes for that reason.

## Does it notice?

Besides the unit tests, deliberately broken builds were run:

| Change | Run | Violations |
| --- | --- | --- |
| The block ID index is ignored | 20 s | 212 doubled batches, 15 accepted token conflicts |
| Stale answers are not marked | 60 s | 217 missing batches, 12 backward reads, 8 dropped rows. None in 20 s on one shard. |
| 319 is reported as 285 | 60 s | 11 refused batches present, and 7 consequences of them |
| `restore = "manual"` is ignored | 5 s | 18 inserts accepted after a wipe or rollback |
| The digest includes the log index | The same run | 6 changed digests |
| A broken HTTP body ends like a whole one | The same run | 3 aborted batches present |
| `DETACH PARTITION` does nothing | 15 s | 11 wrong results of the DDL script |
| `TRUNCATE` leaves no table-wide tombstone | One wrong `--assume-lost` | 1 truncated batch salvaged. The DDL script had not noticed: its partitions all exist, and are dropped one by one too. |
| Salvage replays nothing | The same | 82 missing batches |
| Salvage and `ATTACH BACKUP` change the block IDs | 15 s | 51 doubled batches |
| `--from-parts` adopts two parts of a partition | One disaster | 625 missing batches |
| `--void-missing` also gives up older parts, which are not salvaged | One disaster | The shard does not recover. |
| Part files are adopted without `--from-parts` | One disaster | 1 insert accepted before the command |
| Two reports always suffice for a restore | One wrong `--assume-lost`, twice | None then. [LEAD-16](bugs/LEAD-16.md) has the reason, and the check now notices. |
| `FREEZE` omits a partition's last part | 15 s | 5 missing and 4 partial batches |
| The TTL looks at a part's earliest row | 30 s | 40 missing batches |
| The TTL voids parts, so that replicas salvage them | 40 s | 9 expired batches back |
| The TTL drops nothing | 65 s | 3 tables with expired partitions |
| Parquet input ends after two row groups | 2 s | 56 partial batches |
| Every complete registry counts as untouched | One matching rollback | 1 insert accepted while the shard must wait, and 12 missing batches |
| A row's table version is ignored | Two forks | 43 dropped batches back, and 6 wrong results of the disaster's own table |
| `--void-missing` and its dry run count 10% too few rows | Three disasters | 7 wrong counts, of 9 |
| Any unconfirmed read is answered stale | Two unmounted disks | 28 stale answers without an outage. None in three losses of parts, in which no read was unconfirmed. |
| Received parts are not synced | 640 s with power loss | A part is on no replica, so the cluster does not recover. The periodic checks had shown only code 234. |

So the run in CI is a smoke test. Use several minutes after a change to replication or ingest.

## Faults found

1. **A corrupt part gave a permanent error.** With `read_scope=replica` the query failed with 246 and HTTP 500, although
   the replica was already fetching the part again. It now gets 234. Test: `TestCorruptPartIsReportedAndReadElsewhere`.
2. **Dropped rows came back** (27 batches in 390 s). A node forwards a small insert to the leader, and after 300 ms of
   silence saves it by itself. The client was acknowledged, the partition was dropped, and the drop forgot the block ID.
   Then the paused leader resumed and saved the forwarded copy as a reload. "Both attempts have the same block ID, so at
   most one adds rows" holds only while the ID is remembered. Reading the code showed a second path of the same kind: a
   delayed `Commit` whose ticket is still open after its retry has succeeded. Now a forwarded insert is declined by a group
   that has logged any DDL since it was sent, and a commit is outdated if one of its partitions was dropped since its
   reservation. Neither rule needs a clock. The cost is one more build for an insert that races with DDL. Tests:
   `TestLateForwardDoesNotUndoDrop` and `TestLeaderRefusesAttemptsFromBeforeDrop`.
3. **A stale replica from before `ADD COLUMN` failed the query** with 16 and HTTP 400, saying that the column was dropped.
   It now answers 369, so the query moves to another replica or is retried. Test:
   `TestStaleReplicaWithoutAddedColumnIsReplaced`.
4. **One flipped bit made a replica forget block IDs**, so a retry doubled rows and a token conflict was accepted. The bit
   was in Pebble's MANIFEST. Pebble takes any bad record there for the torn end of a write, so it deleted the table file
   that the record had added, replayed the newer write-ahead log, and reported nothing. The journal looked whole, and the
   replica later led. `journal.Open` now reads the MANIFEST first, and replaces the journal unless the bad record is cut
   short or ends in zeros. Test: `TestFlippedBitInFileListLosesAllKeysOrNone`, which flips every bit. Its first version
   passed without the fix, because after a plain flush the old write-ahead log was still there; a flush at a restart shows
   the loss. The journal has since replaced that reader with a count of its batches, which also detects a truncated MANIFEST.
5. **A first attempt was reported as a duplicate** (81 times in the first run on separate machines, and never on loopback).
   Under a one-way partition the receiving node's own attempt wrote the rows and ended with 319. The delayed forward then found
   them, and the node took its own error for a refusal. No row was affected. Fixed in 76c0ece.
6. **A retry of `INSERT ... SELECT` failed with 117**, although its source had not changed. The content hash depended on the row
   order, which a merge or another replica changes. Such inserts are now hashed in any order (c74816b).
7. **A replica did not catch up under load** for two minutes, while the machine's disk was saturated by other work. It did as
   soon as the clients stopped. From the code: a fetch of 256 files queued for each sync behind the inserts, and published nothing
   before its end. Fetches now have their own sync slots and publish in steps (eaf5dd8). The stall was not reproduced, so that
   cause is not proved.
8. **A node that was cut off from the catalog gave a permanent error**, 16 for `SELECT *` after `DROP COLUMN`. The check had also
   been excusing 47 after `ADD COLUMN`. The fix of that kind (c0e2a54) uncovered a worse case: such a node acknowledged a
   JSONEachRow insert and skipped the new column as an unknown field. The excuse is gone. Supplying the newest column in 2% of
   the inserts did not show the loss in 100 s on the old build. Doing so through every node right after `ADD COLUMN` showed it,
   and the 47, within 150 s; the fixed build passed with the same seed.
9. **`SELECT *` omitted a column that had been added**, even with `select_sequential_consistency=1`, on a node whose partition
   healed during the query (2 of 30 runs). A shard now refuses a plan whose asterisk predates a column (e774d23).
10. **A shard did not recover from the loss of two disks**, at the end of the 30-minute run. With both followers recovering,
    the leader resigns every 5 s, and a follower discards a transfer of the block IDs that began in an earlier epoch. So a
    transfer that needs more than 5 s never succeeds. One in this shard had already needed 70 s, against 1 s in the other. The
    probable reason, from the code and from journals three times as large: the index appends each received record without
    looking for an equal one, so repeated transfers multiply them. Runs of up to 22 minutes with less load passed this step.
    A leader now keeps its epoch while a responsive follower fetches the manifest, and the index returns each record once (cc0f649).
    The scenario `slow-snapshot-after-two-lost-disks` fails without the first change. Started with both, the failed run's shard 2 left
    the recovering state in 4 s, and its replicas counted the same rows.
11. **`--assume-lost` undid an acknowledged `DROP PARTITION`** in its shard, even when the holder returned (48 batches in the first run
    with disasters). The catalog had pruned the operation, so the restored group skipped it. See [lost DDL](lost-ddl.md).
12. **`restore --assume-lost` succeeded without restoring any table**, when it was sent to the replica with the empty disk. That node listed the tables
    before it had a catalog. In another run the lagging node confirmed an old catalog, and gave code 47 for an added column.
    The command now spreads the newest copy first (f40f595, with 11).
13. **Salvage discarded saved rows that had not expired** (4 batches). A TTL drop of one part counted as a drop of its whole partition on that branch. Now only DDL counts (91f0af6).
14. **`--from-parts` doubled a batch that had been dropped and loaded again.** From the record, a stopped replica still had the
    dropped copy, and both were adopted, because the rebuild compared no block IDs. It now voids the older of two parts that share a block ID.
15. **A stopping node gave a permanent error.** It found its journal corrupt during a `CHECK TABLE`, and answered with 394. A request that its replica's stop
    cancels is now retryable (df55f69).
16. **`--void-missing` hid 1.4 million intact rows for 0.6 s** in unmarked reads. An `OPTIMIZE` had merged the lost parts with them in the manifest, and a void takes whole
    parts. Voiding only the lost range would need the sources' row counts, which the manifest no longer has. So the leader now confirms no read until the replicas have salvaged.
    A directed test on real processes showed the fault in 7 of 7 variants before that change, and in none after it. **Two cases are open.** The index of the void is only in memory,
    so after a journal checkpoint and a kill of all replicas during the salvage, 74 unmarked reads lacked rows; it belongs in the manifest. And one follower whose salvage keeps failing
    now makes every read of the shard stale, although the others have replayed all rows.

Reviews beside these runs found [five steps that never ended](slow-recovery.md), and [two faults in the fix of 11](lost-ddl.md), one of which deleted saved rows.

Three first versions of the new rules were stricter than the product, and were changed after they failed:

- Expired rows came back after an acknowledged insert, 9 times at a load average above 300. Each of the five inserts that were examined had taken over 300 ms, so the probable cause is
  the node's second attempt. It was not traced. The rule skips such inserts, and guarantees.md lists the limit.
- After `--from-parts`, rows of attempts that were refused with 285 appeared, twice even after a drop that was sent before the command. P4 now names refused attempts.
- A holder's TTL had dropped a part that the adopted history expected, so the table needed `--void-missing` after the holder's return. The check now runs that command, and still requires every unexpired row.

## Narrowing the exceptions

A review had judged several exceptions wider than necessary, and directed tests had found losses that they excused or that the faults never reached.
Each row has a recorded history in the unit tests that the check now rejects.

| Was excused | Now |
| --- | --- |
| After `--from-parts`, any dropped row until the operator had repeated the drops | None. The operator repeats nothing. |
| After `--from-parts`, a refusal of any age, and a partial batch that had also been saved | Only attempts whose ticket can be open, and no saved batch |
| After a wrong `--assume-lost`, the loss of any partition with a drop during the fork | None |
| After `--assume-lost`, partial inserts, and inserts that the survivor had | Partial only in a partition that `--void-missing` has named |
| `--void-missing` after every assumed loss; voided rows that did not return with their holder | It runs only if a restore reports missing parts. With the holder back, only expired ones may be missing. |
| Absence 1 s before the TTL; a return of expired rows at any time after any disaster | 2 ms; only across `--assume-lost` or `--from-parts` in their shard |
| A missing or corrupt backup | Only if a fault damaged that node's disk after the table was created |
| Any stale read; any retryable reply to DDL as an unknown outcome | See the promises. |
| Old disks and old registries never shared a round. | They do. |

An insert slower than 300 ms could then still bring expired rows back. That was fixed, and [its exception is gone](bugs/TEST-204.md).

Three first versions were wrong, and were changed after they failed:

- The catalog's dry run reports the head before `--abandon-ddl`, and the command the head after its own entry. Positions are compared only for tables.
- A repeated `ADD COLUMN IF NOT EXISTS` got code 341 with a retryable status. It had changed nothing and only waited, so its outcome was known.
  statements.md now lists that reply.
- The operator ended the divergence of only the first of two returning disks. Each needs `--abandon-ddl`.

## Runs

### The first version

All on one shared machine, with two shards. Only the fourth row and the last three reached the final check.

| Build | Checked time | Acknowledged inserts | Answered reads | Result |
| --- | --- | --- | --- | --- |
| After fix 1, waiting clients | 660 s | 82,652 | 17,245 | No violation |
| After fix 1 | 390 s | | | Fault 2 |
| After fix 2, `manual` | 269 s | 41,633 | 5,852 | No violation |
| After fix 3 | 244 s | 34,615 | 4,429 | Fault 4 |
| After fix 2 | First 850 s of 30 minutes | 235,242 | 30,357 | No violation under 496 faults |
| The same run, to its end | 30 minutes | 492,265 | 63,542 | No violation |
| After fix 4, with the seed that found it | 10 minutes | 81,975 | 10,553 | No violation |
| After the fixes of `long-simulation.md`, seed 9041 | 2 minutes | 48,387 | 6,156 | No violation |

In the first 850 s of the long run, the recovery after a round took 1.4 s in the median. One took 15 s, for a reason that was not found.

### The extended check, on one machine

While the write path was being changed, 30 runs of 4 minutes followed the newest commit, with 2.1 million acknowledged inserts.
Seven failed: three with fault 6, one each with 7 and 8, and two with 9. The last runs had two shards:

| Commit | Seed | Time | Writers | Faults | Acknowledged inserts | Answered reads | Final rows | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e774d23 | 64001 | 30 minutes | 24 | 1,018 | 646,286 | 86,452 | 95,245,567 | **Fault 10.** No violation before that last step. |
| e774d23, `manual` | 64002 | 15 minutes | 12 | 397 | 154,569 | 22,722 | 30,279,490 | No violation |
| cd4d316 | 65001 | 22 minutes | 10 | 780 | 205,301 | 25,518 | 37,427,706 | No violation |
| 5da5f91 | 70501 | 5 minutes | 12 | 182 | 57,076 | 7,797 | 13,167,848 | No violation |
| cc0f649, with the fix | 64001 | 16 minutes | 24 | 542 | 332,293 | 44,028 | 49,109,935 | No violation |

The first and the last had their data on a disk; the others used a memory file system. In the first, the recovery after a round took 0.8 s in the median
and 67.5 s at most, which was the slow transfer of fault 10. It was stopped 3 minutes into that fault, so its rows were not read again.

| Commit | Seed | Time | Writers | Faults | Acknowledged inserts | Answered reads | Final rows | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7718056, disk | 64001 | 20 minutes | 24 | 564 | 374,958 | 56,023 | 57,695,563 | **Not in sync within 2 minutes.** No wrong row. |
| f382603, disk | 64001 | 30 minutes | 24 | 889 | 548,957 | 82,092 | 83,814,695 | No violation; one recovery took 91 s |
| f382603, `manual` | 81002 | 15 minutes | 12 | 542 | 143,353 | 21,314 | 29,324,719 | No violation |

Other work had saturated the disk during that failure: the load average was 750, and the median insert took 1.4 to 3.5 s. The status showed replicas that were 0 to 3 s
behind, and new tables without a leader. That cause is probable, not proved, and no fix addresses it. In the next run, recoveries of 35 and 84 s coincided with
median fsyncs of 20 to 90 ms, against under 1 ms otherwise.

### With disasters

These ran at 91f0af6, on a memory file system of a loaded machine. `-round-duration` was 1 to 3 s, except for seed 8811.

| Seed | Shards | Time | Disasters | Acknowledged inserts | Backups checked | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 8701 | 2 | 200 s | 11 | 34,980 | 18 | No violation |
| 8705 | 1 | 160 s | 9 | 26,236 | 10 | No violation |
| 8702, `manual` | 2 | 200 s | 10 | 32,147 | 0 | **Fault 14** |
| 8811 | 2 | 240 s | 5 | 55,417 | 28 | No violation |
| 8812 | 3 | 240 s | 11 | 40,355 | 17 | No violation |
| 8813 | 1 | 240 s | 11 | 44,663 | 17 | No violation |

An earlier run of 8702 failed because the check's operator did not restore its own truncated table.

| Commit | Seed | Time | Disasters | Acknowledged inserts | Result |
| --- | --- | --- | --- | --- | --- |
| 5ba640d, disk | 64001 | 1,509 s | 29 | 546,906 | **Fault 15** |
| 5ba640d, `manual` | 91002 | 248 s | 3 | 39,981 | **Failed:** the check's operator did not restore the other shard after `SYSTEM DROP REPLICA`. That step was added. |
| 5ba640d and 4872715 | 91002, 91003, 64001 | Five runs of 830 to 1,509 s | 166 | 887,585 | No violation until they were stopped for a newer commit |
| 4872715 | 94001 | 10 minutes | 34 | 87,300 | No violation |
| df55f69, disk | 64001 | 30 minutes | 31 | Over 600,000 | **Failed by the clock.** None with the measured clock. |
| df55f69, `manual` | 91002 | 30 minutes | 39 | 247,133 | The same |
| df55f69 | 91003 | 30 minutes | 79 | 258,257 | **Failed by the clock, and fault 16** |
| b4eea35 | 91003 | 30 minutes | 74 | 254,379 | No violation |
| b4eea35, `manual` | 91002 | 30 minutes | 36 | 243,568 | **Fault 16** |
| 14eda86 | 91003 | 14 minutes | 38 | 121,158 | No violation |
| 14eda86, `manual`, disk | 97001 | 14 minutes | 32 | 133,362 | No violation |

The machine was suspended three times during the runs of df55f69, for 136 s in all. The check took the wall clock to follow the monotonic one, so it reported thousands
of correct TTL drops as losses. Each operation now records the difference (b4eea35).

### With the narrowed exceptions

These had 4 writers and a memory file system. Two or three ran at a time on four cores of a loaded machine, so their insert rates are far below
those above. A second fork counts as a disaster.

| Commit | Seed | Shards | Minutes | Round | Disasters | Acknowledged inserts | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 74a776b, `manual` | 120101 | 2 | 7 | 12 s | 10 | 27,743 | No violation |
| 74a776b | 120107 | 3 | 7 | 12 s | 9 | 30,110 | **Failed:** 6 retryable replies, all to repeats with `IF [NOT] EXISTS` |
| 7d01c3a, `-disasters assumed` | 120110 | 1 | 5 | 2 s | 9 | 18,375 | No violation. Its first run **failed** by the operator's missing `--abandon-ddl`. |
| 7d01c3a | 120202 | 2 | 8 | 5 s | 14 | 30,767 | No violation |
| 7d01c3a, `manual` | 120206 | 1 | 8 | 10 s | 11 | 23,699 | No violation |
| b9744f8 | 120303 | 3 | 10 | 10 s | 12 | 43,671 | No violation |
| b9744f8 | 120308 | 1 | 10 | 10 s | 10 | 30,276 | No violation |
| b9744f8 | 120312 | 2 | 9 | 30 s | 7 | 31,867 | No violation |
| 09ddc48 | 120408 | 2 | 7 | 3 s | 12 | 27,292 | No violation |
| 09ddc48 | 120415 | 1 | 7 | 3 s | 11 | 20,793 | No violation |

Three earlier runs of 4 minutes at bfe56ee were stopped in their last step, which still lacked `--assume-lost`. One also showed the catalog's two positions.

### On separate machines

Six storage machines, three coordinator machines and a client ran several clusters at once, for 10.5 minutes. Power loss dropped
unsynced writes. It hit single machines, two replicas of a shard, all coordinators, and nine times everything. Each run also had
20 partitions (two-way, one-way and three-way), an erased disk in each shard, an erased ensemble (for the clusters with registry
damage), clocks that jumped by an hour, two full disks, packet loss and a freeze. The first run had 25 power losses and the first
version of the check; the later ones had 31.

| Commit | Seed | Restore | Registry faults | Acknowledged inserts | Answered reads | Final rows | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| de520b6 | 8101 | `auto` | 67 | 156,613 | 27,139 | 17,882,744 | Fault 5, 17 times |
| de520b6 | 8102 | `manual` | 73 | 138,738 | 26,732 | 16,487,563 | Fault 5, 32 times |
| de520b6 | 8103 | `auto` | 0 | 149,843 | 25,686 | 17,080,677 | Fault 5, 32 times |
| 47add82 | 9201 | `auto` | 59 | 219,892 | 31,524 | 33,866,401 | No violation |
| 47add82 | 9202 | `manual` | 70 | 208,015 | 30,795 | 36,826,833 | No violation |
| 47add82 | 9203 | `auto` | 0 | 220,629 | 31,428 | 36,342,376 | No violation |
| 7718056 | 82001 to 82003 | The same three | 129 | 614,724 | 89,616 | 92,993,648 | No violation |
| 5ba640d | 92001 to 92003 | The same three | 126 | 618,642 | 89,651 | 98,775,130 | No violation |
| c65af92 | 93001 to 93003 | The same three | 135 | 628,957 | 89,892 | 96,445,962 | No violation. One of the two disks was not erased. |
| acffe7f | 95001 to 95003 | The same three | 129 | 623,131 | 91,010 | 97,359,845 | No violation |
| 14eda86 | 96001 to 96003 | The same three | 133 | 618,971 | 90,520 | 99,073,546 | No violation |

After a power loss, a node's start took up to 13.8 s in the first run, and 0.63 s in the second. The second had twice the cores,
and verified staged files in parallel; their shares of the gain were not measured.
