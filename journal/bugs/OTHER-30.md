# OTHER-30: `status` on a node without etcd reported a lost quorum

**Found by** an independent test of link faults. All nodes saved inserts, but one reported `CRITICAL` and referred to "Ensemble lost".

**Cause.** The quorum was judged by the connections of the answering node alone.

**Fix.** A leader already makes a linearizable read of its registries for each report. If one has succeeded, there is a quorum. `status` is then `DEGRADED`, and refers to that node for the state of the coordinators and the catalog.

**Cost.** One field in the report, within version 5. The list of coordinators still shows the view of the answering node. Without any leader, as in a cluster without tables, nothing proves the quorum and the status is as before.

**Test.** `TestRegistryReadOfOtherNodeProvesQuorum` fails without the fix.
