# HANG-941: On starved cores, no DDL succeeds

**Fixed for DDL. A short barrier behind failing DDL is open.** Found by [a long run with mixed faults](../mixed-faults.md) and by the history check of CI, in the same minutes on one machine, whose 32 cores had a load of about 280.

**How it shows.** `SYSTEM SYNC REPLICA` got code 242 for 141 s: "wait for other DDL", "another node is changing the catalog", and timeouts of all three coordinators. None of 48 statements with a timeout of 4 s succeeded in two of those minutes.
Inserts continued, and DDL resumed without a command.

**Reproduced** on one shard, with a proxy that delays every reply of three coordinators. From 0.7 s, no DDL ever succeeded, even alone, while inserts took 1 to 2 s.

**Cause.** A read of the witness had a fixed timeout of 2 s for three to five successive calls: the key, and the status and the record of the lineage, after the check that is already running. An insert needs one call, whose timeout follows the latency.
The first guess, the queue of [TEST-19](TEST-19.md), explains only what remains.

**Fix.** The read, the write of the witness and the time for which a statement retries add ten times the recent latency of etcd. That is 0 two seconds after the last answer, so an outage is reported as early as before.

| Delay of a reply | Two `DROP PARTITION` in turn, before | After | Three concurrent `ADD COLUMN` that succeed, before | With the read and the write | With the retry time too |
| --- | --- | --- | --- | --- | --- |
| 0.4 s | 5.3 and 3.8 s | Not run | 3 | Not run | Not run |
| 0.7 s | Code 242 | 6.6 and 6.3 s | 0 | 3 | Not run |
| 1.0 s | Code 242 | 9.4 and 8.8 s | 0 | 2 | 2 |
| 1.2 s | Not run | 12.0 and 9.7 s | Not run | 0 | 1 |
| 1.5 s | Code 242 | Code 242, and 14.4 s | 0 | 1 | 1 |
| 2.0 s | Not run | Code 242, and 20.3 s | Not run | Not run | 1 |

Each cell is one run, with the default timeout of 25 s. At 1.5 and 2 s, the first insert after the sudden change failed too.

**Cost.** A statement needs about nine round trips, and `CREATE TABLE` over twenty. From about 1 s, the latter gets code 341 and finishes later, where it had code 242 and no effect. The statements of the first report had 4 s, and would still fail.

**Open.** A barrier lets other statements pass for 10 s, because one entry makes it unnecessary. If they all time out, one with a timeout of 10 s starts too late: beside six such clients at 0.7 s, one of five succeeded, and none before the fix.
With the default timeout it succeeds in the simulation. A shorter deferral was not tried.

**Tests.** `TestDDLSucceedsWithSlowRegistry` on real processes and `TestTimeoutsFollowLatencyOfRegistry` on a virtual clock fail without the fix. `TestExpectedFailureStatementsThatTimeOutDelayBarrier` shows the rest.
