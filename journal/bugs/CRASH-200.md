# CRASH-200: a clone with the original's host names ended the original's nodes

**Found by** a model that read the manual of v0.4 for documented limits. Copies of a cluster's data directories start in another network, under the same host names and on the same etcd, without `relocate --clone`.
Each copy supersedes its original through its key in etcd. Every node of the original exits with code 3, and later waits for an operator beside [the keys of the clone](../copies.md).

**Cause.** The newer process of a node always prevailed, because a replacement has to end the process that it replaces.

**Fix.** A replacement reaches at least one running peer, and a clone reaches none. If all three processes of a shard run and none receives the heartbeats of the newer one, they ignore its claim.
The process of that node lists it as refused in its key, and the copy exits with code 3. The original then replaces what the clone has written to the registry, as two `verified` replicas always have.

| Option | Outcome, by reading |
| --- | --- |
| Refuse the newer process whenever the older one answers through etcd, as [first proposed](../unfixable-cases.md#inserts-upgrades-and-clones) | Rejected. It ends the promise that a replaced process which still runs exits (`TestOlderProcessOfNodeExits`). And each restart would register only after a timeout, during which a freeze cannot be ordered ([TEST-476](TEST-476.md)). |
| Refuse it if the older process has one peer | Rejected. The third replica can then have committed entries with a real replacement, which the refusal would abandon. |
| Refuse it at any age | Rejected. A whole shard that resumes from a pause would end the replacements that have run since. The key therefore has the time of the first registration, and a paused process refuses nothing. |
| Decide at the first check | Rejected. A replacement can register before its link is up, and a late heartbeat would end the original. |

**Cost.** Copies cannot take over from a site whose three nodes still reach each other and etcd: stop those first. A replacement that reaches no peer for two checks is refused too.
A process that is partitioned just as it is replaced exits one check later. The key has two more fields, from cluster format version 5. No start waits.

**Tests.** `TestRunningShardRefusesUndeclaredClone`, with inserts into the original throughout, and `TestOnlyCompleteShardRefusesUnreachableSuccessor`. The copies have other ports and are declared as moved. No test has two networks with equal names.

**What remains.**

- A shard with a node down, before finalization, or with clocks that differ by over 5 s still loses its processes to the clone. `TestExpectedFailureUndeclaredCloneEndsIncompleteShard` shows the first.
- The clone runs for up to three checks, which is 4.5 s, or 0.45 s for each shard above ten. The original's inserts can be refused meanwhile. DDL in the clone during that time reaches the shared key of the catalog, which the original's voters never overwrite.
  An independent test showed that in 6 of 6 trials: the catalog waits until the registry is erased. No fix was attempted. `TestExpectedFailureDDLOfCloneBlocksCatalogOfOriginal` shows it.
