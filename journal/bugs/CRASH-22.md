# CRASH-22: `ATTACH BACKUP` crashed a node whose cluster file lacked a shard

**Found by** an independent test of the operator's procedures. A node kept its old cluster file when a shard was added. `ATTACH BACKUP` of a dropped partition,
without `ON CLUSTER`, ended it with `index out of range [1] with length 1`.

**Cause.** The load asks every shard of the table whether the partition was rewritten, and indexed the topology by the table's shard count. Only `ON CLUSTER` compared the two.

**Fix.** That query makes the same comparison, and gets the same error. A load that needs no other shard still works.

The other indexes into the topology were read. Inserts, `OPTIMIZE`, restores, salvage and DDL reach a shard only through leader discovery, which refuses an absent one.
Queries compare the counts. The catalog's voters and `status` take their shard numbers from the topology.

**Cost.** None.

**Test.** `TestClusterFileWithoutShardIsReported`.
