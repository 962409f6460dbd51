# WRONG-37: an outage of another shard doubled a retry without a token

## Found

An independent test of the fixes of [WRONG-07](WRONG-07.md) and [WRONG-23](WRONG-23.md) stopped shard 2 for longer than the window. Retries of the inserts in
shard 1 failed meanwhile, and were then stored again. 9e569eb answers them.

## Cause

The lookups of an insert ran one after another, and the first failure ended it. The shard with the rows was never asked, and its window passed.

## Fix

All lookups run in one concurrent step, which includes the insert's own shard if any goes to another. One that finds rows decides, whatever the others answer.
That also covers a retry whose values now select the stopped shard.

## Cost

While an insert needs other shards, it makes one more reservation in its own. During an outage, its duplicate is answered up to 1 s later.

## Test

`TestRetryIsAnsweredDuringOutageOfOtherShard` fails without the fix. So does `TestRetriesCountOnceAfterAnyOperations`, which now stops a shard.
