# Statements that did not stop

**Found by** independent tests of the queries and of resource limits. The last three rows come from a review.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `system.numbers WHERE number < 3` never ended | No filter narrowed the source | A sequence of 2^30 numbers or more skips the ranges that its filter rejects | `testdata/planning.txt` of the query package |
| 450 nested `[...]::String` ignored `max_execution_time` and `KILL QUERY` | Each level scanned all elements again | A literal that contains a cast is not scanned again | `TestNestedCastsScanElementsOnce`: without the fix, 515,617 allocations at depth 100 and 20,022 at depth 1 |
| The sort of `quantilesExact` ran to its end | It had no context | It sorts in pieces, and checks between them and between levels | `TestCancelledQuantilesOrderNoValues` |
| The sort of `topK` ran to its end | It had no context | Its comparison checks the context | `TestCancelledTopKOrdersNoValues` |
| A slow partition key ran to the end of its block | It had no context | It ends with the insert | `TestPartitionKeyObservesCancellation` |

The first version gave each aggregate function the context of its creation. The coordinator takes over the states of a local attempt, whose context has ended by then, so all quantiles
were wrong. The existing tests caught it. The context is now an argument of `GatherResults`.

**Cost.** A partition key other than a calendar function allocates its buffers for each block. One linear pass over the values of a group is still not interrupted.
The memory limit bounds it, so the README lists it as a limit. In six trials each, `KILL QUERY ... SYNC` took at most 0.18 s for `sumDistinct` and 0.11 s for `topK` of 8 million values.
The one trial that reached a running `quantileExact` of 30 million took 0.52 s.
