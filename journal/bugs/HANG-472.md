# HANG-472: stalled exports stop the views of Kafka and Null tables

**Found by** a model that wrote none of the code, as a tester, on real processes.

**How it shows.** The clients of about 140 `SELECT *` stop reading, on a node of 2,048 MiB. An insert into a `Null` table whose view has an expression gets code 241 there. If that node leads the target of a Kafka view, the view stores nothing, although both followers are idle. Both continue when the exports end, and nothing is lost.

**Cause.** `view.NewTransform` charged a view to the node's memory for queries, without an account, so no share was kept for it. An export cannot be preempted once its result has begun. A failing Kafka partition gives no turn to a follower.

**Fix.** Views have a guaranteed share: together they get an eighth of that memory even while queries hold all of it. The total can so exceed the limit of queries by a twenty-fourth of the node's memory. Charging views to the memory for inserts was not built: an insert that holds its rows would wait there for its own view. Stalled exports still refuse other queries, and the tester's run on real processes was not repeated.

**Test.** `TestExportsLeaveMemoryForView`.
