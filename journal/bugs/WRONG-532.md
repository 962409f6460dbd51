# WRONG-532: a view's sum of integers wraps before its conversion to Float64

**Open.** **Found by** a model that wrote none of the code, by comparing with ClickHouse. Two inserts of 10^19 gave a `Float64` column 1.6 * 10^18, and 2 * 10^19 in ClickHouse.

**Cause.** A view sums all inserts of a shard since the last archive, and ClickHouse one block. In a column of 64-bit integers that is harmless: both have the total modulo 2^64,
unless the read fails. A conversion to a float, as in `sum(x) / 1000`, makes the wrap depend on the batches. It takes a total above 2^63 for one key, shard and archive.

| Option | Why not |
| --- | --- |
| Refuse the conversion | It would refuse `sum(cost_micros) / 1000000`. |
| Fail the archive | It could never finish. |
| A second sum, of floats, that counts the wraps | Exact, but the cache of a view is compiled from its source alone, which lacks the types of the target. Either every view with a 64-bit sum gets that state, or those into `Float64` lose their cache. Not built. |
| Sum floats instead | The same problem with the cache, and it rounds the present totals between 2^53 and 2^63 differently. |

**Test.** `TestExpectedFailureViewSumWrapsBeforeConversionToFloat`.
