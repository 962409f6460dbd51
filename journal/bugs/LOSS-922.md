# LOSS-922: FREEZE on a node that had missed DDL made an incomplete backup

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** A node was paused during `CREATE MATERIALIZED VIEW`, `EXCHANGE TABLES` or `ADD SHARDS`, and got a `FREEZE` as it resumed. The backup lacked the rows of the view or the added shards, or had the other table.

**Cause.** `FREEZE` and `UNFREEZE` resolved the name in the local catalog, and no replica compared the version.

**Fix.** They first compare it with the version that the shard has logged, as `DESCRIBE` does. A confirmation of the catalog was rejected: it would refuse the `FREEZE` of one node while another shard of two is down.

**Test.** `TestLaggingNodeFreezesCurrentTable`.
