# HANG-472: stalled exports stop the views of Kafka and Null tables

**Found by** a model that wrote none of the code, as a tester, on real processes. **Open.**

**How it shows.** The clients of about 140 `SELECT *` stop reading, on a node of 2,048 MiB. An insert into a `Null` table whose view has an expression gets code 241 there. If that node leads the target of a Kafka view, the view stores nothing, although both followers are idle. Both continue when the exports end, and nothing is lost.

**Cause.** `view.NewTransform` charges a view to the node's memory for queries, without an account, so no share is kept for it. An export cannot be preempted once its result has begun. A failing Kafka partition gives no turn to a follower.

**Options, not built.** Charge views to the memory for inserts, or keep a share for them.

**Test.** `TestExpectedFailureExportsLeaveNoMemoryForView`.
