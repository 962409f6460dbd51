# HANG-308: if shard 1 dies during a drop, the other shards refuse inserts until it returns

**Found by** a model that wrote none of the code, as a tester, on real processes with a timed kill. **Open.**

**How it shows.** A node of shard 1 runs `DROP PARTITION` on the source of a view, and the shard dies between the seal and the drop. Inserts into shard 3 still got code 242 after 60 s. When shard 2 runs it and dies, the seal is removed after 20 s.

**Cause.** In `runDueArchive`, only the nodes of shard 1 remove an abandoned seal.

**Options, not built.** Let the other shards of the catalog's voters do so, after a longer delay.

**Test.** `TestExpectedFailureOtherShardsKeepAbandonedSeal`.
