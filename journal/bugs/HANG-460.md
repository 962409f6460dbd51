# HANG-460: a node on an empty disk could not rejoin after both peers were replaced

**Found by** a model that wrote none of the code, on real processes. In a cluster of one shard, two nodes were replaced, and the third kept its cluster file, as the runbook allows. On an empty disk it then stayed `recovering`.

**Cause.** Only the catalog has the addresses of successors, and the empty node could ask for it only at the retired addresses of its file.

**Fix.** Until it has confirmed its catalog, a node reads its shard's registrations every 2 s. The key of a successor has its address. If a peer is unreachable and has such a key,
the node fetches the catalog once from there. The catalog and the file then decide the addresses, as before.

**Option.** The handshake of a successor also has its address, but so has that of every other caller, including a second process of a node, and one whose own file names it differently.

**Cost.** One read of etcd every 2 s while a node's catalog is unconfirmed. The search needs etcd, and a successor that has registered since the last wipe.

**Test.** `TestEmptyNodeFindsSuccessorsOfBothPeers`.
