# WRONG-650: the drill printed 19778 for "bytes fetched / bytes lacked"

**Found by** a wipe on 120 machines with automatic restores, in which one replica of each shard was stopped from outside the drill.

**Cause.** With automatic restores the drill reads the replicas before the damage, when the lagging one is down. A local drill has read that replica before
killing it, but a remote one has no reading. It compared the other two, which differed by the inserts in flight (0.2 MB), and divided everything that the third fetched by that.

**Fix.** A shard has a lack only if all three replicas were read, and one had missed at least half of the lag rows. The ratio covers only such shards, and is absent without any.
Reading the replica when it returns would race with its fetches. Reading it in each second of the steady stage lists 30,000 parts, which would change the workload.

**Tests.** `TestLackNeedsEveryBaselineAndLaggingReplica` and `TestFetchRatioOmitsShardsWithoutMeasuredLack`. Two generators against six nodes of 81409328, with
one replica of each shard killed from outside, now print no ratio.
