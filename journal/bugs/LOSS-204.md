# LOSS-204: a failed first batch of a stream leaves no gap

**Open.** **Found by** a model that wrote none of the code, by reading the manual, which described it as a limit.

**Cause.** A stream can begin at any offset. If `[0, 10)` never reaches the cluster and `[10, 20)` is saved, every node has the same state as for a stream that begins at 10.
That is ordinary: a consumer begins at the oldest or newest offset that its source has. No option below was built.

| Option | Why not |
| --- | --- |
| Show the offsets below the first as a gap | After the upgrade, the producer of each existing stream that began later would silently load records that it had passed on purpose. |
| Refuse a first batch above 0 unless its start is declared | It stops every new stream of such a producer. After a forced restore that loses a whole stream, the producer would repeat its batch for ever. |
| An optional setting with the first offset | It protects only a producer that can already compare `first_offset`, or wait for its first batch. |
| The leader remembers a failed reservation | It misses a batch that fails earlier, and a failover. It blocks a producer that then starts later on purpose. |

The second is the only one with a safe default. It needs a release that may break such producers.

**Test.** `TestExpectedFailureFailedFirstBatchLeavesNoGap`.
