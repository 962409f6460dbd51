# Where the time of the main job goes

## Questions for separate machines

1. On 120 two-core machines: what holds the rate at 30 million rows/s while the median node is a quarter idle? One machine cannot say, because a byte between its nodes costs almost nothing and no node is slower than another.
2. On 12 shards of such machines, one of them slowed: which rule for the start of a batch gives the highest rate? On one machine every node is saturated and a round trip is free.
