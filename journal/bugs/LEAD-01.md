# LEAD-01: faults that were found after 9e569eb

The journal of commit 4651145 describes them. These are the ones that concern 9e569eb:

| Fault | Found by | Fix | Test |
| --- | --- | --- | --- |
| A void kept an abandoned merge within the lost part, with rows that had expired since. | Reading | A file that overlaps a tombstone is no survivor, and is salvaged. The reported loss can be too high. | Mutation `partly-dropped-file-is-no-survivor` |
| A crash undid one rename of an applied insert, and another of its parts was destroyed. After a fork, the staged part was deleted. | Seed 73089206 | It is salvaged if another part has its final name. | `TestIncompleteInsertIsSalvagedOnlyIfItWasApplied` |
| The sweep of a replica on an abandoned branch deleted a block ID that a snapshot transfer had just brought. A retry counted twice. | 1 of 2,000 schedules | No sweep during a transfer | `TestNoBlockIDIsObsoleteDuringSnapshotTransfer`. A scenario showed the doubled row with 50 of 50 seeds, until the IDs of expired rows were kept for a day. |
| The oracle counted a refused replay as a copy. | Seed 72016826 | [LOSS-17](LOSS-17.md) | |

Indexing that restarted the window of an old generation (seed 72007660) is no bug of 9e569eb, which looks only at the newest generation.

Three further seeds select other schedules here, so they were not reproduced. That journal describes no lost row for any of them:

- 73093483: the oracle did not apply a given-up drop to rows that a retry had moved.
- 80127484: an idle group logged an entry after a late election.
- 80149117: the oracle rejected `--from-parts --void-missing` of a shard that had never committed anything. Seed 5025884 showed
  the same here, and the oracle now accepts any successor of the empty history.

All other faults there need placement, pending inserts or `MODIFY SHARD COUNT`, which the product lacks.
