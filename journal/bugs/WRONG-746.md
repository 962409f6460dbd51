# WRONG-746: a read of one replica was not marked after another shard had given up inserts for it

**Found by** a model that wrote none of the code, as a tester, with a history check that judged the reads during forks.

**How it showed.** Shard 2 had queued inserts for shard 1, and `restore --assume-lost` gave them up. A read of s1r1 with `read_scope = 'replica'` had 0 rows without a mark, and 90 after the salvage.

**Cause.** The read asked shard 2 for its queue, and ignored `MayLackRows` and `Salvage` in the same reply.

**Fix.** They now have the effect that they have in the read's own shard: a mark, or code 369 while an insert is pending or held if the settings forbid one. A `FREEZE` of one node is marked too.

**Cost.** The reply does not say whether the lost rows were queued, so every loss in such a shard marks those reads.

**Test.** `TestReadsAreMarkedWhileLostQueuedInsertsCanReturn`. The refusal has no test of its own.
