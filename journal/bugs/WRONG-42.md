# WRONG-42: clickhouse-connect took a cut result of small blocks for a complete one

**Found by** an independent test of the fix of [WRONG-02](WRONG-02.md). With `max_block_size = 10`, 3 of 106 cuts raised no exception.

**Cause.** The byte that is held back and the next blocks were two writes. net/http joined that byte and 2,047 more into a chunk, which could end between blocks.

**Fix.** They are one write, which is one chunk. A first version avoided the copy with a chunk of that byte and the next one. `TestDriversReportIncompleteResults`
refuted it: the driver also accepts data that ends within the first bytes of a block.

**Cost.** A copy of up to 1 MiB for each write of a chunked Native result; not timed.

**Test.** `TestOnlyLastChunkEndsBetweenBlocks` reads the chunks of a real server, and fails without the fix.
`TestExpectedFailureOfResultCutBetweenBlocksByProxy` shows that a proxy with chunks of its own can still hide a cut.
