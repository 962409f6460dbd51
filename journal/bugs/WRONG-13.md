# WRONG-13: a trailing SETTINGS clause let INSERT SELECT save a partial result

**Found by** independent tests of the clients and of request histories. With one shard down, 10 of 20 rows were saved.

**Cause.** The executor applied the clause after the insert had enforced `select_sequential_consistency`.

**Fix.** The enforced values follow the clause. They include `skip_unavailable_shards = 0`, which also covers `clusterAllReplicas`. A subquery could already
change neither.

**Cost.** Such an insert fails while a shard or node that it reads is unavailable.

**Test.** `TestInsertSelectCannotOmitShard`.
