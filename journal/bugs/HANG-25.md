# HANG-25: a long query delayed a short one over many parts by seconds

**Found by** an independent test of the fix of [HANG-01](HANG-01.md), which caused it. A query of 0.01 s over 365 parts took 4.7 s beside one long query,
and over 10 s beside three. 9e569eb took 0.02 s.

**Cause.** A worker queued for a slot before every task, so a task of microseconds waited for tasks of up to 100 ms. Reading the code showed a second delay:
while four scans waited, even a lookup could not start until one of them ended or had run for 5 s.

**Fix.**

- A grant is a time slice of 10 ms, checked at every granule. A worker that releases its slot early retakes it for the rest of the slice without waiting.
  That can exceed the slot count briefly, and nothing is granted meanwhile.
- A scan needs admission only after 50 ms. At most about 16 wait in that state, which bounds the work that refusals discard. A scan that has sent rows is not refused.

Beside three long queries the script now measures 0.04 to 0.05 s.

**Failed attempt.** A slice of 2 ms made the short queries slower: the join below took 208 and 216 ms beside three long queries.

## Cost

A node bound to 2 CPUs, one run of each build. Other jobs used the same CPUs (load average near 70 on 32 cores), so the figures are rough.

| Query | 16 clients, queries/s | On 9e569eb | Beside 3 long queries, median ms | On 9e569eb | Beside 8 | On 9e569eb |
| --- | --- | --- | --- | --- | --- | --- |
| Range lookup | 195 | 446 | 65 | 16 | 71 | 68 |
| Join | 150 | 247 | 97 | 21 | 107 | 149 |
| Rows of 365 parts | 142 | 133 | 72 | 23 | 56 | 176 |
| `IN` subquery | 134 | 188 | | | | |
| `GROUP BY` | 9 | 13 | | | | |

A second run gave 522, 186, 191, 185 and 12 queries a second, against 789, 470, 245, 300 and 15. A query used 0 to 30% more CPU time, and the join 66%.
The node obtained 1.3 to 1.6 of its contended CPUs, against 1.8 to 2.0. An idle machine was not measured.

Unbound, the range lookup ran 650 times a second against 655. Under overload a scan can wait 5 s twice on one replica, and a refusal can discard 50 ms of work.

HANG-01 stays fixed. Its drain was current after 40 s, with a live insert p99 of 1.4 s. 200 dashboard clients got 539 answers, and the slowest insert took 0.08 s.

**Tests.** `TestScanOfManyPartsQueuesOncePerTimeSlice` and `TestLookupNeedsNoAdmission`.
