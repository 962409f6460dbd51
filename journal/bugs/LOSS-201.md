# LOSS-201: The insert queue acknowledges a token with other values, and its rows stay outside the table

- **Found by:** A model that wrote none of the code, by two recorded histories, and a design review with a script.
- **How it showed:** While a home shard was down or slow, an insert that reused one of its tokens succeeded. The delivery then kept it as rejected. v0.3 had refused it.
- **Cause:** Every table had the queue, and the queue acknowledges without the only index that knows the token.
- **Fix:** Only `insert_queue = 1` queues, and the setting can be changed. Even then the node first asks the replicas of the home that answer its probes, from format 5. A table of v0.4 queues nothing new, and still delivers and waits for what it has. Rejected inserts of v0.4 stay listed by `lodestone status`. [The decision](../queue-opt-in.md) has the options.
- **Cost:** By default, a loader that keeps its order stops while a shard has no quorum. With the setting, a queued insert waits for one more round trip to a home that has a live replica: up to the length of a pause if that is slow, and at most 500 ms.
- **Test:** `TestOnlyRequestedQueueTakesInserts` (`test/queue`), `TestQueueOfVersion4StaysPresentUntilDrained`, `TestQueueIsEnabledAfterAllShardsHaveLoggedIt`
