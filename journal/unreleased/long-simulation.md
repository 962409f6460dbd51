# A million schedules: additions

Commit 4651145 added this text to [the entry](../long-simulation.md). It describes that commit, whose work is not in the product.

On 69da9db, the seeds from 73,000,000 to 73,099,999 had two violations: 73089206 and 73093483.

| Fault | Found by | Test |
| --- | --- | --- |
| A void kept an abandoned merge that lay within the lost part, although it held rows that had expired since. It understated the loss by those rows. | Reading | `partly-dropped-file-is-no-survivor`. A name cannot tell such a file from a proper source, so both go through salvage, and the count can be too high. |
| Indexing restarted the window of an old generation. An equal insert was taken for its repeat, after the window of a newer one had ended. | Seed 72007660 | `TestIndexingDoesNotRestartWindowOfEarlierGeneration` |
| A crash undid one rename of an applied insert, and another of its parts was destroyed. After a fork, the staged part was deleted although it was the last copy. | Seed 73089206 | `TestIncompleteInsertIsSalvagedOnlyIfItWasApplied` |

In seed 72016826 it counted the staged files of a refused replay as copies of voided rows, after faults had destroyed all three real ones.
In seed 73093483 it did not apply a given-up drop to rows that a retry had moved into the dropped partition.

## Open violations with placement

200,000 schedules with seeds from 80,000,000 had two, on 85796ef:

- 80127484: an idle group logs an entry, after a further election once the faults have ended. No row is affected.
- 80149117: all journals are lost before the first epoch, and `--from-parts --void-missing` rebuilds an empty shard. The oracle rejects the rebuilt history although nothing was committed.
