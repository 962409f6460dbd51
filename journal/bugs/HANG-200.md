# HANG-200: a flood of queries stops inserts

**Found by** the model that ran the drill on 40 shards ([the measurements](../time-tables.md#40-shards-of-eight-core-machines)), and reproduced on one machine by one that wrote none of the code.

**How it shows.** On 8 shards that share 2 or 3 cores, 200 queries a second reduced 100 inserts a second to 1.6, and no query succeeded. TLS handshakes were 37% of the profile. At the full size, 100 queries a second cut the drain of a backlog to a third.

**Cause.** A canceled stream closed its connection (`peer/pool.go`), so a query that failed in one shard cost a handshake in each other: 50 failed queries on 4 shards opened 99 connections. Each shard refused on its own, after the fan-out, and a refusal was repeated on the other replicas. Scans under 8,192 rows bypassed the scheduler, and the coordinator added attempts after 400 ms of silence.

**Fix.** A cancellation is a frame on a lasting connection. Coordinators refuse queries before the fan-out, by [one priority and a budget of CPU time](../query-overload.md).

**Tests.** `TestCanceledStreamsKeepTheConnection`, `TestFloodIsAnsweredAtCapacityAndEnds`, and on real processes `TestQueryFloodIsRefusedBeforeFanOutAndSparesInsertsAndDDL`.
