# HANG-711: an overload of long reports holds up lookups, and ends in timeouts

**Found by** a model that [checked the admission of queries](../check-query-admission.md). It is what remains of [HANG-710](HANG-710.md), and is open. It was shown only on a simulated clock.

**How it shows.** Beside 64 reports of 5 s or more on two cores, a lookup waits for 30 s and gets code 202. In a flood, or after timeouts of clients, fewer reports suffice.
When queries of 2 s arrive at four times the capacity of one core, with a timeout of 15 s, 0.34 of the capacity is answered, and 140 of 400 queries time out.
The tests of 7895585f required the whole capacity there, and no timeout.

**Cause.** The node cannot tell a lookup from a report before it starts, so they share one queue and one threshold. That queue always tolerates 8 queries, however long each takes.

**A possible fix.** A coordinator could remember which shapes were short, and exempt those from a threshold that long queries cause. It was not tried.

**Test.** `TestExpectedFailureLookupWaitsForManyLongQueries`.
