# TEST-942: A test assumed that the TTL drops all its inserts as whole parts

**Found by** CI on starved cores. `TestRetryDoesNotReturnExpiredRows` got a duplicate where it expects code 36.

**Cause.** The leader first drops the expired parts, and then begins an expiry of single rows. An insert that arrives between the two loses its rows to the expiry, and its retry remains a duplicate, which stores nothing.
In each failure, the refused retries were as many as the dropped parts. The build from before the latest fixes, 3117d35a, failed 2 of 45 runs on starved cores too.

**Wrong guess.** A node or the shard seemed to lack `REMOVE TTL` after the restart. But a refusal had preceded a duplicate.

**Fix.** The test stops merges, and so the TTL, until its first inserts have ended. Its assertions are unchanged. A second reader accepted it. It passed 72 of 72 runs on starved cores.
