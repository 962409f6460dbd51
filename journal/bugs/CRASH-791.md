# CRASH-791: a flood of long queries exhausts the memory of a node

**Found by** a model that tested the limits, as a lead. [The measurements](../limit-leads-memory.md#many-long-queries) show a node that its cgroup ends.

**Cause.** A syntax tree, of 4 MB for a list of 100,000 numbers, counted nowhere. The queue for the start limits how many are being parsed, but not how many are kept. A query without a stored table waits in no further queue.

**Fix.** A query above 4 KiB holds 16 times its text of a budget of 1/12 of the node's memory, from before its parsing to its end. Four times as many wait in order for up to 30 s, and others get code 202 at once.

**Cost.** A node of 2 GiB runs 14 queries of 750 kB at once, or 160 of 67 kB. Stalled exports with 10 MB of text in total would keep all other queries above 4 KiB waiting.

**Test.** `TestLongQueriesWaitForMemoryOfTrees`.
