# HANG-200: a flood of queries stops inserts

**Found by** the model that ran the drill on 40 shards ([the measurements](../time-tables.md#40-shards-of-eight-core-machines)), and reproduced on one machine by one that wrote none of the code. **Open.**

**How it shows.** On 8 shards that share 2 or 3 cores, 200 queries a second reduced 100 inserts a second to 1.6, and no query succeeded. TLS handshakes were 37% of the profile. At the full size, 100 queries a second cut the drain of a backlog to a third.

**Cause.** A canceled stream closes its connection (`peer/pool.go`), so a query that fails in one shard costs a handshake in each other: 50 failed queries on 4 shards opened 99 connections. By reading, scans under 8,192 rows bypass the scheduler, so little is refused, and the coordinator adds attempts after 400 ms of silence.

**Options, not built.** Cancel with a frame and keep the connection, which needs a cluster format version. Limit the statements that a node coordinates, so that a refusal precedes the fan-out.

**Test.** `TestCanceledStreamsKeepTheConnection` shows that a cancellation no longer closes a connection.
