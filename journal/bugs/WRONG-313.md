# WRONG-313: a restored view read the original database

**Found by** a model that wrote none of the code, with a view of `cluster('{cluster}', ads, events)` and `RESTORE DATABASE ads AS monday`.

**Cause.** The restore renamed only plain names, and its guard found the former database only before a dot or a quote.

**Fix.** It renames the arguments of `cluster` and `clusterAllReplicas`, and the guard refuses those in clauses that it does not rewrite. A view that was restored before is equal to one that a user wrote so, and has to be created again.

**Cost.** None.

**Test.** `TestStatementsOnThreeShards/reports`.
