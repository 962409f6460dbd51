# HANG-720: in a flood beside a drain, most admitted queries exceed their client's timeout

**Found by** the drill on 120 two-core machines, with 30,000 parts and 1,000 campaign queries a second. Inserts keep their rate. v0.4 answers nearly none either, and stops the inserts too.

**How it showed.** About 1.5 queries a second were answered, and 7 exceeded the client's 15 s. Refusals lasted for 15 s after the flood.

**Cause.** A fragment holds a slot for 0.1 to 0.3 s there, and far longer on a slow machine. The budget counts only its first 100 ms, and the rest shares one slot with up to 15 others.
The queue, which decides the threshold and the redirects, stayed short on a slow node whose 16 positions were full, and every query needs all 40 shards.

**Partial fix.** For 5 s after a refusal, a node whose long queries are limited runs two for each core. The others wait in the queue. The flood then had 3 answers a second and 6 timeouts, and the drain 92% of its rate instead of 83%. Each is one run.

**Still open.** The cluster answers about 10 a second without a flood. Single nodes still had over 40 waiting workers. I did not trace those. A query that has had 5 s of a core is not counted, and the dashboard's heavy queries are admitted first, as rare shapes.
The next attempt should derive the threshold from the time until a fragment *ends*, and run long fragments in the order of their age.

With the rollup, the same change raised the answers in the flood from about 3 to 8 a second, although that flood was half as strong. Its drain was worse: from the third second of the flood some backfills got code 252,
and the rate fell from 34 million rows/s to 12 just after its end. It recovered 13 s later. The run before had kept 35 million. Either a shard's merges were starved or a machine stalled; I did not fetch that run's samples.

**Test.** `TestFewQueriesShareLimitedSlotsAfterRefusal`. `TestExpectedFailureFloodBesideBackfillExceedsTimeouts` shows the same symptoms on a simulated clock, with four shards, a backfill and a flood of 25 s.
It has no client timeouts, redirects or merges, so it need not have every cause of the real runs.

| Slot time on the slowest shard | Answered | After more than 15 s | The threshold outlasts the flood by |
| --- | --- | --- | --- |
| 0.3 s | 177 | 0 | 3 s |
| 1 s, as in the test | 97 | 39 | 14 s |
| 2 s | 34 | 34 | 19 s |
