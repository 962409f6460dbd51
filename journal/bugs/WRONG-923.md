# WRONG-923: a node with an outdated cluster file reported a drop too early

**Found by** the catalog's simulator, with seed 8200400131, in one of 2,700 new schedules.

**How it showed.** `DROP TABLE` succeeded while the last shard of the table still had it, and could acknowledge inserts.

**Cause.** The statement waited only for the shards that its node knew. That needs a shard that was added through cluster files, of which the catalog has no record.

**Fix.** An unknown shard counts as pending, so the statement gets code 341, and names the cluster file.

**Test.** The scenario `drop-through-outdated-cluster-file`.
