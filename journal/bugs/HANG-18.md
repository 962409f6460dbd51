# HANG-18: a large ATTACH BACKUP never loaded anything

**Found by** an independent test of the operator's tools, which delayed the reads of a small backup. A reading of the code had suggested it (LEAD-13).

## The timeout

**Cause.** Every attempt verified all files before it loaded one, within a `receive_timeout` of 300 s. At 350 MB/s that is any backup above 105 GB.

**Fix.** A node reports its progress to the statement, at most five times a second, and the timeout counts from the last report. Verifying each file only when it is
needed would also have made progress, but a corrupt backup would then load in part.

**Test.** `TestLoadReportsProgress`.

## The ticket

**Cause.** A ticket expired 10 minutes after its reservation. A longer build was refused at its commit, and so was each repeat.

**Fix.** The writer renews its ticket every 5 s while it builds and stages. The timeout could therefore fall to 1 minute.

**Cost.** One request to the leader every 5 s of a build. A writer that is frozen or cut off for a minute builds again.

**Tests.** `TestWriterWaitsForDelayAndRenewsTicket`, and the scenario `only-renewed-ticket-lasts`.

## A restore of a dropped table

The same reading suggested a wait of 30 s. On real processes, a restore that waited for a shard without a quorum ended within 0.1 s of `DROP TABLE` (one run).
