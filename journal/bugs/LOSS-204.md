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

## Second reading

By a model that wrote none of this. **Verdict: it stays open. No fix is both a default and compatible, but "cannot be fixed" is too strong.**

- The argument holds for the present requests: the two producers send equal bytes and need opposite answers. So the producer has to declare its start, and the question is only what happens if it does not.
- An optional declaration exists already for a start above 0: `SKIP STREAM ... TO OFFSET n` before the first batch. Then `[110, 120)` after a skip to 100 gives `next_offset` 100 and `gap_end` 110
  (`TestBatches/declared_start`). The manual now says so. It needs an admin, and a skip to 0 declares nothing: `[10, 20)` then gave `next_offset` 20.
- The third row understates a declaration. Waiting for the first batch does not help if `--assume-lost` gives that batch up while a later one is in flight, and a producer that began at the newest
  offset of its source has no start to compare after a crash.
- The second option needs no stored field: each batch names the start, 0 by default, and the leader refuses one above it while the stream has no offsets. Code 235 with that start
  would also end the endless repeat after a forced restore. But every answer to a producer that names no start breaks rule 3 of the manual. A retryable code stalls one that begins above 0,
  a final code stops one whose second batch overtakes its first, and 235 makes it load records that it had passed on purpose.
- That is no small change either: it concerns Kafka views, moves, and leaders of v0.4, which would ignore the field. It was not built.
