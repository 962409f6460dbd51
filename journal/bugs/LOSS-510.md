# LOSS-510: A node with an older catalog dropped a table above the limit

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A node was paused while a table was created and filled, or exchanged with an empty one. A `DROP TABLE` that reached it first succeeded above `max_table_size_to_drop`.

**Cause.** The guard resolved the name in the node's own catalog, where it was absent or empty. The statement then ran on the present one.

**Fix.** The guard confirms the catalog first. A rename during the measurement, which lasts up to 2 s, is still not noticed.

**Cost.** One more confirmation of the catalog for each drop.

**Test.** `TestDropGuardOnNodeWithOlderCatalog`.
