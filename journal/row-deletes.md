# Deleting rows

[Deletes](../docs/deletes.md) has the behavior and the rules. Three requirements conflict:

- No retry, rollback, salvage or backup may bring a row back. That asks for a record that is kept forever.
- The erased value must leave the cluster. The record cannot be the condition, then.
- A nightly delete must slow no scan, and a table without deletes must pay nothing.

## What a delete is

| Option | Result |
| --- | --- |
| Each shard's log replaces the parts that have a match | A fork loses that entry, and salvage then replays rows that the shard has never seen. Every restore rule would need a case for it. |
| A bitmap of deleted rows for each part | Replicas merge independently and have other row orders, and a file that returns later has no bitmap. |
| **A catalog entry with a table version, as for a drop** | The catalog cannot fork silently, and every insert already has a version. The logs, the digests and the fork rules do not change. |

So the rows of an insert are a function of the insert and the catalog, and any replica can compute them at any time. One rule follows: a file has an applied version,
and whatever reads its rows applies the later deletes or refuses. Scans, merges, salvage, backups and the extraction of an insert all open files through that check.

## Where the condition is

| Option | Result |
| --- | --- |
| In the entry | Stays in every journal, snapshot and backup of etcd. |
| Keyed hashes of its constants | Works only for equality, and a user ID has so few bits that the hash is the value. |
| Encrypted, with a key that is erased | The key needs the same file and the same erasure, and a list of 100,000 IDs would stay in the catalog. |
| **A file on the replicas, with its salted hash in the entry** | An entry has a fixed size. The file needs its own copies before the entry, and a fetch. |

Once the condition is erased, a file from before the delete cannot be judged. Keeping every condition for that case would defeat the erasure, and rewriting backups
would change files that an operator copies elsewhere. So a node keeps a condition for as long as one of its own backups or held files needs it, `system.mutations` names
those files, and a file that arrives later is refused until the operator accepts it.

## How a file says what it has applied

| Option | Result |
| --- | --- |
| One version for each replica and table | Wrong for each file that is fetched, salvaged or copied back later. |
| In the footer | Rewrites every file of the table for each delete. |
| **A suffix of the name** | An unaffected file needs one hard link. The version travels with the file, also into a backup. |

## TTL

Removing expired rows in local merges would make replicas differ for hours, so that a count could rise from one query to the next, and a merge would change the rows
of a projection. An expiry is therefore a delete whose condition is the TTL at an agreed time. That costs two catalog entries, so `merge_with_ttl_timeout` has a minimum.

A projection's cached states are keyed by the parts that they cover. The key now includes their deleted rows, so only the partitions with a match are computed again.

**A load reported success, and returned no row.** `TestLoadDetectsReloadedRewriteOfExpiredRows` failed once under load, and 12 of 12 times with a check of the TTL every 0.5 ms. No cache or stale read was involved.

- `FindExpiry` dropped whole parts before its shard had logged `MODIFY TTL`, so it dropped none, and then waited for that version to search the rows. An expiry followed, which leaves the inserts in the table. Both steps now wait for the version.
- `ATTACH BACKUP` skips such inserts, and said so only with `allow_deleted_rows = 1`, although expired rows return without that setting. This needed no race for a partly expired part.
  It now gets code 36 if an expiry of an earlier TTL matches a row of the backup. An error for every expiry would also fail each repeated load under an unchanged TTL.

## Measurements

`go run ./bench delete --repeats 2` erases users with one row in each of the 7 parts of 100 million rows, so every part is rewritten. One run on an idle machine with
32 cores, with the default memory. The three replicas had eight threads each, and shared one disk.

| | Lodestone, three copies | ClickHouse 26.7, one copy |
| --- | ---: | ---: |
| Until the rows are hidden, s | 0.03, 0.03 | 0.18, 0.17 |
| Until they have left the disks, s | 16.8, 12.6 | 10.7, 9.2 |
| CPU-seconds for one copy | 23, 14 | 72, 64 |
| A scan before, while the rows are only hidden, and afterwards, ms | 73, 140, 79 | 279, 289, 268 |

| Serial inserts of 10,000 rows | Median, ms | Slowest, ms | Largest heap of a node, MiB |
| --- | ---: | ---: | ---: |
| Alone | 15 | 29 | 1,032 |
| During an erasure | **186** | **2,222** | 1,062 |

A rewrite yields the CPU to inserts, but nothing limits its writes: up to 12 GB in 14 s here. That is the likely cause, because with 30 million rows on tmpfs the slowest insert took 60 ms.

The drill (`--reference --pin --parts 300`, three alternating runs) is no slower: 1.53, 1.32 and 1.19 CPU-seconds per million rows before the commit of `DELETE`, and 1.27, 1.11 and 1.15 with it.

Each of 50 deletes added 640 bytes to the log of the catalog, which is never compacted: 230 KB a year for a nightly one.

## What was wrong at first

The rule was in the simulator, with drops, forks and wipes, before it had I/O.

| Assumption | Counterexample | Now |
| --- | --- | --- |
| A replica can fetch any copy of a part | If the only copy preceded an erased condition, two replicas fetched it from each other and set it aside without end. | The sender checks the applied version. |
| A salvage that cannot judge a file has nothing to replay | Another replica deleted the same file meanwhile, as already handled. | `replay.CanJudge` holds it. |
| An erased condition is rare enough to ask the other replicas each time | In the history check, an old disk with 50 files returned after 40 deletes. Its salvage made 4,000 calls in each pass, and never ended before the next delete. | The answer is kept. |
| A queued insert needs only the deletes at its delivery | Its retry can reach the home first, after the delete, and is then a later insert. | `DELETE` first waits for the queues. |
| The TTL needs no rule of its own for the combining engines | `TTL last_seen` over a `max` column removed the older shares of a live total. | Refused, as for `DELETE`. |
| A catalog that has the last finished delete has the unfinished ones too | Seed 880715: the log was ahead of the node's catalog, so an old file was read without the newest delete. | The unfinished ones always come from the log. |
| A rewritten part has no trace of the deleted rows | The dictionary of a `LowCardinality` column kept their strings. | The encoder writes only the entries in use. |

Of five rules that were removed in turn, the random schedules found four within 500 seeds. They do not reach the hold of a last copy that precedes an
erased condition, which `TestOldDiskReturnsNoErasedRow` covers.
