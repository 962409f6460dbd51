# HANG-711: an overload of long reports holds up lookups, and ends in timeouts

**Found by** a model that [checked the admission of queries](../check-query-admission.md). It is what remains of [HANG-710](HANG-710.md), and is partly fixed. It was shown only on a simulated clock.

**How it shows.** Beside 64 reports of 5 s or more on two cores, a lookup waits for 30 s and gets code 202. In a flood, or after timeouts of clients, fewer reports suffice.
When queries of 2 s arrive at four times the capacity of one core, with a timeout of 15 s, 0.34 of the capacity is answered, and 140 of 400 queries time out.
The tests of 7895585f required the whole capacity there, and no timeout.

**Cause.** The node cannot tell a lookup from a report before it starts, so they share one queue and one threshold. After timeouts, 4 queries still shared each core and 8 waited, however long each took, so the admitted ones kept timing out.

**Partial fix.** After 8 timeouts, only as many queries run as start in 4 s, from 1 to 4 for each core, and the queue is tolerated by its delay alone. Nothing changes without timeouts, or while each core starts a query in every second.
The table has the answers and timeouts of the second 100 s of a constant overload, on a simulated clock, with a timeout of 15 s. Each is one run.

| Cores, cost, rate over capacity | Capacity | Before | Only the shorter queue | Only 2 for each core | Both | Chosen |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 2 s, 4 | 50 | 28, 31 | 26, 32 | 51, 2 | 51, 1 | 50, 1 |
| 2, 2 s, 1.2 | 100 | 9, 100 | 99, 0 | 99, 0 | 99, 0 | 100, 0 |
| 2, 4 s, 2 | 50 | 1, 99 | 4, 69 | 2, 80 | 36, 17 | 50, 0 |

A constant 1 for each core was as good as the chosen limit. But the state lasts while there is a threshold, and lookups that wait for the network would then leave the cores idle and keep that threshold up.
Counting the cancellations in the queue as timeouts too gained nothing.

On three real one-core nodes, reports of about 3 s arrived at twice the capacity of 90 to 99 in 90 s, with the same timeout. Each row is one run on a shared machine.

| Build | Answers, timeouts and refusals in the first 90 s | In the next 90 s |
| --- | --- | --- |
| Before | 4, 176, 1 | 7, 172, 2 |
| After | 41, 102, 55 | 65, 35, 98 |

So real processes still have timeouts in a lasting overload. They were not traced.

**Cost.** For 10 s after 8 cancellations of slow queries, a lookup can wait behind one report for each core, in place of four.

**Still open.** Lookups wait beside 64 reports. And the first 100 s of the first row have 29 answers and 58 timeouts, against 8 and 103 before, and 50 and 0 in v0.4.
No other limit on starts can fix those. That case needs a refusal from about the eighth query on, and [HANG-710](HANG-710.md) needs none beside 63, and the node cannot tell a lookup from a report before its start.
v0.4 refused a scan after its first 50 ms, but each shard then refused other queries ([HANG-200](HANG-200.md)). A coordinator could remember which shapes were short, and exempt those from a second threshold that long queries cause. Neither was built.

**Tests.** `TestLastingOverloadOfReportsIsAnsweredAtCapacity` fails without the change. `TestExpectedFailureLookupWaitsForManyLongQueries` and `TestExpectedFailureOnsetOfOverloadExceedsTimeouts` show what is open. The latter is the case of v0.4's `TestOverloadFinishesSomeScansAndRefusesOthers`.
