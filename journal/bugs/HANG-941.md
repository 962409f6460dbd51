# HANG-941: On starved cores, no DDL succeeds

**Open.** Found by [a long run with mixed faults](../mixed-faults.md) and by the history check of CI, in the same minutes on one machine, whose 32 cores had a load of about 280.

**How it shows.** `SYSTEM SYNC REPLICA` got code 242 for 141 s: "wait for other DDL", "another node is changing the catalog", and timeouts of all three coordinators. None of 48 statements with a timeout of 4 s succeeded in two of those minutes.
Inserts continued, and DDL resumed without a command.

**Cause.** Not traced. By reading, the sync needs a barrier, which waits in the queue of [TEST-19](TEST-19.md) behind statements that each spend their timeout on etcd. Whether any order could finish one there is unknown.

**Test.** None. It has not been reproduced on purpose.
