# WRONG-541: results that lacked voided rows were not marked while their holder was down

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-206](WRONG-206.md), and a script on real processes.

**How it showed.** After `restore --assume-lost --void-missing` under a running leader, an unmarked count was 10. It became 20 when the holder returned.

**Cause.** That of [HANG-540](HANG-540.md): only a forced epoch start counted as the loss of a replica.

**Fix.** A read is marked until each replica has journaled the last void. The rules of streams are unchanged.

**Cost.** A shard that has given up rows compares three indexes for each read.

**Test.** `TestVoidBesideAbsentReplicaIsMarkedAndDoesNotBlockSalvage`.
