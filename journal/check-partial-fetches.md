# A check of partial fetches

A model that wrote none of the code tested [OTHER-09](bugs/OTHER-09.md), [WRONG-911](bugs/WRONG-911.md) and [WRONG-216](bugs/WRONG-216.md) on real processes, with one shard. The results are those of commit 20c17905.

| Find | Cause | Before the change |
| --- | --- | --- |
| `SYSTEM SYNC REPLICA` succeeds on an old disk whose file precedes a finished `DELETE`. The replica then gives that file up, and fetches the whole part. If its peers stop in between, it answers no read. If their disks are lost, no replica has the part (4 of 4 runs). | The peer counts the unreadable file as held. The test of OTHER-09 and its row of 914 bytes read `fetched_bytes` before the second fetch. | Correct |
| A download of the newer inserts does not resume after a restart of the peer, and each attempt keeps a temporary file: 78 MB were fetched for 12 MB, without finishing. | Another process encodes the same rows as other bytes. | It resumed. |
| `RENAME t TO live`, `RESTORE t`, a `DELETE` in `live`, `DROP TABLE live` and `RENAME t TO live` return the deleted rows. | The check exempts the name of a dropped table. | The same |
| So does `CREATE OR REPLACE TABLE t AS copy` with `INSERT INTO t SELECT * FROM copy`. | That of [WRONG-913](bugs/WRONG-913.md) | The same |
| Without the catalog, `EXPLAIN` of a view, a dictionary or a `Null` table gets code 242. Every `SELECT` still answers. | A recorded cost of WRONG-216 | It answered. |

**No other rows** were on the old disk, before or after its merge, in one run each of: deletes, an expiry, added, dropped, widened and renamed columns, replacing and summing tables, a view, a projection, an index, a detached partition,
a stream, a restored table, wipes, `--assume-lost`, 10,000 inserts, a requester of v0.4, a corrupt first file, and two old disks with overlapping files. The merged bytes often differ, as [the format](../docs/storage-format.md) allows.

**Opinion.** Undo the partial fetch, unless the first find is fixed and its test waits for the merge. It saves bandwidth after a rare fault, but made a successful sync untrue.

**Changed tests.** Those of [TEST-914](bugs/TEST-914.md) and [OTHER-203](bugs/OTHER-203.md) pass, and still require what they did.

**Not tried.** `--from-parts` on overlapping files, full or slow disks, expired block IDs, and load during the rewrite. [WRONG-910](bugs/WRONG-910.md) and [OTHER-912](bugs/OTHER-912.md) were only read.
