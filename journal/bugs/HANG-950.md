# HANG-950: a lone replica that had missed `add-nodes` refused stale reads

**Found by** an independent test of the operator's procedures, on real processes. A replica of a cluster with one shard was down during `add-nodes`, and returned with the old cluster file while both peers were down.
After a wipe, reads got code 369 on every node instead of a stale answer.

**Cause.** The added shard restored the catalog's key, which names the join. A replica that lacks a named entry [does not take absent keys for a wipe](WRONG-101.md), because the entry can be a drop.
It could not fetch the entry, since only nodes that it did not know had it. Those called it, but sent an entry only at its commit.

**Fix.** A voter whose shard a reporter does not know sends it the next 16 entries at each check, about every 2 s. Once it has the join, it fetches the rest. The notification for that already existed.

**Test.** `TestLoneReplicaThatMissedJoinAnswersWithoutRegistry`.

**What remains**, by reading. A notification carries no entry above 64 KiB, so such an entry before the join still needs a peer or the new cluster file.
