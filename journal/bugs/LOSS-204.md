# LOSS-204: a failed first batch of a stream left no gap

**Found by** a model that wrote none of the code, by reading the manual, which described it as a limit.

**Cause.** A stream could begin at any offset. If `[0, 10)` never reached the cluster and `[10, 20)` was saved, every node had the same state as for a stream that begins at 10.
That is ordinary: a consumer begins at the oldest or newest offset that its source has. The two producers sent equal bytes and needed opposite answers, so one of them has to declare its start.

**Fix.** Each batch has a start, `insert_stream_start`, which is 0 by default. The leader refuses a batch above it while the stream has no consumed, proposed or skipped offset.
The writer repeats it for 5 s, as during a move, so a second batch that merely overtakes the first succeeds. Then it gets code 242. Nothing is stored: the call has one flag, `FollowsStart`.

| Option | Result |
| --- | --- |
| Show the offsets below the first as a gap | After the upgrade, the producer of each existing stream that began later would silently load records that it had passed on purpose. |
| An optional setting with the first offset | It protects only a producer that knows of the problem. |
| The leader remembers a failed reservation | It misses a batch that fails earlier, and a failover. |
| Refuse with code 235 and the start | A producer that names no start would silently load records that it had passed on purpose. |
| Refuse with a final code | It stops a producer whose second batch overtakes its first, or whose first is being retried. |
| Refuse with a retryable code | Chosen. |

**Cost.** It breaks a producer that begins new streams above 0: that stalls with code 242 and a message, until it sends the setting or an admin runs `SKIP STREAM`. So does a running producer
whose whole stream a forced restore has given up, until it resumes from `system.streams`. v0.4 lacks the setting, so the rule begins with finalization.

**Left.** Nothing can tell whether an existing stream has lost its first batch, so the changelog asks to compare `first_offset`. A forced restore can still leave no gap at the start of a stream that has never moved, if salvage or `--from-parts`
returns only later batches. [LOSS-870](LOSS-870.md) has the fix for one that has. Kafka views are unchanged.

**Tests.** `TestLaterBatchWaitsForFirst`, which failed on the previous build. The scenario `batch-precedes-first-batch`, in which the first batch is withdrawn after the second was reserved, and the mutation `stream-first-batch`.
Seven tests that began a stream above 0 now declare that.
