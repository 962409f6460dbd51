# A failover under LIMIT repeated and omitted rows

**Found by** four independent tests on real processes: of the history, the core, the clients and the queries.

**Symptom.** `SELECT id, generateUUIDv4() FROM t LIMIT 900000` returned HTTP 200 with 73,728 to 114,688 repeated IDs when its replica
was killed. `INSERT ... SELECT` saved such rows.

**Cause.** The next replica started from the beginning, and the coordinator skipped the rows whose hashes it had delivered. Only the end of
the attempt checked that all of them had appeared. A `LIMIT` ended the query before that. With `rand()` or `hostName()` no hash matched.
With deterministic columns, a snapshot that lacked delivered rows, as after `DROP PARTITION`, gave a mix of two snapshots. Without a `LIMIT` the
query failed, but only after it had sent the wrong rows.

**Fix.** A stream whose fragment has a random or node-dependent function, or reads a system table, does not continue after its first row.
Any other gets the hashes with its fragment. The replica scans its snapshot, without the `LIMIT`, until it has found them all, and then scans the same
snapshot for the result. It reports the count that it found, and the coordinator passes on no row without that report.

**Not chosen.** Holding new rows on the coordinator until all old ones have appeared needs memory for the whole result, and a shard's `LIMIT` can end it
first. Requiring equal log positions would fail every failover during inserts.

**Cost.** A continued stream sends up to 64 MiB of hashes and scans the shard up to twice. A query without a failover does no extra work.

**Tests.** `TestStreamWithUnrepeatableRowsDoesNotContinue`, `TestStreamSendsNoRowOfSnapshotThatLacksDeliveredRows` and
`TestStreamDoesNotContinueOnReplicaThatOmitsCheck` fail without the fix. `TestStreamWithLimitContinuesInAnotherOrder` covers what must still work.
