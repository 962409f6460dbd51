# LOSS-207: two lost journals could fork a shard whose checkpoint was partial

**Found by** a model that reviewed the simulator's oracle. Writes resume before a large checkpoint is whole. If the third replica was behind that checkpoint, and the other two then lost their journals,
the registry could not continue any journal. The shard needed `--assume-lost`, which gave up entries that a whole checkpoint would have kept.

**Fix.** A restore defers its checkpoint only if all three replicas have durably reported the adopted position. The log of the partial registry then continues whichever journal survives, and the decision is that for a whole checkpoint.
With a replica down, empty or behind, the checkpoint is written first.

**Option.** Always writing it first would return to the 6 to 30 s of [333 shards](../partial-checkpoint.md), for a case that needs three lost journals.

**Cost.** A shard with a replica down or behind resumes after its checkpoint, as before that change: about 0.4 s later in its measurement with 16 shards. [A later check](../check-evidence-and-salvage.md) measured 0.70 to 0.78 s instead of 0.36 s, with 45,000 parts.

**What remains.** If no current journal answers while the checkpoint is partial, the shard waits. If all three are lost for good, `--from-parts`, which that always needs, adopts the files instead of the registry.

**Tests.** The scenarios `restore-without-replica-and-lost-holders`, with the mutation `partial-needs-all-journals`, and `partial-checkpoint-and-one-journal`.
The oracle now lets an epoch give up a partial registry only if no reporter has an intact disk.
Two earlier scenarios made a partial checkpoint with a replica down. `partial-checkpoint-and-lost-holders` now gives that replica an old disk instead.
Only v0.4 reaches the state of `partial-checkpoint-and-old-disks`, so its mutation also restores that behavior, and `TestPartialRegistryShowsOldDisks` checks the decision.
