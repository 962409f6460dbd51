# WRONG-926: a node that had missed ADD SHARDS read no rows of its own replica

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** A node of the added shard was paused during the statement. A sequential read with `read_scope = 'replica'` then returned 0 rows without a mark.

**Cause.** Under the earlier definition the node has no group, so no shard compared the version.

**Fix.** The first shard compares it, with a read of no rows.

**Test.** `TestLaggingNodeOfAddedShardReadsItsRows`.
