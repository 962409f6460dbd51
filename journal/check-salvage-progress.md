# A check of the fixes for salvage progress, moved streams and discards

A model that wrote none of the code read the fixes of [WRONG-206](bugs/WRONG-206.md), [WRONG-840](bugs/WRONG-840.md), [LOSS-870](bugs/LOSS-870.md), [LOSS-307](bugs/LOSS-307.md), [WRONG-207](bugs/WRONG-207.md),
[WRONG-211](bugs/WRONG-211.md) and [WRONG-871](bugs/WRONG-871.md), and ran real processes of 20c17905. It found no regression, and three remainders, which were open in that build. Each repeated, and passed without its trigger.

| Find | Cause |
| --- | --- |
| LOSS-307: after one `Null` table of v0.4 has claimed a stream, `system.streams` still shows its offsets under the other. A producer with fewer records sends nothing, so it gets no code 36. | Only `PlanStreamClaim` reads the owners. |
| WRONG-207: a discard follows the start of a node on an empty disk within seconds. The other two disks are lost, and an old copy of one replays the insert without a command. | That node had no copy of the held file yet, so `discardHeldInserts` stored the marker without the keys. |
| A forced restore gives up a batch, the stream moves, and the batch is sent again. A stale read of the old disk then counts it twice. v0.4 does so too. | Only a grown table records a loss, so the fence of WRONG-840 does not apply. |

**Without a find.**

- After a finished salvage, also one of v0.4 with a rolling upgrade: seven crashes and a pause under load. None of 3,835 reads was marked, refused or wrong.
- Twelve streams that begin above 0, eight of them through `Null` tables, with 307 moves across a rolling upgrade, and four backups and restores. No mark, gap or double appeared.
- Stale reads of a grown table after a forced restore, while another shard lacked its quorum, also with a drop, `ADD COLUMN`, a queue, a second wipe and a restart of all nodes.
- `--from-parts` that adopts doubled offsets: each result was marked.

**Tests.** No changed test became weaker. `clearSalvageMarks` clears only the mark, so the content of such a read is judged as unmarked. Its new case ends with a `DataLossFault`,
but never after a `ForcedRestore`, and `waitForUnmarkedReads` reads only the shard of the fault. So the check can miss a mark that stays on another shard of a table with a queue.

**Only read.** WRONG-871, and a forced restore of a moved stream's first shard. The action that `status` names for doubled offsets omits the manual's "let the producer fill any earlier gap", which `SKIP STREAM` closes.
`hasHeldCopies` takes any held file of a peer for a copy. Claims beside a Kafka view, and a second `ADD SHARDS` after a loss, were not run.
