# WRONG-532: a view's sum of integers wraps before its conversion to Float64

**Found by** a model that wrote none of the code, by comparing with ClickHouse. Two inserts of 10^19 gave a `Float64` column 1.6 * 10^18, and 2 * 10^19 in ClickHouse.

**Cause.** A view sums all inserts of a shard since the last archive, and ClickHouse one block. In a column of 64-bit integers that is harmless: both have the total modulo 2^64,
unless the read fails. A conversion to a float, as in `sum(x) / 1000`, makes the wrap depend on the batches. It takes a total above 2^63 for one key, shard and archive.

The same mistake was in a conversion to a `Decimal`, which v0.4 had refused, in a sum of 128-bit decimals into `Float64`, and in the values of `sumMap`.

**Fix.** A second sum, of floats, counts the wraps, and the view adds that multiple of 2^64 after the conversion. A sum that has not wrapped keeps its exact value.
Only a view that widens a sum of values of 32 bits or more gets the second sum. For that, its cache is now compiled from its source and its target; the first attempt
had stopped because only the source was at hand. The plan uses only functions of v0.4, so shards of that release compute it too. A `sumMap` that widens such values is refused, and `status` names existing ones.

| Option | Why not |
| --- | --- |
| Refuse the conversion | It would refuse `sum(cost_micros) / 1000000`. |
| Fail the archive | It could never finish. |
| Give every view with a 64-bit sum the second state | It slows the views that need none. |
| Record the types of the target in the source | It needs a stored field, which the views of v0.4 lack. |
| Sum floats instead | It rounds the present totals between 2^53 and 2^63 differently. |

**Cost.** One more state for each such sum. `sum(u) / 1000` over 10 million unarchived rows and 1,000 keys, on 2 cores of a shared machine, as the fastest of 15 reads in three
alternating pairs: 32, 36 and 29 ms before and 44, 45 and 37 ms after from the rows, and 3.6, 4.1 and 3.1 ms before and 4.8, 5.7 and 4.2 ms after from the cache.
The upgrade computes the cached states of those views again. A sum that wraps within one insert is exact too, where ClickHouse wraps it.
A total that exceeds its `Decimal` column fails reads and archives.

**What remains.** Nothing repairs a wrapped total that an archive has stored, or can tell it from a true one.

**Tests.** `TestViewSumDoesNotWrapBeforeConversion`, `TestUpgradeKeepsZonesOfViewDefaults` (with a shard of v0.4), `TestOnlyProvenFormsOfAggregatesAreAccepted`.
