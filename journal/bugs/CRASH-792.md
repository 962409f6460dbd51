# CRASH-792: one row with a huge sort key ends its node

**Found by** a model that tested the limits, as a lead. [The measurements](../limit-leads-memory.md#a-huge-sort-key) show a node that its cgroup ends.

**Cause.** The sparse index has the first and the last key of a segment, uncompressed. Building, verifying, merging and scanning each copy it several times, without an account. A row could have a quarter of the node's memory.

**Fix.** An insert gets code 117 if the sort key of a row exceeds 1/64 of `limits.memory_mib`. Rows that are already acknowledged, as in an archive or a `REPLACE PARTITION`, are exempt.
Truncated index keys would need no limit, but change the part format.

**What remains.** Parts that already have such keys need a node with more memory.

**Test.** `TestOversizedSortKeyIsRefused`.
