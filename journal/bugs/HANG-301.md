# HANG-301: a large aggregation waits for one frozen replica without a timeout

**Found by** a model that wrote none of the code, as a tester, on real processes with a proxy that chose the moment.

**How it showed.** A replica froze within about a round trip after it offered its states for an exchange. The query had no answer after 75 s, while new queries succeeded.

**Cause.** `acceptOffer` set `isDelivering`, which disables further attempts, the heartbeat timeout and the progress timeout. It then called that replica in `acquireLease`, without a timeout.

**Fix.** The timeouts of the attempt stay in force during that call, so another replica starts after 0.4 s of silence. A review of the other waits of the exchange found three more without a bound:

| Wait | Now |
| --- | --- |
| A replica, with all its states in memory, waits for a frozen coordinator to answer its offer. | It fails after 30 s, the lifetime of a lease. |
| A holder sends a bucket to a frozen reducer. | It fails after 30 s for one block. |
| A holder writes its buckets to a stuck disk, and reports progress because its scan has ended. The same held for any spill. | A pending write of a temporary file is no progress, and a finished one is. Another replica starts after 1 s. |

A holder that freezes after it has finished still costs 30 s, and then a restart of the statement. It sends no heartbeats with a bucket, so a shorter timeout would restart statements on a busy disk.

**Tests.** `TestOfferOfFrozenReplicaMovesToAnother`, `TestUnansweredOfferEndsFragment`, `TestUnreadBucketEndsHandler`, `TestHolderWithStuckDiskReportsNoProgress`.
