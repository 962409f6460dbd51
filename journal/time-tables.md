# Where the time of the main job goes

## Questions for separate machines

1. On 120 two-core machines: what holds the rate at 30 million rows/s while the median node is a quarter idle? One machine cannot say, because a byte between its nodes costs almost nothing and no node is slower than another.
