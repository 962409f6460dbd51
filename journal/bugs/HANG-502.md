# HANG-502: with one replica down, a view's target refuses ADD COLUMN and MODIFY TTL

**Found by** a model that wrote none of the code, by comparing statements with v0.4 on real processes. No release had it.

**How it showed.** `ADD COLUMN host String DEFAULT domain(url)` on the target of a materialized view got code 210 or 242 while one node was down.

**Cause.** The check of a stored expression first archived the views, which needs every replica.

**Fix.** Only a `DELETE` does that, which needs the archive anyway. The rules of views already refuse a default of the target that can fail.

**Cost.** The check of a TTL does not see the rows that are not archived yet. One for which the TTL fails is kept and reported, as any later row is.

**Test.** `TestTargetOfViewIsAlteredWithoutOneReplica`.
