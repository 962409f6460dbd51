# HANG-540: after a void, salvage waited for the replica that was assumed lost

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-207](WRONG-207.md), and a script on real processes. No release has it.

**How it showed.** One replica is down, and `restore --assume-lost --void-missing --omit-unproven` hands parts to salvage. Both running replicas then stayed out of sync
until the third had started: `SYSTEM SYNC REPLICA` timed out, and `salvage replay` found nothing. v0.4 held the insert, and replayed it.

**Cause.** Salvage omitted only a peer that had not journaled the last forced epoch start. A void under a running leader starts no epoch.

**Fix.** A replica has rejoined once it has journaled the last void too. [WRONG-542](WRONG-542.md) makes an idle log show that, so salvage still waits for a peer that was present.

**Cost.** None.

**Test.** `TestVoidBesideAbsentReplicaIsMarkedAndDoesNotBlockSalvage`.
